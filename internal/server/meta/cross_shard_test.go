package meta_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// listGroupServers returns the servers of a Raft group, the preferred leader first.
func (o operator) listGroupServers(cluster *simcluster.Cluster, group uint32) (nodes []*simcluster.Node) {
	info, err := o.RefreshCluster(o.Context())
	require.NoError(o, err)
	for _, index := range info.Groups[group].Servers {
		nodes = append(nodes, cluster.Meta[index])
	}
	return nodes
}

// The leader of the cluster group gets a replica of a shard, and the move is then redirected to a server that is down.
// That replica stays until the move ends, but receives no more entries.
func TestReplicaOfAbandonedMoveDelaysNoKeyRotation(t *testing.T) {
	const shard = 4
	simcluster.Run(t, spreadOptions, func(t *testing.T, cluster *simcluster.Cluster) {
		o := newOperator(t, cluster)
		leader, source, down := o.listGroupServers(cluster, format.ClusterGroup)[0], o.listGroupServers(cluster, shard)[1], cluster.Meta[8]
		o.waitForStatus(func(status *wire.ClusterStatus) bool {
			return status.Healthy && slices.ContainsFunc(status.Nodes, func(node *wire.NodeStatus) bool {
				return node.Name == leader.Name && slices.Contains(node.LedGroups, format.ClusterGroup)
			})
		})
		down.Crash()
		callCluster(o, wire.MoveShard, &wire.MoveShardRequest{Shard: shard, Source: source.Name, Target: leader.Name})
		callCluster(o, wire.MoveShard, &wire.MoveShardRequest{Shard: shard, Source: leader.Name, Target: down.Name})
		time.Sleep(5 * time.Second)
		require.NoError(t, o.RotateKey(t.Context(), simcluster.VolumeName))
	})
}

func TestQuotaCountsRemoteShardWithoutQuorum(t *testing.T) {
	const fileCount, limitBlocks, fullShard, otherShard = 150, 1000, 4, 8
	simcluster.Run(t, spreadOptions, func(t *testing.T, cluster *simcluster.Cluster) {
		f := newQuotaFixture(t, cluster, limitBlocks)
		files := createNumberedFiles(t, f.Volume, fileCount, 8)
		require.NoError(t, f.Truncate(t.Context(), files[fullShard], (limitBlocks-fileCount)*format.BlockSize))
		time.Sleep(time.Second) // Every replica applies it.
		for _, node := range newOperator(t, cluster).listGroupServers(cluster, fullShard)[:2] {
			node.Crash()
		}
		time.Sleep(15 * time.Second) // The servers forget the usage of an idle volume.
		require.ErrorIs(t, f.Truncate(t.Context(), files[otherShard], format.BlockSize), errcode.NoSpace)
	})
}

// A shard cleans one session at a time, so the locks of the next wait for these queries.
func TestSessionCleanupQueriesInodesInBatches(t *testing.T) {
	const fileCount = 400
	var queryCount, keyCount atomic.Int64
	options := spreadOptions
	options.Observe = func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if query, ok := request.(*wire.ShardQuery); ok && len(query.InodeKeys) > 0 {
			queryCount.Add(1)
			keyCount.Add(int64(len(query.InodeKeys)))
		}
	}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		writer := cluster.Dial("writer", nil)
		volume, err := writer.OpenVolume(t.Context(), simcluster.VolumeName)
		require.NoError(t, err)
		createNumberedFiles(t, volume, fileCount, 8)
		require.NoError(t, writer.Close())
		time.Sleep(10 * time.Second)
		t.Logf("%d queries for %d inodes", queryCount.Load(), keyCount.Load())
		require.Greater(t, keyCount.Load(), int64(fileCount/4))
		require.Less(t, queryCount.Load(), int64(fileCount/8))
		requireNumberedFiles(t, cluster.OpenVolume("reader"), fileCount)
	})
}
