package cluster_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

func TestShardFollowsSessionsByDifferences(t *testing.T) {
	database, err := kv.Open(vfs.NewMem(), "state", kv.Options{MemoryBytes: 4 << 20})
	require.NoError(t, err)
	defer database.Close()
	var index uint64
	update := func(group uint32, write func(kv.Writer)) {
		index++
		require.NoError(t, database.Store(group).Update(index, 1, write))
	}
	applyCommand := func(command *wire.ClusterCommand, count int) {
		update(0, func(tx kv.Writer) {
			cluster.StateMachine{}.Apply(tx, consensus.Entry{}, slices.Repeat([][]byte{wire.MustMarshal(command)}, count), make([]any, count))
		})
	}
	var live *wire.LiveSessions
	copySessions := func() (message *wire.LiveSessions) {
		var version, highestID uint64
		update(1, func(tx kv.Writer) { version, highestID = session.GetVersion(tx), session.GetHighestID(tx) })
		update(0, func(tx kv.Writer) {
			message, live = cluster.DescribeLiveSessions(tx, version, highestID), cluster.GetLiveSessions(tx)
		})
		update(1, func(tx kv.Writer) {
			require.NoError(t, session.SetLiveSessions(tx, message))
			for id := uint64(1); id <= live.HighestId; id++ {
				if _, isLive := slices.BinarySearch(live.Ids, id); isLive == session.IsExpired(tx, id) {
					t.Errorf("session %d: live is %v in the cluster group, but not in the shard", id, isLive)
				}
			}
		})
		return message
	}
	open := &wire.ClusterCommand{OpenSession: new("owner")}
	applyCommand(open, 500)
	copySessions()
	applyCommand(&wire.ClusterCommand{EndSessions: []uint64{7}}, 1)
	applyCommand(&wire.ClusterCommand{StartSessionLog: true}, 1)
	require.Zero(t, copySessions().BaseVersion, "the log lacks an end")

	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		applyCommand(open, 3)
		applyCommand(&wire.ClusterCommand{EndSessions: []uint64{live.HighestId + 2, 1 + random.Uint64N(live.HighestId), 1 + random.Uint64N(live.HighestId)}}, 1)
		require.Less(t, copySessions().SizeVT(), 40)
	}

	applyCommand(&wire.ClusterCommand{EndSessions: live.Ids[:1]}, 1)
	applyCommand(open, 1<<14)
	require.Zero(t, copySessions().BaseVersion, "the end has left the log")
}
