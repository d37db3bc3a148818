package meta_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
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
	options.Observe = newTransferDropper(format.ClusterGroup, &remainingLossCount)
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

// newTransferDropper returns an observer that drops the next remainingLossCount MsgTimeoutNow messages of group.
func newTransferDropper(group uint32, remainingLossCount *atomic.Int32) func(*simcluster.Node, rpc.Peer, rpc.Message) {
	return func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if batch, ok := request.(*wire.RaftBatch); ok {
			batch.Messages = slices.DeleteFunc(batch.Messages, func(m *wire.RaftMessage) bool {
				return m.Group == group && raftpb.MessageType(m.Type) == raftpb.MsgTimeoutNow && remainingLossCount.Add(-1) >= 0
			})
		}
	}
}

// A transfer away from a leader with faulty links must not wait for the delay of one for rank.
func TestAbortedTransferForBrokenLinksIsRepeated(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	var remainingLossCount atomic.Int32
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.ShardCount = 1 }, Observe: newTransferDropper(1, &remainingLossCount)}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		getStatus := func() *wire.RaftGroupStatus { return getConsensusStatus(cluster.Meta[0]).Groups[1] }
		time.Sleep(10 * time.Second)
		require.Equal(t, "meta2", getStatus().Leader)
		expectedTerm := getStatus().Term + 1
		remainingLossCount.Store(2)
		var writers sync.WaitGroup
		endTime := time.Now().Add(15 * time.Second)
		for index := range 8 {
			host := fmt.Sprint("writer", index)
			volume := cluster.OpenVolume(host)
			file := clienttest.CreateInode(t, volume, format.RootID, host, namespace.NewInode{}).ID
			cluster.Net.Partition([]string{host}, []string{"meta2"})
			writers.Go(func() {
				for ; time.Now().Before(endTime); time.Sleep(20 * time.Millisecond) {
					assert.NoError(t, volume.WriteAt(t.Context(), file, []byte{1}, 0))
				}
			})
		}
		writers.Wait()
		require.Negative(t, remainingLossCount.Load())
		require.NotEqual(t, "meta2", getStatus().Leader)
		require.Equal(t, expectedTerm, getStatus().Term, "the leader must change once")
	})
}
