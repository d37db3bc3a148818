package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/fsck"
	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/replica"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

const (
	testShardCount = 2
	testGroupCount = 8
	testVolume     = 7
	// edgeIndex is the edge block of every test file. Tests write below it.
	edgeIndex     = 4 * format.StripeBlocks
	evictionDelay = 20 * time.Second
)

// testCluster is one metadata server, some storage servers and a keyless client that chooses which
// servers receive each put. All times are those of a synctest bubble.
type testCluster struct {
	*testing.T
	net           *simnet.Net
	metaConfig    meta.Config
	metaServer    *meta.Server
	storageConfig Config
	servers       map[string]*Server
	disks         map[string]*vfs.MemFS

	pool     *rpc.Pool
	meta     *metaclient.Client
	replicas *replica.Client
	session  uint64
	sequence uint64
}

// runCluster runs test on a healthy cluster. configure may adjust the servers' configurations.
func runCluster(t *testing.T, serverCount int, configure func(*testCluster), test func(*testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{T: t, net: simnet.New(1), servers: map[string]*Server{}, disks: map[string]*vfs.MemFS{}}
		logger := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
		c.metaConfig = meta.Config{
			Name: "meta", Members: []consensus.Member{{Name: "meta", Address: "meta:1"}}, Directory: "/meta", Logger: logger,
			ShardCount: testShardCount, PlacementGroupCount: testGroupCount, MemoryBytes: 1 << 20, LogSegmentBytes: 64 << 10,
			Cluster: cluster.Options{StorageServerCount: serverCount, EvictionDelay: evictionDelay},
		}
		c.storageConfig = Config{MetaAddresses: []string{"meta:1"}, Directories: []string{"/storage"}, Logger: logger,
			CapacityBytes: 1 << 30, CacheBytes: 1 << 20, SegmentSize: 64 << 10}
		if configure != nil {
			configure(c)
		}
		c.pool = rpc.NewPool(c.net.NewHost("client", rpc.Peer{Role: rpc.RoleClient, Name: "client"}))
		c.meta = metaclient.New(c.pool, c.storageConfig.MetaAddresses)
		c.replicas = replica.New(c.pool, c.meta)
		defer c.close()
		c.createMeta()
		for index := range serverCount {
			c.startServer(fmt.Sprintf("s%d", index), nil)
		}
		c.waitUntilHealthy()

		c.pool.SetClusterID(mustCall(c, format.ClusterGroup, wire.GetCluster, &wire.GetClusterRequest{}).Placement.ClusterId)
		c.session = mustCall(c, format.ClusterGroup, wire.OpenSession, &wire.SessionRequest{}).Id
		ctx, cancel := context.WithCancel(t.Context())
		var renewals sync.WaitGroup
		defer renewals.Wait()
		defer cancel()
		renewals.Go(func() {
			for periodic.Sleep(ctx, 3*time.Second) == nil {
				_, _ = metaclient.Call(ctx, c.meta, format.ClusterGroup, wire.RenewSession, &wire.SessionRequest{Id: c.session})
			}
		})
		test(c)
	})
}

func (c *testCluster) close() {
	c.pool.Close()
	for _, server := range c.servers {
		require.NoError(c, server.Close())
	}
	require.NoError(c, c.metaServer.Close())
}

// createMeta starts the metadata server of a new cluster.
func (c *testCluster) createMeta() {
	c.metaConfig.FS = vfs.NewMem()
	c.metaConfig.Network = c.net.NewHost("meta", rpc.Peer{Role: rpc.RoleMeta, Name: "meta"})
	require.NoError(c, meta.Initialize(c.metaConfig))
	var err error
	c.metaServer, err = meta.Start(c.metaConfig)
	require.NoError(c, err)
}

func (c *testCluster) getServerConfig(name string, disk *vfs.MemFS) Config {
	config := c.storageConfig
	config.Name, config.ListenAddress, config.FS = name, name+":1", disk
	config.Logger = config.Logger.With("server", name)
	config.Network = c.net.NewHost(name, rpc.Peer{Role: rpc.RoleStorage, Name: name})
	return config
}

// startServer starts a server on disk, or on an empty disk if that is nil.
func (c *testCluster) startServer(name string, disk *vfs.MemFS) {
	if disk == nil {
		disk = vfs.NewCrashableMem()
	}
	server, err := Start(c.getServerConfig(name, disk))
	require.NoError(c, err)
	c.servers[name], c.disks[name] = server, disk
}

// copyDisk returns what a power loss would leave of a server's disk now.
func (c *testCluster) copyDisk(name string) *vfs.MemFS {
	synctest.Wait()
	return c.disks[name].CrashClone(vfs.CrashCloneCfg{})
}

func (c *testCluster) crashServer(name string) *vfs.MemFS {
	c.net.Crash(name)
	disk := c.copyDisk(name)
	require.NoError(c, c.servers[name].Close())
	delete(c.servers, name)
	return disk
}

func (c *testCluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.Context(), 30*time.Second)
	c.Cleanup(cancel)
	return ctx
}

func mustCall[Request, Response any](c *testCluster, group uint32, method *rpc.Method[Request, Response], request *Request) *Response {
	c.Helper()
	response, err := metaclient.Call(c.newContext(), c.meta, group, method, request)
	require.NoError(c, err)
	return response
}

func (c *testCluster) getStatus() *wire.ClusterStatus {
	return mustCall(c, format.ClusterGroup, wire.GetStatus, &wire.Empty{})
}

func (c *testCluster) waitForStatus(isReached func(*wire.ClusterStatus) bool) *wire.ClusterStatus {
	c.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(250 * time.Millisecond) {
		status := c.getStatus()
		if isReached(status) {
			return status
		}
		require.True(c, time.Now().Before(deadline), "last status: %v", status)
	}
}

func (c *testCluster) waitUntilHealthy() {
	c.Helper()
	c.waitForStatus((*wire.ClusterStatus).GetHealthy)
}

func (c *testCluster) getPlacement() *wire.PlacementMap {
	info, err := c.meta.RefreshCluster(c.newContext())
	require.NoError(c, err)
	return info.Placement
}

func (c *testCluster) drainServer(name string, cancel bool) {
	mustCall(c, format.ClusterGroup, wire.DrainServer, &wire.DrainServerRequest{Name: name, Cancel: cancel})
}

// listServers returns the names of the servers of the group of a range.
func (c *testCluster) listServers(blocks *wire.FragmentRange) (names []string) {
	placementMap := c.getPlacement()
	for _, server := range placementMap.Groups[format.GetPlacementGroup(format.FileID(blocks.File), blocks.FirstBlock, testGroupCount)].Servers {
		names = append(names, placementMap.Servers[server].Name)
	}
	return names
}

// generateBlocks returns the contents that the tests store under a range.
func generateBlocks(blocks *wire.FragmentRange) (sealedBlocks []byte) {
	for index := range uint64(blocks.BlockCount) {
		pattern := fmt.Appendf(slices.Clone(blocks.WriteId), "%020d", blocks.FirstBlock+index)
		sealedBlocks = append(sealedBlocks, bytes.Repeat(pattern, format.SealedBlockSize/len(pattern))...)
	}
	return sealedBlocks
}

func authenticateBlocks(_ context.Context, blocks *wire.FragmentRange, sealedBlocks []byte) error {
	if !bytes.Equal(sealedBlocks, generateBlocks(blocks)) {
		return errcode.Corrupt
	}
	return nil
}

// newPut returns a put under a new write ID, a new slot and the current map.
func (c *testCluster) newPut(file format.FileID, firstBlock uint64, blockCount uint32) *wire.PutRequest {
	c.sequence++
	writeID := format.NewWriteID()
	blocks := &wire.FragmentRange{Volume: testVolume, File: file[:], WriteId: writeID[:], FirstBlock: firstBlock, BlockCount: blockCount}
	return &wire.PutRequest{
		Range: blocks, SealedBlocks: generateBlocks(blocks), PlacementEpoch: c.getPlacement().Epoch,
		Operation: &wire.OperationID{Session: c.session, Slot: uint32(c.sequence % format.MaxSlots), Sequence: c.sequence, Nonce: 1},
	}
}

func (c *testCluster) sendPut(put *wire.PutRequest, name string) error {
	_, err := wire.Put.Call(c.newContext(), c.pool, name+":1", put)
	return err
}

func (c *testCluster) putOn(put *wire.PutRequest, names ...string) {
	c.Helper()
	for _, name := range names {
		require.NoError(c, c.sendPut(put, name))
	}
}

// commitPut references the blocks of put. A put of the edge block creates the file.
func (c *testCluster) commitPut(put *wire.PutRequest) error {
	blocks := put.Range
	request := &wire.CommitRequest{Volume: testVolume, File: blocks.File, Operation: put.Operation,
		Extents: []*wire.Extent{{FirstBlock: blocks.FirstBlock, BlockCount: blocks.BlockCount, WriteId: blocks.WriteId, PlacementEpoch: put.PlacementEpoch}}}
	if blocks.FirstBlock == edgeIndex {
		request.Create, request.Edge = true, &wire.EdgeChange{BlockCount: edgeIndex + 1, SealedLength: []byte{1}}
	}
	response, err := metaclient.Call(c.newContext(), c.meta, getShard(blocks), wire.Commit, request)
	if err == nil {
		require.Contains(c, []wire.CommitResponse_Status{wire.CommitResponse_COMMITTED, wire.CommitResponse_DUPLICATE}, response.Status)
	}
	return err
}

func getShard(blocks *wire.FragmentRange) uint32 {
	return format.GetFileShard(format.FileID(blocks.File), testShardCount)
}

// writeBlocks puts and commits like a client.
func (c *testCluster) writeBlocks(file format.FileID, firstBlock uint64, blockCount uint32) *wire.FragmentRange {
	for put := c.newPut(file, firstBlock, blockCount); ; c.getPlacement() {
		_, err := c.replicas.Put(c.newContext(), put)
		require.NoError(c, err)
		if err := c.commitPut(put); !errors.Is(err, errcode.StalePlacement) {
			require.NoError(c, err)
			return put.Range
		}
	}
}

// createFile creates a file whose ID, and so its shard and groups, follow from index.
func (c *testCluster) createFile(index byte) format.FileID {
	file := format.FileID{0: 1, 7: index, 15: index}
	c.writeBlocks(file, edgeIndex, 1)
	return file
}

// workload overwrites overlapping ranges in every group, and tracks which blocks exist.
type workload struct {
	*testCluster
	random *rand.Rand
	files  []format.FileID
	blocks map[[2]uint64]bool
}

func (c *testCluster) newWorkload(seed uint64) *workload {
	return &workload{testCluster: c, random: rand.New(rand.NewPCG(seed, 0)), blocks: map[[2]uint64]bool{},
		files: []format.FileID{c.createFile(0), c.createFile(3), c.createFile(5)}}
}

// writeFor writes ten times a second.
func (w *workload) writeFor(duration time.Duration) {
	for range duration / (100 * time.Millisecond) {
		file, firstBlock, blockCount := w.random.IntN(len(w.files)), w.random.Uint64N(4)*format.StripeBlocks+w.random.Uint64N(8), 1+w.random.Uint32N(3)
		w.writeBlocks(w.files[file], firstBlock, blockCount)
		for index := range uint64(blockCount) {
			w.blocks[[2]uint64{uint64(file), firstBlock + index}] = true
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (w *workload) requireConvergence() {
	w.Helper()
	w.requireBlockCount(len(w.files) + len(w.blocks))
}

func (c *testCluster) runFsck() *fsck.Report {
	report, err := fsck.Check(c.newContext(), c.pool, c.meta, fsck.Options{Authenticate: authenticateBlocks})
	require.NoError(c, err)
	return report
}

// requireBlockCount checks that every block has three good copies as soon as status says healthy,
// and that the servers then come to store nothing else.
func (c *testCluster) requireBlockCount(blockCount int) {
	c.Helper()
	c.waitUntilHealthy()
	require.Equal(c, &fsck.Report{BlockCount: uint64(blockCount)}, c.runFsck())
	expectedBytes := int64(3 * blockCount * format.SealedBlockSize)
	c.waitForStatus(func(status *wire.ClusterStatus) bool {
		var liveBytes int64
		for _, server := range c.servers {
			liveBytes += server.store.GetStats().LiveBytes
		}
		return liveBytes == expectedBytes && int64(status.StoredBytes) == expectedBytes
	})
}

func (c *testCluster) parseRange(name string, blocks *wire.FragmentRange) fragment.Range {
	r, err := c.servers[name].assignment.Load().parseRange(blocks)
	require.NoError(c, err)
	return r
}

// countCopies returns the number of running servers that return the expected contents of a range.
func (c *testCluster) countCopies(blocks *wire.FragmentRange) (copyCount int) {
	for name := range c.servers {
		response, err := wire.Get.Call(c.newContext(), c.pool, name+":1", &wire.GetRequest{Ranges: []*wire.FragmentRange{blocks}})
		if err == nil && bytes.Equal(response.SealedBlocks, generateBlocks(blocks)) {
			copyCount++
		}
	}
	return copyCount
}
