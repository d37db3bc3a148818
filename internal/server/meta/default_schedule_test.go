package meta_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestNewVolumesGetDefaultSchedule(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator := t.Context(), cluster.Dial("administrator", nil)
		setDefault := func(keepCount uint32) error {
			_, err := session.CallCluster(ctx, administrator.Client, wire.SetDefaultSchedule, &wire.SnapshotSchedule{IntervalSeconds: 60, KeepCount: keepCount})
			return err
		}
		require.ErrorIs(t, setDefault(1<<20), errcode.TooLarge)
		require.NoError(t, setDefault(5))
		require.NoError(t, administrator.CreateVolume(ctx, "scheduled"))
		require.NoError(t, setDefault(0))
		require.NoError(t, administrator.CreateVolume(ctx, "later"))
		time.Sleep(70 * time.Second)
		for name, isScheduled := range map[string]bool{simcluster.VolumeName: false, "scheduled": true, "later": false} {
			volume, err := administrator.OpenVolume(ctx, name)
			require.NoError(t, err)
			snapshots, err := volume.ListSnapshots(ctx)
			require.NoError(t, err)
			require.Equal(t, isScheduled, len(snapshots) > 0, name)
		}
	})
}
