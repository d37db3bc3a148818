package lock_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestMirroredLocksExcludeOnlyTheirImage(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		first, second, table := cluster.OpenVolume("first"), cluster.OpenVolume("second"), lock.DeriveID(format.RootID, "test")
		require.True(t, clienttest.TryLock(t, first, table, clienttest.NewByteLock(lock.Mirrored, 2)))
		for offset, isExpected := range map[int64]bool{2: true, lock.Mirror(2): false, lock.Mirror(3): true} {
			require.Equal(t, isExpected, clienttest.TryLock(t, second, table, clienttest.NewByteLock(lock.Mirrored, offset)))
		}
	})
}

func TestNamedIDDependsOnVolumeKey(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		expected := cluster.OpenVolume("first").DeriveNamedID(format.RootID, "test", "name")
		require.Equal(t, expected, cluster.OpenVolume("second").DeriveNamedID(format.RootID, "test", "name"))
		administrator := cluster.Dial("third", nil)
		require.NoError(t, administrator.CreateVolume(t.Context(), "other"))
		other, err := administrator.OpenVolume(t.Context(), "other")
		require.NoError(t, err)
		require.NotEqual(t, expected, other.DeriveNamedID(format.RootID, "test", "name"))
	})
}
