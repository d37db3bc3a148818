package content_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// revokeDuringRequest revokes the administrator alice while sendRequest waits on a server.
func (s revocationScenario) revokeDuringRequest(sendRequest func() error) {
	result := make(chan error, 1)
	go func() { result <- sendRequest() }()
	time.Sleep(50 * time.Millisecond)
	require.Empty(s, result, "the request must wait on the server")
	s.cluster.Net.Isolate("alice-laptop")
	require.NoError(s, s.revokeAdministrator())
}

func TestLockBehindReservationDoesNotFollowRevocation(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		s := revocationScenario{t, cluster, cluster.Dial("administrator", nil)}
		alice, _ := s.openAsWriter("alice", false)
		holder, waiter := cluster.OpenVolume("holder"), cluster.OpenVolume("waiter")
		file, exclusive := clienttest.CreateFile(t, alice, nil), lock.Lock{Mode: lock.Exclusive}
		conflict, err := holder.SetLock(t.Context(), file, exclusive)
		require.NoError(t, err)
		for range 4 { // The wait after the fourth refusal reserves the file.
			conflict, err = waiter.SetLock(t.Context(), file, exclusive)
			require.NoError(t, err)
			require.NotNil(t, conflict)
		}
		_, err = holder.SetLock(t.Context(), file, lock.Lock{Mode: lock.Unlocked})
		require.NoError(t, err)
		require.NoError(t, conflict.Wait(t.Context()))
		isLocked := func(manager *lock.Manager) bool {
			conflict, err := manager.TestLock(t.Context(), file, exclusive)
			require.NoError(t, err)
			return conflict != nil
		}
		require.False(t, isLocked(alice.Manager)) // It also updates her copy of the lock table.

		s.revokeDuringRequest(func() error {
			_, err := alice.SetLock(t.Context(), file, exclusive)
			return err
		})
		require.False(t, isLocked(holder.Manager))
		time.Sleep(2 * time.Second)
		isGranted := isLocked(holder.Manager)
		knownbug.ExpectFailure(t, "fence1", func(t require.TestingT) { require.False(t, isGranted) })
		cluster.Net.Heal()
		time.Sleep(20 * time.Second)
		require.False(t, isLocked(holder.Manager), "the lock must end with the revoked client's session")
	})
}

func TestProposedWriteDoesNotFollowRevocation(t *testing.T) {
	var areShardsStalled atomic.Bool
	options := simcluster.Options{Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if batch, isBatch := request.(*wire.RaftBatch); isBatch && areShardsStalled.Load() {
			batch.Messages = slices.DeleteFunc(batch.Messages, func(m *wire.RaftMessage) bool {
				return m.Group != format.ClusterGroup && len(m.Entries) > 0
			})
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		s := revocationScenario{t, cluster, cluster.Dial("administrator", nil)}
		alice, _ := s.openAsWriter("alice", false)
		reader, file := cluster.OpenVolume("reader"), clienttest.CreateFile(t, alice, []byte("old"))
		getSize := func() int64 {
			info, err := reader.StatContent(t.Context(), file)
			require.NoError(t, err)
			return info.Size
		}
		areShardsStalled.Store(true)
		s.revokeDuringRequest(func() error { return alice.WriteAt(t.Context(), file, []byte("longer"), 0) })
		expected := getSize()
		areShardsStalled.Store(false)
		time.Sleep(5 * time.Second)
		actual := getSize()
		knownbug.ExpectFailure(t, "fence1", func(t require.TestingT) { require.Equal(t, expected, actual) })
	})
}
