package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// setQuota returns once the shards enforce limitBlocks.
func setQuota(t *testing.T, cluster *simcluster.Cluster, limitBlocks uint64) {
	administrator := cluster.Dial("quota", nil)
	stored, err := administrator.FetchVolume(t.Context(), simcluster.VolumeName)
	require.NoError(t, err)
	_, err = session.CallCluster(t.Context(), administrator.Client, wire.SetQuota, &wire.Quota{Volume: stored.Id, LimitBlocks: limitBlocks})
	require.NoError(t, err)
	time.Sleep(5 * time.Second)
}

func TestTimedOutTrashChangeHasUnknownOutcome(t *testing.T) {
	for _, change := range []func(*testing.T, *vfs.Volume) error{
		func(t *testing.T, volume *vfs.Volume) error { return volume.EmptyTrash(t.Context()) },
		func(t *testing.T, volume *vfs.Volume) error {
			return volume.SetTrashPolicy(t.Context(), vfs.TrashPolicy{MaxEntryCount: 1, MaxBytes: 1 << 20})
		},
	} {
		simcluster.Run(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *simcluster.Cluster) {
			volume := openDistantVolume(t, cluster)
			require.NoError(t, volume.Remove(t.Context(), "/first"))
			_, err := volume.GetTrashStatus(t.Context())
			require.NoError(t, err)
			time.AfterFunc(25*time.Millisecond, func() { cluster.Net.Pause(cluster.Meta[0].Name) }) // The change is in flight.
			err = change(t, volume)
			cluster.Net.Resume(cluster.Meta[0].Name)
			require.ErrorIs(t, err, errcode.OutcomeUnknown)
		})
	}
}

func TestTrashRestoreDoesNotChargeUsedNames(t *testing.T) {
	runWithSimulatedVolume(t, func(t *testing.T, cluster *simcluster.Cluster, volume *vfs.Volume) {
		ctx := t.Context()
		require.NoError(t, volume.WriteFile(ctx, "/mailbox", make([]byte, 100*format.BlockSize), 0o644))
		require.NoError(t, volume.WriteFile(ctx, "/note", nil, 0o644))
		require.NoError(t, volume.Remove(ctx, "/mailbox"))
		require.NoError(t, volume.Remove(ctx, "/note"))
		require.NoError(t, volume.WriteFile(ctx, "/mailbox", nil, 0o644))
		time.Sleep(time.Minute) // The removed files leave the quota.
		setQuota(t, cluster, 50)
		result, err := volume.RestoreTrashBelow(ctx, "/", time.Time{})
		require.NoError(t, err)
		require.Equal(t, []int{1, 1}, []int{result.RestoredCount, result.SkippedCount})
	})
}
