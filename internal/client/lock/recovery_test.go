package lock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// suspension outlasts a session and the grace period of an unlinked file.
const suspension = time.Minute

func TestLocksAreRecoveredUnlessAnotherClientLocked(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		a, b, other, ctx := cluster.OpenVolume("a"), cluster.OpenVolume("b"), cluster.OpenVolume("other"), t.Context()
		defer a.EnableSessionRecovery()()
		defer b.EnableSessionRecovery()()
		private, common := clienttest.CreateFile(t, a, nil), clienttest.CreateFile(t, a, nil)
		shared, exclusive := clienttest.NewByteLock(lock.Shared, 0), clienttest.NewByteLock(lock.Exclusive, 0)
		require.True(t, clienttest.TryLock(t, a, private, exclusive) && clienttest.TryLock(t, a, common, shared) && clienttest.TryLock(t, b, common, shared))
		suspendClients := func() {
			cluster.Net.Isolate("a")
			cluster.Net.Isolate("b")
			time.Sleep(suspension)
		}

		for _, resume := range []func() error{
			func() error { return a.WriteAt(ctx, private, []byte("data"), 0) },
			func() error { return a.CheckLocks(ctx, private) },
			func() error { return clienttest.WaitForLock(ctx, a, private, clienttest.NewByteLock(lock.Shared, 1)) },
			func() error { time.Sleep(suspension); return nil },
		} {
			suspendClients()
			cluster.Net.Heal()
			require.NoError(t, resume())
			require.False(t, clienttest.TryLock(t, other, private, shared))
			require.NoError(t, a.CheckLocks(ctx, common))
			require.NoError(t, b.CheckLocks(ctx, common))
		}

		suspendClients()
		require.True(t, clienttest.TryLock(t, other, private, exclusive) && clienttest.TryLock(t, other, private, clienttest.NewByteLock(lock.Unlocked, 0)))
		cluster.Net.Heal()
		require.ErrorIs(t, a.WriteAt(ctx, private, []byte("lost"), 0), errcode.LockLost)
		require.ErrorIs(t, a.CheckLocks(ctx, private), errcode.LockLost)
		require.NoError(t, a.CheckLocks(ctx, common))
	})
}

func TestUnlinkedOpenFileOutlastsItsSession(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		a, other, ctx := cluster.OpenVolume("a"), cluster.OpenVolume("other"), t.Context()
		clienttest.DisableTrash(t, other)
		defer a.EnableSessionRecovery()()
		file := clienttest.CreateInode(t, a, format.RootID, "file", namespace.NewInode{Mode: 0o644, Data: []byte("data")}).ID
		handle := a.Open(file)
		time.Sleep(suspension)
		cluster.Net.Isolate("a")
		require.NoError(t, other.Unlink(ctx, format.RootID, "file"))
		time.Sleep(suspension)
		cluster.Net.Heal()
		time.Sleep(suspension)
		require.Equal(t, "data", string(clienttest.ReadFile(t, a, file)))

		handle.Close()
		time.Sleep(suspension)
		_, err := a.Stat(ctx, file)
		require.ErrorIs(t, err, errcode.FileDeleted)
	})
}

func TestDisabledRecoveryRetainsNoFile(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		a, other := cluster.OpenVolume("a"), cluster.OpenVolume("other")
		clienttest.DisableTrash(t, other)
		disableRecovery := a.EnableSessionRecovery()
		file := clienttest.CreateInode(t, a, format.RootID, "file", namespace.NewInode{Mode: 0o644}).ID
		a.Open(file)
		time.Sleep(suspension)
		disableRecovery()
		cluster.Net.Isolate("a")
		require.NoError(t, other.Unlink(t.Context(), format.RootID, "file"))
		time.Sleep(suspension)
		_, err := other.Stat(t.Context(), file)
		require.ErrorIs(t, err, errcode.FileDeleted)
	})
}
