package main

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// The writer has cached the file's state, so its overwrite of a whole block needs no lookup.
// The repair has to wait, because the volume's shard exchanges no Raft messages for 20 s.
func TestIncompleteFileIsNotOverwrittenBeforeTheRepair(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	// The cluster group survives the loss of shard 2. After its own recovery, a writer would first wait for every shard.
	const treeShard, contentShard = 1, 2
	var isStalled atomic.Bool
	options := simcluster.Options{MetaCount: 5, ConfigureMeta: func(config *meta.Config) { config.ReplicaCount = 3 }}
	options.Observe = func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if batch, isBatch := request.(*wire.RaftBatch); isBatch && isStalled.Load() {
			batch.Messages = slices.DeleteFunc(batch.Messages, func(m *wire.RaftMessage) bool { return m.Group == treeShard })
		}
	}
	hasRun := false
	runScenario := func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, admin, block := t.Context(), cluster.Dial("admin", nil), make([]byte, format.BlockSize)
		volume, writer := cluster.OpenVolume("rotator"), cluster.OpenVolume("writer")
		stored, err := admin.FetchVolume(ctx, simcluster.VolumeName)
		require.NoError(t, err)
		if hasRun = format.GetVolumeShard(format.VolumeID(stored.Id), admin.ShardCount()) == treeShard; !hasRun {
			return
		}
		createCachedFile := func(name string) format.FileID {
			for {
				id := clienttest.CreateInode(t, volume, format.RootID, name, namespace.NewInode{Data: make([]byte, 3*format.BlockSize)}).ID
				if format.GetFileShard(id, admin.ShardCount()) == contentShard {
					require.NoError(t, writer.WriteAt(ctx, id, block, 0))
					return id
				}
				require.NoError(t, volume.Unlink(ctx, format.RootID, name))
			}
		}
		id, intactID := createCachedFile("log"), createCachedFile("intact")
		time.Sleep(time.Minute) // The groups reach their servers.
		nodes := selectShardWithoutTree(t, cluster)
		nodes[0].Crash()
		require.NoError(t, volume.WriteAt(ctx, id, block, format.BlockSize))
		require.NoError(t, volume.Rename(ctx, format.RootID, "log", format.RootID, "log.1", 0))

		isStalled.Store(true)
		time.AfterFunc(20*time.Second, func() { isStalled.Store(false) })
		overwritten, intactOverwritten := make(chan error, 1), make(chan error, 1)
		// loseShardMajority crashes the servers after 1 s.
		time.AfterFunc(2*time.Second, func() { overwritten <- writer.WriteAt(ctx, id, block, 0) })
		time.AfterFunc(2*time.Second, func() { intactOverwritten <- writer.WriteAt(ctx, intactID, block, 0) })
		loseShardMajority(t, cluster, admin, nodes)
		require.NoError(t, <-intactOverwritten)
		overwriteErr := <-overwritten
		_, err = cluster.OpenVolume("reader").ReadAt(ctx, id, block, 0)
		require.ErrorIs(t, err, errcode.DataMissing)
		require.ErrorIs(t, overwriteErr, errcode.DataMissing)
	}
	for !hasRun && !t.Failed() { // A random ID decides the volume's shard.
		simcluster.Run(t, options, runScenario)
	}
}
