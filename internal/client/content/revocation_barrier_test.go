package content_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// startWaitingRequest isolates alice while sendRequest waits on a server.
func (s revocationScenario) startWaitingRequest(sendRequest func() error) {
	result := make(chan error, 1)
	go func() { result <- sendRequest() }()
	time.Sleep(50 * time.Millisecond)
	require.Empty(s, result, "the request must wait on the server")
	s.cluster.Net.Isolate("alice-laptop")
}

// reserveLocks makes the leader delay the lock requests for file, in favor of a waiter that sends none.
func reserveLocks(t *testing.T, cluster *simcluster.Cluster, file format.FileID) {
	holder, waiter, exclusive := cluster.OpenVolume("holder"), cluster.OpenVolume("waiter"), lock.Lock{Mode: lock.Exclusive}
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
}

func TestLockBehindReservationIsGrantedAfterUnrelatedRevocation(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		s := revocationScenario{t, cluster, cluster.Dial("administrator", nil)}
		bob, _ := s.openAsWriter("bob", true)
		file, exclusive := clienttest.CreateFile(t, bob, nil), lock.Lock{Mode: lock.Exclusive}
		reserveLocks(t, cluster, file)
		revocationResult := make(chan error, 1)
		time.AfterFunc(50*time.Millisecond, func() { revocationResult <- s.revokeAdministrator() })
		conflict, err := bob.SetLock(t.Context(), file, exclusive)
		require.NoError(t, err)
		require.Nil(t, conflict)
		require.Len(t, revocationResult, 1, "the request must wait for longer than the revocation takes")
		require.NoError(t, <-revocationResult)
	})
}

func TestLockBehindReservationDoesNotFollowRevocation(t *testing.T) {
	t.Run("administrator", func(t *testing.T) { requireNoLockAfterRevocation(t, revocationScenario.revokeAdministrator, false) })
	t.Run("member", func(t *testing.T) { requireNoLockAfterRevocation(t, revocationScenario.revokeMember, true) })
}

func requireNoLockAfterRevocation(t *testing.T, revokeAccess func(revocationScenario) error, hasMemberCertificate bool) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		s := revocationScenario{t, cluster, cluster.Dial("administrator", nil)}
		alice, _ := s.openAsWriter("alice", hasMemberCertificate)
		observer := cluster.OpenVolume("observer")
		file, exclusive := clienttest.CreateFile(t, alice, nil), lock.Lock{Mode: lock.Exclusive}
		reserveLocks(t, cluster, file)
		isLocked := func(manager *lock.Manager) bool {
			conflict, err := manager.TestLock(t.Context(), file, exclusive)
			require.NoError(t, err)
			return conflict != nil
		}
		require.False(t, isLocked(alice.Manager)) // It also updates her copy of the lock table.

		s.startWaitingRequest(func() error {
			_, err := alice.SetLock(t.Context(), file, exclusive)
			return err
		})
		require.NoError(t, revokeAccess(s))
		require.False(t, isLocked(observer.Manager))
		time.Sleep(2 * time.Second)
		require.False(t, isLocked(observer.Manager))
	})
}

// runWithProposedWrite calls run while alice's write is in the log of a shard that replicates nothing until resumeShards.
func runWithProposedWrite(t *testing.T, run func(s revocationScenario, resumeShards func(), getSize func() int64)) {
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
		s.startWaitingRequest(func() error { return alice.WriteAt(t.Context(), file, []byte("longer"), 0) })
		run(s, func() { areShardsStalled.Store(false) }, getSize)
	})
}

func TestProposedWriteDoesNotFollowRevocation(t *testing.T) {
	runWithProposedWrite(t, func(s revocationScenario, resumeShards func(), getSize func() int64) {
		time.AfterFunc(2*time.Second, resumeShards)
		require.NoError(s, s.revokeAdministrator())
		expected := getSize()
		resumeShards()
		time.Sleep(5 * time.Second)
		require.Equal(s, expected, getSize())
	})
}

func TestAdministratorRevocationNamesStalledShards(t *testing.T) {
	runWithProposedWrite(t, func(s revocationScenario, resumeShards func(), _ func() int64) {
		listUnconfirmedShards := func() []uint32 {
			response, err := session.CallCluster(s.Context(), s.administrator.Client, wire.RevokeAdministrator, &wire.RevokeAdministratorRequest{Name: "alice"})
			require.NoError(s, err)
			return response.UnconfirmedShards
		}
		s.cluster.Storage[0].Stop() // The call must outlast the waits for both the server and the shards.
		require.Equal(s, []uint32{1, 2}, listUnconfirmedShards())
		resumeShards()
		require.Empty(s, listUnconfirmedShards())
	})
}
