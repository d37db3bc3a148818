package lock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestFreezeLeavesLocksRecoverable(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		holder, other, ctx := cluster.OpenVolume("holder"), cluster.OpenVolume("other"), t.Context()
		defer holder.EnableSessionRecovery()()
		file, exclusive := clienttest.CreateFile(t, holder, nil), clienttest.NewByteLock(lock.Exclusive, 0)
		require.True(t, clienttest.TryLock(t, holder, file, exclusive))
		writeAfterFreeze := func(whileFrozen func()) error {
			cluster.Net.Isolate("holder")
			time.Sleep(suspension)
			unfreeze, err := other.Freeze(ctx, file)
			require.NoError(t, err)
			whileFrozen()
			unfreeze()
			cluster.Net.Heal()
			return holder.WriteAt(ctx, file, []byte("data"), 0)
		}
		require.NoError(t, writeAfterFreeze(func() {}))
		require.ErrorIs(t, writeAfterFreeze(func() {
			require.True(t, clienttest.TryLock(t, other, file, exclusive) && clienttest.TryLock(t, other, file, clienttest.NewByteLock(lock.Unlocked, 0)))
		}), errcode.LockLost)
	})
}
