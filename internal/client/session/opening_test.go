package session_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// The slow sync puts the opening and the report of a recovery, which ends every session, into one batch of the log.
func TestOpeningOfSessionSurvivesConcurrentRecovery(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, connection := t.Context(), cluster.Dial("writer", nil)
		pool := rpc.NewPool(cluster.Net.NewHost("reporter", rpc.Peer{Role: rpc.RoleMeta, Name: cluster.Meta[0].Name}))
		defer pool.Close()
		reportRecovery := func(number uint32) {
			_, err := wire.ReportShardRecovery.Call(ctx, pool, cluster.Meta[0].GetAddress(), &wire.ShardRecovery{Shard: 1, RecoveryNumber: number})
			assert.NoError(t, err)
		}
		connection.DiscardSession(connection.GetLastSessionID())
		cluster.Meta[0].SetSyncDelay(100 * time.Millisecond)
		go reportRecovery(1)
		time.AfterFunc(20*time.Millisecond, func() { reportRecovery(2) })
		time.Sleep(10 * time.Millisecond)
		id, err := connection.GetSessionID(ctx)
		require.NoError(t, err)
		require.Greater(t, id, format.GetRecoveryBase(2))
		cluster.Meta[0].SetSyncDelay(0)
	})
}

// A client must learn that an operation did not apply before it can repeat it under a new session.
func TestAbortAnswersForSessionThatEndedBeforeShardLearnedOfIt(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, meta := t.Context(), cluster.Dial("writer", nil).Meta()
		time.Sleep(5 * time.Second)
		// At most one of the sessions is live when the shard copies them.
		var ids []uint64
		for range 2 {
			opened, err := metaclient.Call(ctx, meta, format.ClusterGroup, wire.OpenSession, &wire.SessionRequest{})
			require.NoError(t, err)
			_, err = metaclient.Call(ctx, meta, format.ClusterGroup, wire.CloseSession, &wire.SessionRequest{Id: opened.Id})
			require.NoError(t, err)
			ids = append(ids, opened.Id)
		}
		time.Sleep(time.Second)
		for _, id := range ids {
			reply, err := metaclient.Call(ctx, meta, 1, wire.Abort, &wire.AbortRequest{Shard: 1, Operation: &wire.OperationID{Session: id, Sequence: 1}})
			require.NoError(t, err)
			require.False(t, reply.Applied)
		}
	})
}
