package lock_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestSnapshotRefusesLockBesideLiveLock(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, live := t.Context(), cluster.OpenVolume("holder")
		file := clienttest.CreateFile(t, live, nil)
		_, err := live.CreateSnapshot(ctx, "monday")
		require.NoError(t, err)
		snapshot, err := live.OpenSnapshot(ctx, "monday")
		require.NoError(t, err)
		require.True(t, clienttest.TryLock(t, live, file, clienttest.NewByteLock(lock.Exclusive, 0)))

		_, err = snapshot.SetLock(ctx, file, clienttest.NewByteLock(lock.Exclusive, 1))
		require.ErrorIs(t, err, errcode.PermissionDenied)
		require.True(t, clienttest.TryLock(t, cluster.OpenVolume("other"), file, clienttest.NewByteLock(lock.Exclusive, 1)))
	})
}
