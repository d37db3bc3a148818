package storage

import (
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestMalformedRequestsAreRefused(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		file := c.createFile(0)
		for name, modify := range map[string]func(*wire.PutRequest){
			"no range":       func(put *wire.PutRequest) { put.Range = nil },
			"no operation":   func(put *wire.PutRequest) { put.Operation = nil },
			"large slot":     func(put *wire.PutRequest) { put.Operation.Slot = format.MaxSlots },
			"short data":     func(put *wire.PutRequest) { put.SealedBlocks = put.SealedBlocks[1:] },
			"short file ID":  func(put *wire.PutRequest) { put.Range.File = put.Range.File[1:] },
			"zero write ID":  func(put *wire.PutRequest) { clear(put.Range.WriteId) },
			"zero volume":    func(put *wire.PutRequest) { put.Range.Volume = 0 },
			"two windows":    func(put *wire.PutRequest) { put.Range.FirstBlock = format.FragmentBlocks - 1 },
			"past the limit": func(put *wire.PutRequest) { put.Range.FirstBlock = 1 << 63 },
		} {
			put := c.newPut(file, 0, 2)
			modify(put)
			require.ErrorIs(c, c.sendPut(put, "s0"), errcode.InvalidArgument, name)
		}
		for _, ranges := range [][]*wire.FragmentRange{nil, {{BlockCount: 1}}, {{BlockCount: 1 << 31}, {BlockCount: 1<<31 + 1}}} {
			_, err := wire.Get.Call(c.newContext(), c.pool, "s0:1", &wire.GetRequest{Ranges: ranges})
			require.ErrorIs(c, err, errcode.InvalidArgument)
		}
		_, err := wire.ReportDamage.Call(c.newContext(), c.pool, "s0:1", &wire.ReportDamageRequest{})
		require.ErrorIs(c, err, errcode.InvalidArgument)
		_, err = wire.Get.Call(c.newContext(), c.pool, "s0:1", &wire.GetRequest{Ranges: []*wire.FragmentRange{c.newPut(file, 0, 1).Range}})
		require.ErrorIs(c, err, errcode.DataMissing)
		c.requireBlockCount(1)
	})
}

func (c *testCluster) findOtherServer(names []string) string {
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(c.servers)), func(name string) bool { return slices.Contains(names, name) })
	return others[0]
}

func TestPutIsCheckedAgainstNewestMap(t *testing.T) {
	runCluster(t, 4, nil, func(c *testCluster) {
		put := c.newPut(c.createFile(0), 0, 1)
		servers := c.listServers(put.Range)
		source, target := servers[0], c.findOtherServer(servers)
		require.ErrorIs(c, c.sendPut(put, target), errcode.StalePlacement)
		put.PlacementEpoch += 100
		require.ErrorIs(c, c.sendPut(put, source), errcode.StalePlacement)

		c.drainServer(source, false)
		for slices.Contains(c.listServers(put.Range), source) {
			time.Sleep(time.Millisecond)
		}
		put.PlacementEpoch = c.getPlacement().Epoch
		require.NoError(c, c.sendPut(put, target))
		require.ErrorIs(c, c.sendPut(put, source), errcode.StalePlacement)
	})
}

func TestDeferredPutKeepsItsBytesWhileOthersArrive(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // A sync.Pool hides one value from other processors.
	runCluster(t, 3, nil, func(c *testCluster) {
		file, server := c.createFile(0), c.servers["s0"]
		put := c.newPut(file, 0, 2)
		require.NoError(c, server.heartbeats.lock.Acquire(c.newContext(), 1))
		older := *server.assignment.Load()
		older.PlacementMap = proto.CloneOf(older.PlacementMap)
		older.Epoch--
		server.assignment.Store(&older)

		result := make(chan error, 1)
		wire.Put.Start(c.pool, "s0:1", put, 0, func(_ *wire.PutResponse, err error) { result <- err })
		time.Sleep(10 * time.Millisecond)
		require.False(c, server.deferredBytes.TryAcquire(maxDeferredBytes), "the put must be waiting")
		for range 100 { // This clears every released buffer of the put's size.
			buffer := rpc.AcquireBuffer(put.SizeVT())
			clear(buffer.GetBytes()[:put.SizeVT()])
			defer buffer.Release()
		}
		for range 20 {
			other := c.newPut(file, 0, 2)
			other.PlacementEpoch = older.Epoch
			c.putOn(other, "s0")
		}
		require.Empty(c, result)
		server.heartbeats.lock.Release(1)
		require.NoError(c, <-result)
		require.Equal(c, 1, c.countCopies(put.Range))
	})
}

func TestDirectoryOfAnotherServerIsRefused(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		c.createFile(0)
		disk := c.copyDisk("s0")
		_, err := Start(c.getServerConfig("s9", disk))
		require.ErrorContains(c, err, `belongs to server "s0"`)

		require.NoError(c, disk.Remove("/storage/identity.json"))
		_, err = Start(c.getServerConfig("s9", disk))
		require.ErrorContains(c, err, "no cluster ID")
	})
}

func TestNewClusterDeletesNothingOfOldOne(t *testing.T) {
	configure := func(c *testCluster) {
		// Orphan resolution reaches the new cluster long before a periodic heartbeat does.
		c.storageConfig.HeartbeatInterval, c.metaConfig.Cluster.DownTimeout = time.Minute, time.Hour
	}
	runCluster(t, 3, configure, func(c *testCluster) {
		file := c.createFile(0)
		put := c.newPut(file, 0, 1)
		require.NoError(c, c.servers["s0"].storeCopy(c.newContext(), c.parseRange("s0", put.Range), put.SealedBlocks))
		time.Sleep(thirdCopyDelay) // The file's block may not have reached s0 yet.
		require.EqualValues(c, 2*format.SealedBlockSize, c.servers["s0"].store.GetStats().LiveBytes)
		require.NoError(c, c.metaServer.Close())
		c.createMeta()
		require.ErrorContains(c, <-c.servers["s0"].Failed(), "belongs to cluster")

		c.startServer("s0", c.crashServer("s0"))
		require.ErrorContains(c, <-c.servers["s0"].Failed(), "belongs to cluster")
		require.ErrorIs(c, c.sendPut(put, "s0"), errcode.Unavailable)
		require.EqualValues(c, 2*format.SealedBlockSize, c.servers["s0"].store.GetStats().LiveBytes)
		newPool := rpc.NewPool(c.net.NewHost("new client", rpc.Peer{Role: rpc.RoleClient, Name: "client"}))
		defer newPool.Close()
		info, err := metaclient.New(newPool, c.storageConfig.MetaAddresses).RefreshCluster(c.newContext())
		require.NoError(c, err)
		require.Empty(c, info.Placement.Servers)
	})
}

func FuzzParseRange(f *testing.F) {
	id := format.RootID[:]
	seed, err := (&wire.FragmentRange{Volume: 1, File: id, WriteId: id, FirstBlock: 255, BlockCount: 1}).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	current := &assignment{PlacementMap: &wire.PlacementMap{Groups: make([]*wire.PlacementGroup, testGroupCount)}}
	f.Fuzz(func(t *testing.T, input []byte) {
		var encoded wire.FragmentRange
		if encoded.UnmarshalVTUnsafe(input) != nil {
			return
		}
		if r, err := current.parseRange(&encoded); err == nil {
			require.Less(t, r.Group, uint32(testGroupCount))
			require.Equal(t, r, blockSet{key: r.Key(), blocks: r.Blocks()}.getSpan())
		}
	})
}

// A get of a few bytes asks for a buffer of 1 MiB, and a slow disk lets thousands of them accumulate.
func TestTrapGetsOnSlowDiskHoldBoundedMemory(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		var isSlow atomic.Bool
		var readCount atomic.Int64
		disk := c.crashServer("s0")
		config := c.getServerConfig("s0", disk)
		config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/log/") && isSlow.Load() {
				readCount.Add(1)
				time.Sleep(time.Second)
			}
			return nil
		}))
		server, err := Start(config)
		require.NoError(c, err)
		c.servers["s0"] = server
		put := c.newPut(c.createFile(0), 0, format.FragmentBlocks)
		c.putOn(put, "s0")

		const maxGetCount = maxReadBytes / maxFragmentSize
		isSlow.Store(true)
		var gets errgroup.Group
		for range maxGetCount + 8 {
			gets.Go(func() error {
				_, err := wire.Get.Call(c.Context(), c.pool, "s0:1", &wire.GetRequest{Ranges: []*wire.FragmentRange{put.Range}})
				return err
			})
		}
		time.Sleep(time.Second / 2)
		concurrentCount := readCount.Load()
		isSlow.Store(false)
		require.NoError(c, gets.Wait())
		require.EqualValues(c, maxGetCount, concurrentCount)
	})
}

func TestRegisteredServerOutlastsRefusedHandshakes(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		c.waitUntilHealthy()
		require.NoError(c, c.metaServer.Close())
		stranger := rpc.NewServer(nil)
		listener, err := c.net.NewHost("stranger", rpc.Peer{Role: rpc.RoleStorage, Name: "stranger"}).Listen(c.metaServer.Address())
		require.NoError(c, err)
		go stranger.Serve(listener) //nolint:errcheck // Close ends it.
		defer stranger.Close()
		time.Sleep(time.Minute)
		require.Empty(c, c.servers["s0"].Failed())
	})
}
