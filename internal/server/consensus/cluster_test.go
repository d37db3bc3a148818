package consensus

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

const (
	testDirectory = "data/meta"
	countKey      = "\x01count"
)

var defaultFaults = simnet.Faults{MinDelay: 100 * time.Microsecond, MaxDelay: 300 * time.Microsecond}

// listMachine appends each command to a list. The result is the new length.
type listMachine struct{ server *testServer }

func (m listMachine) Apply(tx kv.Writer, _ Entry, commands [][]byte, results []any) {
	if gate := m.server.applyGate.Load(); gate != nil {
		<-*gate
	}
	count := getCount(tx)
	for index, command := range commands {
		key := binary.BigEndian.AppendUint64([]byte{2}, uint64(count))
		count++
		tx.Set([]byte(countKey), binary.AppendUvarint(nil, uint64(count)))
		m.readAbsentKey(tx, key)
		tx.Set(key, slices.Clone(command))
		results[index] = count
	}
}

func (m listMachine) CanApplyInline([]byte) bool {
	m.server.inlineCount.Add(1)
	return m.server.applyGate.Load() == nil
}

// CountPrerequisites makes every command of group 0 one.
func (listMachine) CountPrerequisites(reader kv.Reader) uint64 { return uint64(getCount(reader)) }

func (m listMachine) Prefetch(reader kv.Reader, command []byte) {
	m.server.prefetchCount.Add(1)
	m.readAbsentKey(reader, append([]byte{3}, command...))
}

// readAbsentKey causes a cache miss, which makes every test exercise prefetching.
func (m listMachine) readAbsentKey(reader kv.Reader, key []byte) {
	if !m.server.skipsReads.Load() {
		reader.Get(key)
	}
}

func getCount(reader kv.Reader) int {
	count, _ := binary.Uvarint(reader.Get([]byte(countKey)))
	return int(count)
}

func getList(reader kv.Reader) (list []string) {
	reader.Scan([]byte{2}, nil, func(_, value []byte) bool {
		list = append(list, string(value))
		return true
	})
	return list
}

type testServer struct {
	skipsReads    atomic.Bool
	prefetchCount atomic.Int64
	// inlineCount counts the commands that the executor has considered applying.
	inlineCount atomic.Int64

	name      string
	members   []Member
	layout    string
	disk      *vfs.MemFS
	node      atomic.Pointer[Node] // nil while the server is down
	pool      *rpc.Pool
	rpcServer *rpc.Server

	// Faults of the log's syncs, and a channel that Apply waits on.
	syncDelay atomic.Int64
	syncFails atomic.Bool
	applyGate atomic.Pointer[chan struct{}]
	// isDiskFull fails the writes of all files but the log.
	isDiskFull atomic.Bool
	// isManifestUnreadable fails the reads of the database's manifest.
	isManifestUnreadable atomic.Bool
	// diskUsage, if set, is what the disk reports.
	diskUsage atomic.Pointer[vfs.DiskUsage]
}

type sizedFS struct {
	vfs.FS
	server *testServer
}

func (f sizedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if usage := f.server.diskUsage.Load(); usage != nil {
		return *usage, nil
	}
	return f.FS.GetDiskUsage(path)
}

func (s *testServer) injectDiskFault(operation errorfs.Op) error {
	if s.isDiskFull.Load() && operation.Kind == errorfs.OpFileWrite {
		return syscall.ENOSPC
	}
	if s.isManifestUnreadable.Load() && operation.Kind == errorfs.OpFileRead && strings.HasPrefix(path.Base(operation.Path), "MANIFEST-") {
		return syscall.EIO
	}
	isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
	if !isSync || path.Base(path.Dir(operation.Path)) != logDirectoryName {
		return nil
	}
	time.Sleep(time.Duration(s.syncDelay.Load()))
	if s.syncFails.Load() {
		return syscall.EIO
	}
	return nil
}

// testCluster runs servers on a simulated network and crashable disks, in a synctest bubble.
type testCluster struct {
	t                        *testing.T
	network                  *simnet.Net
	random                   *rand.Rand
	groupCount, replicaCount int
	servers                  []*testServer
	// segmentBytes, retentionBytes and archiveBytes apply to servers that start later.
	segmentBytes, retentionBytes int
	archiveBytes                 int64
	// snapshotChunkCount counts the chunks that servers have received.
	snapshotChunkCount atomic.Int64
	goroutines         sync.WaitGroup
}

type clusterOptions struct {
	serverCount, groupCount, replicaCount int
	segmentBytes, retentionBytes          int
	// archiveBytes is Config.LogArchiveBytes, except that 0 disables the archive.
	archiveBytes int64
	seed         uint64
}

// runCluster calls test with a new cluster whose servers have all caught up.
func runCluster(t *testing.T, options clusterOptions, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{
			t: t, network: simnet.New(options.seed), random: rand.New(rand.NewPCG(options.seed, 0)),
			groupCount: max(options.groupCount, 1), segmentBytes: max(options.segmentBytes, 16<<10), retentionBytes: options.retentionBytes,
			archiveBytes: cmp.Or(options.archiveBytes, -1), replicaCount: options.replicaCount,
		}
		c.network.SetFaults(defaultFaults)
		var members []Member
		for index := range options.serverCount {
			name := fmt.Sprintf("n%d", index+1)
			members = append(members, Member{Name: name, Address: name + ":1"})
		}
		defer c.close()
		for _, member := range members {
			s := &testServer{name: member.Name, members: members, disk: vfs.NewCrashableMem()}
			s.syncDelay.Store(int64(200 * time.Microsecond))
			require.NoError(t, Initialize(s.disk, testDirectory, members, c.replicaCount))
			c.servers = append(c.servers, s)
			c.start(s)
		}
		c.waitUntilCaughtUp(c.servers...)
		test(t, c)
	})
}

func (c *testCluster) close() {
	c.crash(c.servers...)
	c.goroutines.Wait()
}

func (c *testCluster) start(servers ...*testServer) {
	for _, s := range servers {
		require.NoError(c.t, c.startServer(s))
	}
}

func (c *testCluster) startServer(s *testServer) error {
	host := rpc.ObserveRequests(c.network.NewHost(s.name, rpc.Peer{Role: rpc.RoleMeta, Name: s.name}), func(_ rpc.Peer, method string, _ rpc.Message) {
		if method == wire.InstallSnapshot.Name() {
			c.snapshotChunkCount.Add(1)
		}
	})
	s.pool, s.rpcServer = rpc.NewPool(host), rpc.NewServer(nil)
	node, err := Start(Config{
		Name: s.name, Members: s.members, Layout: s.layout, Directory: testDirectory, Pool: s.pool, Server: s.rpcServer,
		FS:         sizedFS{errorfs.Wrap(s.disk, errorfs.InjectorFunc(s.injectDiskFault)), s},
		Logger:     slog.New(slog.NewTextHandler(testLog{c.t}, nil)).With("server", s.name),
		GroupCount: c.groupCount, ReplicaCount: c.replicaCount, NewStateMachine: func(uint32) StateMachine { return listMachine{s} },
		Database:        kv.Options{MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)},
		LogSegmentBytes: c.segmentBytes, LogRetentionBytes: c.retentionBytes, LogArchiveBytes: c.archiveBytes,
	})
	if err != nil {
		s.rpcServer.Close()
		s.pool.Close()
		c.network.Crash(s.name)
		return err
	}
	s.node.Store(node)
	listener, err := host.Listen(node.sender.Address)
	require.NoError(c.t, err)
	rpcServer := s.rpcServer
	c.goroutines.Go(func() { _ = rpcServer.Serve(listener) })
	return nil
}

// testLog shows the servers' logs only for a failed or verbose test.
type testLog struct{ t *testing.T }

func (l testLog) Write(line []byte) (int, error) {
	l.t.Logf("%s", line[:len(line)-1])
	return len(line), nil
}

// crash cuts the power of servers at one instant: part of their unsynced data is lost.
func (c *testCluster) crash(servers ...*testServer) {
	nodes, disks := make([]*Node, len(servers)), make([]*vfs.MemFS, len(servers))
	for index, s := range servers {
		c.network.Crash(s.name)
		// A node that kept running could acknowledge a sync that the copy of its disk lacks.
		if nodes[index] = s.node.Swap(nil); nodes[index] != nil {
			nodes[index].stopGroups()
		}
		disks[index] = c.copyDisk(s)
	}
	for index, s := range servers {
		if nodes[index] != nil {
			_ = nodes[index].Close()
			s.rpcServer.Close()
			s.pool.Close()
			s.disk = disks[index]
		}
	}
}

func (c *testCluster) copyDisk(s *testServer) *vfs.MemFS {
	return s.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * c.random.IntN(2), RNG: c.random})
}

// restartWithDisk crashes s and starts it on disk.
func (c *testCluster) restartWithDisk(s *testServer, disk *vfs.MemFS) {
	c.crash(s)
	s.disk = disk
	c.start(s)
}

func (c *testCluster) partition(first, second []*testServer) {
	c.network.Partition(listServerNames(first), listServerNames(second))
}

func listServerNames(servers []*testServer) (names []string) {
	for _, s := range servers {
		names = append(names, s.name)
	}
	return names
}

func (c *testCluster) listOthers(excluded ...*testServer) []*testServer {
	return slices.DeleteFunc(slices.Clone(c.servers), func(s *testServer) bool { return slices.Contains(excluded, s) })
}

func (s *testServer) getGroup(index int) *Group { return s.node.Load().Group(uint32(index)) }

func (s *testServer) getStatus() *wire.ConsensusStatus { return s.node.Load().GetStatus() }

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !condition(); time.Sleep(5 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "timeout waiting until %s", description)
	}
}

func (c *testCluster) waitUntilCaughtUp(servers ...*testServer) {
	c.t.Helper()
	for _, s := range servers {
		c.waitUntil(s.name+" has caught up", func() bool { return s.getStatus().CaughtUp })
	}
}

// findLeader returns the running server that leads group in the highest term, or nil.
func findLeader(servers []*testServer, group int) (leader *testServer) {
	var highestTerm uint64
	for _, s := range servers {
		if node := s.node.Load(); node != nil {
			if term, isLeader := node.Group(uint32(group)).Leadership(); isLeader && term > highestTerm {
				leader, highestTerm = s, term
			}
		}
	}
	return leader
}

func (c *testCluster) waitForLeader(servers []*testServer, group int) (leader *testServer) {
	c.t.Helper()
	c.waitUntil("there is a leader", func() bool {
		leader = findLeader(servers, group)
		return leader != nil
	})
	return leader
}

// commit proposes commands to group 0, one entry each.
func (c *testCluster) commit(commands ...string) {
	c.t.Helper()
	for _, command := range commands {
		require.NoError(c.t, proposeWithTimeout(c.waitForLeader(c.servers, 0).getGroup(0), command))
	}
}

func proposeWithTimeout(g *Group, command string) error {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	_, err := g.Propose(ctx, []byte(command))
	return err
}

func readList(g *Group) (list []string, err error) {
	err = g.Read(context.Background(), func(reader kv.Reader) error {
		list = getList(reader)
		return nil
	})
	return list, err
}

// requireList waits for servers to catch up, and checks what each reads from group 0.
func (c *testCluster) requireList(servers []*testServer, expected ...string) {
	c.t.Helper()
	c.waitUntilCaughtUp(servers...)
	for _, s := range servers {
		list, err := readList(s.getGroup(0))
		require.NoError(c.t, err, s.name)
		require.Equal(c.t, expected, list, s.name)
	}
}

// requireNoLeader checks that none of servers leads group 0 for several election timeouts.
func (c *testCluster) requireNoLeader(servers []*testServer) {
	c.t.Helper()
	for range 100 {
		if leader := findLeader(servers, 0); leader != nil {
			c.t.Fatalf("%s is the leader, expected none", leader.name)
		}
		time.Sleep(tickInterval)
	}
}

func makeCommands(count, size int) (commands []string) {
	for index := range count {
		commands = append(commands, fmt.Sprintf("%0*d", size, index))
	}
	return commands
}
