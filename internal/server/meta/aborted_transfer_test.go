package meta_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// Raft aborts a transfer whose MsgTimeoutNow is lost, as it does if the successor acknowledges the last entry too late.
func TestAbortedTransferIsRepeated(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	var remainingLossCount atomic.Int32
	options := simcluster.Options{MetaCount: 5, ConfigureMeta: func(config *meta.Config) { config.ShardCount, config.ReplicaCount = 2, 3 }}
	options.Observe = func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if batch, ok := request.(*wire.RaftBatch); ok {
			batch.Messages = slices.DeleteFunc(batch.Messages, func(m *wire.RaftMessage) bool {
				return m.Group == format.ClusterGroup && raftpb.MessageType(m.Type) == raftpb.MsgTimeoutNow && remainingLossCount.Add(-1) >= 0
			})
		}
	}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		time.Sleep(20 * time.Second) // The preferred leaders take over.
		require.Equal(t, "meta1", getGroupStatusOfMeta2(t, cluster, format.ClusterGroup).Leader)
		remainingLossCount.Store(2)
		cluster.Meta[0].Crash()
		time.Sleep(2 * time.Second)
		cluster.Meta[0].Start()
		time.Sleep(30 * time.Second)
		settled := getGroupStatusOfMeta2(t, cluster, format.ClusterGroup)
		require.Equal(t, "meta1", settled.Leader)
		require.Negative(t, remainingLossCount.Load())
		time.Sleep(time.Minute)
		require.Equal(t, settled.Term, getGroupStatusOfMeta2(t, cluster, format.ClusterGroup).Term, "the leader must not change again")
	})
}
