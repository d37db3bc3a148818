package consensus

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/topology"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

var seedCount = flag.Uint64("seeds", 6, "number of seeds in TestRandomFaults")

// history records what one group has acknowledged.
type history struct {
	mutex sync.Mutex
	// commands maps a list length to the command that was acknowledged with it.
	commands  map[int]string
	maxLength int
}

func (h *history) getMaxLength() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.maxLength
}

// record notes that a list of the given length was seen, and that command, unless empty, ended it.
func (h *history) record(t *testing.T, length int, command string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.maxLength = max(h.maxLength, length)
	if command != "" {
		assert.Empty(t, h.commands[length], "two commands were acknowledged with length %d", length)
		h.commands[length] = command
	}
}

// runClient writes to whichever server believes that it leads, and reads from every server.
func (c *testCluster) runClient(ctx context.Context, name string, group int, h *history) {
	for sequence := 0; ctx.Err() == nil; sequence++ {
		time.Sleep(3 * time.Millisecond)
		node := c.servers[sequence%len(c.servers)].node.Load()
		if node == nil {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
		g, minLength := node.Group(uint32(group)), h.getMaxLength()
		command := fmt.Sprintf("%s-%0200d", name, sequence)
		if result, err := g.Propose(callContext, []byte(command)); err == nil {
			assert.Greater(c.t, result, minLength, "a write was ordered before an earlier one")
			h.record(c.t, result.(int), command)
		}
		minLength = h.getMaxLength()
		_ = g.Read(callContext, func(reader kv.Reader) error {
			assert.GreaterOrEqual(c.t, getCount(reader), minLength, "stale read")
			h.record(c.t, getCount(reader), "")
			return nil
		})
		cancel()
	}
}

// faultInjector keeps the servers that have lost synced data and not caught up in the minority.
type faultInjector struct {
	*testCluster
	backups map[*testServer]*vfs.MemFS
	stale   map[*testServer]bool
}

func (f *faultInjector) startStoppedServers() {
	for _, s := range f.servers {
		if s.node.Load() == nil {
			f.start(s)
		}
	}
}

func (f *faultInjector) loseData(s *testServer) {
	if !f.stale[s] && len(f.stale) >= cmp.Or(f.replicaCount, len(f.servers))/2 {
		return
	}
	f.stale[s] = true
	s.disk = vfs.NewCrashableMem()
	if backup := f.backups[s]; backup != nil && f.random.IntN(3) > 0 {
		s.disk = backup.CrashClone(vfs.CrashCloneCfg{})
	}
}

func (f *faultInjector) injectFault() {
	for s := range f.stale {
		if node := s.node.Load(); node != nil && node.GetStatus().CaughtUp && isInitialized(s) && node.log.Sync() == nil {
			delete(f.stale, s)
		}
	}
	s := f.servers[f.random.IntN(len(f.servers))]
	switch f.random.IntN(12) {
	case 0:
		f.crash(s)
	case 1, 2:
		f.crash(s)
		f.loseData(s)
		f.start(s)
	case 3:
		f.crash(f.servers...)
		f.loseData(s)
		f.start(f.servers...)
	case 4:
		f.backups[s] = f.copyDisk(s)
	case 5:
		order := f.random.Perm(len(f.servers))
		minority := []*testServer{f.servers[order[0]], f.servers[order[1]]}[:len(f.servers)/2]
		f.partition(minority, f.listOthers(minority...))
	case 6:
		f.network.PartitionOneWay([]string{s.name}, listServerNames(f.listOthers(s)))
	case 7:
		s.syncDelay.Store(int64(time.Duration(1+f.random.IntN(40)) * time.Millisecond))
	case 8:
		f.network.SetFaults(simnet.Faults{
			MaxDelay: 5 * time.Millisecond, LossRate: 0.02, DuplicationRate: 0.05, ReorderRate: 0.05, ReorderDelay: time.Second,
		})
	default:
		f.heal()
	}
}

func isInitialized(s *testServer) bool {
	file, _, err := readMembershipFile(s.disk, testDirectory)
	return file != nil && err == nil
}

func (f *faultInjector) heal() {
	f.network.Heal()
	f.network.SetFaults(defaultFaults)
	f.startStoppedServers()
}

// The seed fixes the faults, but not Raft's election timeouts or the order of goroutines.
func TestRandomFaults(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runFaultSeeds(t, clusterOptions{retentionBytes: 64 << 10})
}

func TestRandomFaultsWithArchive(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runFaultSeeds(t, clusterOptions{retentionBytes: 4 << 10, archiveBytes: 1 << 20})
}

func runFaultSeeds(t *testing.T, options clusterOptions) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			options := options
			options.seed, options.serverCount, options.groupCount = seed, 3+2*int(seed%2), 2
			runCluster(t, options, runRandomFaults)
		})
	}
}

// Both groups move all the time, and change between 3 and 5 servers. Some moves are redirected before they end.
func TestRandomFaultsDuringMoves(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			options := clusterOptions{seed: seed, serverCount: 5, replicaCount: 3, groupCount: 2, retentionBytes: 64 << 10, archiveBytes: int64(seed%2) << 20}
			runCluster(t, options, runRandomFaults)
		})
	}
}

func (c *testCluster) moveGroupsAtRandom(ctx context.Context, random *rand.Rand) {
	for range periodic.Ticks(ctx, 50*time.Millisecond) {
		c.updateTopology(func(next *wire.Topology) {
			if assignment := next.Groups[random.IntN(len(next.Groups))]; !assignment.Moving || random.IntN(30) == 0 {
				names := listServerNames(c.servers)
				random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
				topology.StartMove(next, assignment, names[:3+random.IntN(5)/4*2])
			}
		})
	}
}

func runRandomFaults(t *testing.T, c *testCluster) {
	ctx, stopClients := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopClients()
	histories := make([]*history, c.groupCount)
	for group := range histories {
		histories[group] = &history{commands: map[int]string{}}
		for client := range 2 {
			clients.Go(func() { c.runClient(ctx, fmt.Sprint(client), group, histories[group]) })
		}
	}
	moveContext, stopMoves := context.WithCancel(ctx)
	defer stopMoves()
	if c.replicaCount != 0 {
		random := rand.New(rand.NewPCG(c.random.Uint64(), 0))
		clients.Go(func() { c.moveGroupsAtRandom(moveContext, random) })
	}
	injector := faultInjector{testCluster: c, backups: map[*testServer]*vfs.MemFS{}, stale: map[*testServer]bool{}}
	for range 40 {
		// From a fault within a round trip of the last one to a fault after an election.
		time.Sleep(time.Duration(c.random.Int64N(int64(time.Millisecond) << (4 + c.random.IntN(8)))))
		injector.injectFault()
	}
	injector.heal()
	stopMoves()
	c.finishMoves()
	c.waitUntilCaughtUp(c.servers...)
	for _, h := range histories {
		length := h.getMaxLength()
		c.waitUntil("writes resume", func() bool { return h.getMaxLength() > length })
	}
	stopClients()
	clients.Wait()
	time.Sleep(time.Second)

	for group, h := range histories {
		holders := c.listHolders(group)
		expected, err := readList(holders[0].getGroup(group))
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(expected), h.maxLength)
		for length, command := range h.commands {
			require.Equal(t, command, expected[length-1], "an acknowledged command was lost")
		}
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(expected))), len(expected), "a command applied twice")
		for _, s := range holders[1:] {
			actual, err := readList(s.getGroup(group))
			require.NoError(t, err)
			require.True(t, slices.Equal(expected, actual), "%s has a different list", s.name)
		}
	}
}
