package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// suspension outlasts a session and the grace period of an unlinked file.
const suspension = time.Minute

func TestLocksAreRecoveredUnlessAnotherClientLocked(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		a, b, other, ctx := cluster.OpenVolume("a"), cluster.OpenVolume("b"), cluster.OpenVolume("other"), t.Context()
		defer a.EnableSessionRecovery()()
		defer b.EnableSessionRecovery()()
		private, common := createFile(t, a, nil), createFile(t, a, nil)
		shared, exclusive := newByteLock(client.SharedLock, 0), newByteLock(client.ExclusiveLock, 0)
		require.True(t, tryLock(t, a, private, exclusive) && tryLock(t, a, common, shared) && tryLock(t, b, common, shared))
		suspendClients := func() {
			cluster.Net.Isolate("a")
			cluster.Net.Isolate("b")
			time.Sleep(suspension)
		}

		for _, resume := range []func() error{
			func() error { return a.WriteAt(ctx, private, []byte("data"), 0) },
			func() error { return a.CheckLocks(ctx, private) },
			func() error { return waitForLock(ctx, a, private, newByteLock(client.SharedLock, 1)) },
			func() error { time.Sleep(suspension); return nil },
		} {
			suspendClients()
			cluster.Net.Heal()
			require.NoError(t, resume())
			require.False(t, tryLock(t, other, private, shared))
			require.NoError(t, a.CheckLocks(ctx, common))
			require.NoError(t, b.CheckLocks(ctx, common))
		}

		suspendClients()
		require.True(t, tryLock(t, other, private, exclusive) && tryLock(t, other, private, newByteLock(client.Unlocked, 0)))
		cluster.Net.Heal()
		require.ErrorIs(t, a.WriteAt(ctx, private, []byte("lost"), 0), errcode.LockLost)
		require.ErrorIs(t, a.CheckLocks(ctx, private), errcode.LockLost)
		require.NoError(t, a.CheckLocks(ctx, common))
	})
}

func TestUnlinkedOpenFileOutlastsItsSession(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		a, other, ctx := cluster.OpenVolume("a"), cluster.OpenVolume("other"), t.Context()
		defer a.EnableSessionRecovery()()
		file := createInode(t, a, format.RootID, "file", client.NewInode{Mode: 0o644, Data: []byte("data")}).ID
		handle := a.Open(file)
		time.Sleep(suspension)
		cluster.Net.Isolate("a")
		require.NoError(t, other.Unlink(ctx, format.RootID, "file"))
		time.Sleep(suspension)
		cluster.Net.Heal()
		time.Sleep(suspension)
		require.Equal(t, "data", string(readFile(t, a, file)))

		handle.Close()
		time.Sleep(suspension)
		_, err := a.Stat(ctx, file)
		require.ErrorIs(t, err, errcode.FileDeleted)
	})
}

func TestDisabledRecoveryRetainsNoFile(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		a, other := cluster.OpenVolume("a"), cluster.OpenVolume("other")
		disableRecovery := a.EnableSessionRecovery()
		file := createInode(t, a, format.RootID, "file", client.NewInode{Mode: 0o644}).ID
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
