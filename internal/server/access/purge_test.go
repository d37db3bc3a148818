package access_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestOnlyVolumeAdministratorMakesDeletionFinal(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator := t.Context(), cluster.Dial("administrator", nil)
		file := clienttest.CreateFile(t, cluster.OpenVolume("creator"), []byte("brief"))
		writer, writerConfig := cluster.AddMember(administrator, simcluster.VolumeName, "writer", wire.Role_WRITER)
		operator := cluster.Dial("operator", func(config *client.Config) { config.Identity = nil })
		certifiedWriter := cluster.Dial("certified", func(config *client.Config) { config.Identity = writerConfig.Identity })

		record, err := operator.FetchVolume(ctx, simcluster.VolumeName)
		require.NoError(t, err)
		for _, caller := range []*client.Client{operator, certifiedWriter} {
			proof := caller.SignDeviceProof(record.Id)
			_, err = session.CallCluster(ctx, caller.Client, wire.PurgeTrash, &wire.PurgeTrashRequest{Volume: record.Id, DeviceProof: proof})
			require.ErrorIs(t, err, errcode.PermissionDenied)
			_, err = session.CallCluster(ctx, caller.Client, wire.SetTrashPolicy, &wire.SetTrashPolicyRequest{Volume: record.Id, DeviceProof: proof})
			require.ErrorIs(t, err, errcode.PermissionDenied)
		}

		require.NoError(t, operator.DeleteVolume(ctx, simcluster.VolumeName))
		for _, caller := range []*client.Client{operator, writer, certifiedWriter} {
			require.ErrorIs(t, caller.PurgeVolume(ctx, simcluster.VolumeName), errcode.PermissionDenied)
		}
		time.Sleep(time.Minute)
		require.NoError(t, operator.UndeleteVolume(ctx, simcluster.VolumeName))
		require.Equal(t, "brief", string(clienttest.ReadFile(t, cluster.OpenVolume("reader"), file)))

		require.NoError(t, operator.DeleteVolume(ctx, simcluster.VolumeName))
		require.NoError(t, administrator.PurgeVolume(ctx, simcluster.VolumeName))
		require.ErrorIs(t, operator.UndeleteVolume(ctx, simcluster.VolumeName), errcode.NotFound)
	})
}

// A replica of the previous release would purge a volume without snapshots at once.
func TestDeletionIsRefusedAtFeatureLevel2(t *testing.T) {
	simcluster.Run(t, simcluster.Options{IsAtFeatureLevel2: true}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator := t.Context(), cluster.Dial("administrator", nil)
		file := clienttest.CreateFile(t, cluster.OpenVolume("creator"), []byte("brief"))
		record, err := administrator.FetchVolume(ctx, simcluster.VolumeName)
		require.NoError(t, err)

		err = administrator.DeleteVolume(ctx, simcluster.VolumeName)
		require.ErrorIs(t, err, errcode.UnsupportedVersion)
		require.ErrorContains(t, err, "deleting a volume needs", "the client refuses, because the leader may run the previous release")
		_, err = session.CallCluster(ctx, administrator.Client, wire.DeleteVolume, &wire.DeleteVolumeRequest{Volume: record.Id})
		require.ErrorIs(t, err, errcode.UnsupportedVersion)
		require.Equal(t, "brief", string(clienttest.ReadFile(t, cluster.OpenVolume("reader"), file)))
	})
}
