package replica_test

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/receipt"
	"github.com/blindfs/blindfs/internal/protocol/replica"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

const roundTrip = 2 * time.Millisecond

// storageNames are host names and addresses alike.
var storageNames = []string{"s0", "s1", "s2", "s3", "s4"}

// fakeCluster has one placement group, which starts on s0, s1 and s2.
type fakeCluster struct {
	net    *simnet.Net
	client *replica.Client
	// hasReceiptKeys enables forwarding. Without it, the servers refuse GetReceiptKey and all puts are direct.
	hasReceiptKeys atomic.Bool
	// hasValidReceipts makes a put with forwards succeed with the receipts of its peers. Nothing is forwarded.
	hasValidReceipts atomic.Bool
	// serverRoundTrip is reported with the receipt keys.
	serverRoundTrip atomic.Int64

	mutex     sync.Mutex
	placement *wire.PlacementMap
	servers   [5]fakeStorage
}

type fakeStorage struct {
	// fragments is keyed by first block.
	fragments map[uint64][]byte
	putErr    error
	// putLatency delays the reply to a successful put.
	putLatency time.Duration
	// getLatency delays the reply to a successful get, and firstGetLatency that to the first in addition.
	getLatency, firstGetLatency time.Duration
	// stalled makes the server answer pings but no request.
	stalled                                       bool
	putCount, getCount, reportCount, forwardCount int
	// computeReceipt, if set, supplies the receipts for a put with forwards. Nothing is forwarded.
	computeReceipt      func(authenticator []byte) []byte
	hasSecondPeerFailed bool
}

func runWithCluster(t *testing.T, test func(*testing.T, *fakeCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &fakeCluster{net: simnet.New(1)}
		c.net.SetFaults(simnet.Faults{MinDelay: roundTrip / 2})
		c.moveGroup([]uint32{0, 1, 2}, nil)
		wire.GetCluster.HandleInline(c.startServer(t, "meta", rpc.RoleMeta), func(_ rpc.Peer, _ *wire.GetClusterRequest, reply func(*wire.ClusterInfo, error)) {
			c.withLock(func() { reply(&wire.ClusterInfo{Placement: c.placement}, nil) })
		})
		for index, name := range storageNames {
			c.registerStorage(c.startServer(t, name, rpc.RoleStorage), name, &c.servers[index])
		}
		pool := rpc.NewPool(c.net.NewHost("client", rpc.Peer{Role: rpc.RoleClient, Name: "client"}))
		t.Cleanup(pool.Close)
		meta := metaclient.New(pool, []string{"meta"})
		_, err := meta.GetCluster(t.Context())
		require.NoError(t, err)
		c.client = replica.New(pool, meta)
		test(t, c)
	})
}

func (c *fakeCluster) startServer(t *testing.T, name string, role rpc.Role) *rpc.Server {
	server := rpc.NewServer(nil)
	listener, err := c.net.NewHost(name, rpc.Peer{Role: role, Name: name}).Listen(name)
	require.NoError(t, err)
	go server.Serve(listener) //nolint:errcheck // A crash ends Serve with an error.
	t.Cleanup(server.Close)
	return server
}

func (c *fakeCluster) registerStorage(server *rpc.Server, name string, s *fakeStorage) {
	wire.GetReceiptKey.HandleInline(server, func(_ rpc.Peer, _ *wire.ReceiptKeyRequest, reply func(*wire.ReceiptKey, error)) {
		if !c.hasReceiptKeys.Load() {
			reply(nil, errcode.Overloaded)
			return
		}
		reply(&wire.ReceiptKey{Key: []byte(name), ServerRoundTrip: uint64(c.serverRoundTrip.Load())}, nil)
	})
	s.fragments = map[uint64][]byte{}
	wire.Put.HandleInline(server, func(_ rpc.Peer, request *wire.PutRequest, reply func(*wire.PutResponse, error)) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		s.putCount++
		s.forwardCount += min(len(request.Forwards), 1)
		switch {
		case s.stalled:
		case len(request.Forwards) > 0 && s.computeReceipt != nil:
			result := &wire.ForwardResult{Receipt: s.computeReceipt(request.Forwards[0].Authenticator)}
			second := &wire.ForwardResult{Receipt: result.Receipt, HasFailed: s.hasSecondPeerFailed}
			reply(&wire.PutResponse{Forwards: []*wire.ForwardResult{result, second, result}}, nil)
		case s.putErr != nil:
			reply(nil, s.putErr)
		case request.PlacementEpoch < c.placement.Epoch:
			reply(nil, errcode.StalePlacement)
		default:
			s.fragments[request.Range.FirstBlock] = request.SealedBlocks
			response := &wire.PutResponse{}
			for _, forward := range request.Forwards {
				if c.hasValidReceipts.Load() {
					response.Forwards = append(response.Forwards, &wire.ForwardResult{Receipt: receipt.Key(forward.Server).ComputeReceipt(forward.Authenticator)})
				}
			}
			time.AfterFunc(s.putLatency, func() { reply(response, nil) })
		}
	})
	wire.Get.HandleInline(server, func(_ rpc.Peer, request *wire.GetRequest, reply func(*wire.GetResponse, error)) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if s.getCount++; s.stalled {
			return
		}
		response := &wire.GetResponse{}
		for _, blocks := range request.Ranges {
			if s.fragments[blocks.FirstBlock] == nil {
				reply(nil, errcode.DataMissing)
				return
			}
			response.SealedBlocks = append(response.SealedBlocks, s.fragments[blocks.FirstBlock]...)
		}
		time.AfterFunc(s.getLatency+s.firstGetLatency, func() { reply(response, nil) })
		s.firstGetLatency = 0
	})
	wire.ReportDamage.HandleInline(server, func(_ rpc.Peer, _ *wire.ReportDamageRequest, reply func(*wire.Empty, error)) {
		c.withLock(func() { s.reportCount++ })
		reply(nil, nil)
	})
}

func (c *fakeCluster) withLock(function func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	function()
}

func (c *fakeCluster) moveGroup(servers, previous []uint32) {
	c.withLock(func() {
		c.placement = &wire.PlacementMap{Epoch: c.placement.GetEpoch() + 1, Groups: []*wire.PlacementGroup{{Servers: servers, PreviousServers: previous}}}
		for _, name := range storageNames {
			c.placement.Servers = append(c.placement.Servers, &wire.StorageServer{Name: name, Address: name})
		}
	})
}

// getCounts returns one counter of each server, after requests in transit have arrived.
func (c *fakeCluster) getCounts(selectCount func(*fakeStorage) int) (counts []int) {
	time.Sleep(roundTrip)
	c.withLock(func() {
		for index := range c.servers {
			counts = append(counts, selectCount(&c.servers[index]))
		}
	})
	return counts
}

func countFragments(s *fakeStorage) int { return len(s.fragments) }
func countGets(s *fakeStorage) int      { return s.getCount }
func countReports(s *fakeStorage) int   { return s.reportCount }

func (c *fakeCluster) storeFragment(firstBlock uint64, data []byte, serverIndices ...int) {
	c.withLock(func() {
		for _, index := range serverIndices {
			c.servers[index].fragments[firstBlock] = data
		}
	})
}

func newRange(firstBlock uint64, blockCount int) *wire.FragmentRange {
	return &wire.FragmentRange{File: format.RootID[:], FirstBlock: firstBlock, BlockCount: uint32(blockCount)}
}

func newBlock(index uint64) []byte { return bytes.Repeat([]byte{byte(index)}, format.SealedBlockSize) }

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	t.Cleanup(cancel)
	return ctx
}

func (c *fakeCluster) putBlock(t *testing.T, index uint64) (epoch uint64, err error) {
	return c.client.Put(newContext(t), &wire.PutRequest{Range: newRange(index, 1), SealedBlocks: newBlock(index)})
}

func (c *fakeCluster) getBlocks(t *testing.T, indices ...uint64) error {
	request, expected := &wire.GetRequest{}, []byte{}
	for _, index := range indices {
		request.Ranges, expected = append(request.Ranges, newRange(index, 1)), append(expected, newBlock(index)...)
	}
	isVerified := false
	err := c.client.Get(newContext(t), request, func(sealedBlocks []byte) error {
		if isVerified = bytes.Equal(expected, sealedBlocks); !isVerified {
			return errcode.Corrupt
		}
		return nil
	})
	assert.Equal(t, isVerified, err == nil)
	return err
}

func TestOneFailedServerCausesNoLongStall(t *testing.T) {
	for name, inject := range map[string]func(*fakeCluster){
		"crashed":           func(c *fakeCluster) { c.net.Crash("s1") },
		"paused":            func(c *fakeCluster) { c.net.Pause("s1") },
		"responses blocked": func(c *fakeCluster) { c.net.PartitionOneWay([]string{"s1"}, []string{"client"}) },
		"disk stalled":      func(c *fakeCluster) { c.withLock(func() { c.servers[1].stalled = true }) },
		"disk full":         func(c *fakeCluster) { c.withLock(func() { c.servers[1].putErr = errcode.NoSpace }) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *fakeCluster) {
				hedgedCount := 0
				for index := range uint64(1000) {
					if index == 20 {
						inject(c)
					}
					start := time.Now()
					_, err := c.putBlock(t, index)
					require.NoError(t, err)
					require.Equal(t, roundTrip, time.Since(start))

					start = time.Now()
					require.NoError(t, c.getBlocks(t, index))
					require.Less(t, time.Since(start), 10*time.Millisecond)
					if time.Since(start) > 2*roundTrip {
						hedgedCount++
					}
				}
				require.Less(t, hedgedCount, 10)
			})
		})
	}
}

func TestHealthyReadsAreSpreadAndNotHedged(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.net.SetFaults(simnet.Faults{MinDelay: 20 * time.Millisecond, MaxDelay: 25 * time.Millisecond})
		c.storeFragment(0, newBlock(0), 0, 1, 2)
		for range 3 { // They open the connections.
			require.NoError(t, c.getBlocks(t, 0))
		}
		initialGetCount := 0
		for _, count := range c.getCounts(countGets) {
			initialGetCount += count
		}
		require.LessOrEqual(t, initialGetCount, 3+2, "only the two other replicas may get a copy, which opens their connections")
		c.withLock(func() { c.servers[0].getCount, c.servers[1].getCount, c.servers[2].getCount = 0, 0, 0 })
		for range 300 {
			require.NoError(t, c.getBlocks(t, 0))
		}
		require.Equal(t, []int{100, 100, 100, 0, 0}, c.getCounts(countGets))
	})
}

func TestPutNeedsTwoDistinctServers(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.net.SetFaults(simnet.Faults{DuplicationRate: 1})
		c.net.Crash("s0")
		c.net.Pause("s1")
		_, err := c.putBlock(t, 0)
		require.Equal(t, errcode.Unavailable, errcode.GetCode(err))
		require.ErrorContains(t, err, "s2: confirmed")

		time.AfterFunc(5*time.Second, func() { c.net.Resume("s1") })
		_, err = c.putBlock(t, 1)
		require.NoError(t, err)
	})
}

func TestNoSpaceOnMajorityFailsAtOnce(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.withLock(func() { c.servers[0].putErr, c.servers[2].putErr = errcode.NoSpace, errcode.NoSpace })
		start := time.Now()
		_, err := c.putBlock(t, 0)
		require.Equal(t, errcode.NoSpace, errcode.GetCode(err))
		require.Equal(t, roundTrip, time.Since(start))
	})
}

func TestPutFollowsPlacement(t *testing.T) {
	for name, prepare := range map[string]func(*fakeCluster){
		"old servers refuse":   func(*fakeCluster) {},
		"old servers are dead": func(c *fakeCluster) { c.net.Crash("s0"); c.net.Crash("s1"); c.net.Pause("s2") },
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *fakeCluster) {
				prepare(c)
				c.moveGroup(nil, nil)
				time.AfterFunc(3*time.Second, func() { c.moveGroup([]uint32{2, 3, 4}, []uint32{0, 1}) })
				epoch, err := c.putBlock(t, 0)
				require.NoError(t, err)
				require.EqualValues(t, 3, epoch)
				require.Equal(t, []int{1, 1}, c.getCounts(countFragments)[3:])
			})
		})
	}
}

func TestCallsSurviveLossDuplicationAndResets(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.net.Crash("s2")
		c.net.SetFaults(simnet.Faults{MaxDelay: time.Millisecond, LossRate: 0.03, DuplicationRate: 0.1, ReorderRate: 0.1, ResetRate: 0.005})
		for index := range uint64(200) {
			_, err := c.putBlock(t, index)
			require.NoError(t, err)
			require.NoError(t, c.getBlocks(t, index))
		}
		require.Equal(t, []int{200, 200, 0, 0, 0}, c.getCounts(countFragments))
	})
}

func TestSlowUploadIsNotResent(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.net.SetFaults(simnet.Faults{MinDelay: 25 * time.Millisecond, BytesPerSecond: 400 << 10})
		var puts sync.WaitGroup
		for index := range uint64(8) {
			puts.Go(func() {
				_, err := c.client.Put(newContext(t), &wire.PutRequest{Range: newRange(index*256, 256), SealedBlocks: make([]byte, 256*format.SealedBlockSize)})
				assert.NoError(t, err)
			})
		}
		puts.Wait()
		time.Sleep(time.Minute)
		require.Equal(t, []int{8, 8, 8, 0, 0}, c.getCounts(func(s *fakeStorage) int { return s.putCount }))
	})
}

func TestGetFindsTheOnlyCopy(t *testing.T) {
	for holder := range storageNames {
		runWithCluster(t, func(t *testing.T, c *fakeCluster) {
			c.moveGroup([]uint32{2, 3, 4}, []uint32{0, 1, 2})
			c.storeFragment(0, newBlock(0), holder)
			start := time.Now()
			require.NoError(t, c.getBlocks(t, 0))
			require.LessOrEqual(t, time.Since(start), 9*roundTrip, "3 old servers, a refresh and 5 servers")
		})
	}
}

func TestGetAssemblesRangesFromSeveralReplicas(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.net.Crash("s2")
		for index := range uint64(5) {
			c.storeFragment(index, newBlock(index), int(index%2), 2)
		}
		require.NoError(t, c.getBlocks(t, 0, 1, 2, 3, 4))
	})
}

func TestDamageIsReportedOnlyIfGoodCopyExists(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.storeFragment(0, newBlock(9), 0, 1)
		c.storeFragment(0, []byte("short"), 2)
		require.Equal(t, errcode.Corrupt, errcode.GetCode(c.getBlocks(t, 0)))
		require.Equal(t, []int{0, 0, 0, 0, 0}, c.getCounts(countReports))

		c.storeFragment(0, newBlock(0), 1)
		for range 3 {
			require.NoError(t, c.getBlocks(t, 0))
		}
		require.Equal(t, []int{2, 0, 1, 0, 0}, c.getCounts(countReports))
	})
}

func TestVerifyErrorIsReturnedDespiteDeadReplica(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.storeFragment(0, newBlock(0), 0, 1, 2)
		c.net.Crash("s0")
		err := c.client.Get(newContext(t), &wire.GetRequest{Ranges: []*wire.FragmentRange{newRange(0, 1)}}, func([]byte) error { return errcode.StaleKeyEpoch })
		require.Equal(t, errcode.StaleKeyEpoch, err)
	})
}

func TestMissingVersion(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		err := c.getBlocks(t, 0)
		require.Equal(t, errcode.DataMissing, errcode.GetCode(err))
		require.NotErrorIs(t, err, replica.ErrReplicaUnreachable)

		c.net.Pause("s0")
		err = c.getBlocks(t, 0)
		require.Equal(t, errcode.DataMissing, errcode.GetCode(err))
		require.ErrorIs(t, err, replica.ErrReplicaUnreachable)

		c.net.Crash("s1")
		require.Equal(t, errcode.Unavailable, errcode.GetCode(c.getBlocks(t, 0)), "s0 and s1 could hold a quorum")
	})
}

func TestInvalidRangesAreRefused(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		for _, blocks := range []*wire.FragmentRange{nil, {File: []byte{1}, BlockCount: 1}, newRange(0, 0), newRange(0, 257)} {
			_, err := c.client.Put(t.Context(), &wire.PutRequest{Range: blocks})
			require.ErrorIs(t, err, errcode.InvalidArgument)
		}
		for _, count := range []int{0, 2} {
			request := &wire.GetRequest{Ranges: slices.Repeat([]*wire.FragmentRange{newRange(0, 200)}, count)}
			require.ErrorIs(t, c.client.Get(t.Context(), request, nil), errcode.InvalidArgument)
		}
	})
}

func TestCongestedServersGetOneCopyOfEachPut(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.withLock(func() {
			for index := range c.servers {
				c.servers[index].putLatency = 2500 * time.Millisecond
			}
		})
		countPuts := func(s *fakeStorage) int { return s.putCount }
		for index := range uint64(10) {
			_, err := c.putBlock(t, index)
			require.NoError(t, err)
		}
		require.Equal(t, 10, c.getCounts(countPuts)[0])
	})
}

func TestDownServerGetsOnlyPutsThatNeedIt(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.moveGroup([]uint32{0, 1, 2}, nil)
		c.withLock(func() { c.placement.Servers[1].Down = true })
		_, err := c.putBlock(t, 0) // It learns of the new map.
		require.NoError(t, err)
		require.Equal(t, []int{1, 0, 1, 0, 0}, c.getCounts(countFragments))

		c.net.Pause("s0")
		start := time.Now()
		_, err = c.putBlock(t, 1)
		require.NoError(t, err)
		require.Less(t, time.Since(start), 250*time.Millisecond)
	})
}
