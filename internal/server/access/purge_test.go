package access_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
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

func TestOperatorErasesOnlyItsOwnSnapshots(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator := t.Context(), cluster.Dial("administrator", nil)
		_, writerConfig := cluster.AddMember(administrator, simcluster.VolumeName, "writer", wire.Role_WRITER)
		dialCertified := func(name string, identity *keyring.Identity) *client.Client {
			return cluster.Dial("unused-"+name, func(config *client.Config) {
				config.Identity, config.Network = identity, cluster.Net.NewHost(name, rpc.Peer{Role: rpc.RoleClient, Name: name})
			})
		}
		operator, certifiedWriter := dialCertified("operator", nil), dialCertified("certified", writerConfig.Identity)
		record, err := operator.FetchVolume(ctx, simcluster.VolumeName)
		require.NoError(t, err)
		createSnapshot := func(creator *client.Client, name string) *wire.SnapshotReference {
			info, err := session.CallCluster(ctx, creator.Client, wire.CreateSnapshot, &wire.CreateSnapshotRequest{Volume: record.Id, Name: name, Token: 1})
			require.NoError(t, err)
			return &wire.SnapshotReference{Volume: record.Id, Name: name, Id: info.Id}
		}
		setSchedule := func(caller *client.Client, keepCount uint32) error {
			return caller.SetSnapshotSchedule(ctx, &wire.SnapshotSchedule{Volume: record.Id, IntervalSeconds: 60, KeepCount: keepCount})
		}

		foreign, own := createSnapshot(administrator, "monday"), createSnapshot(operator, "backup")
		require.NoError(t, setSchedule(operator, 4))
		require.NoError(t, setSchedule(operator, 5))
		time.Sleep(2 * time.Minute)
		for _, caller := range []*client.Client{operator, certifiedWriter} {
			require.ErrorIs(t, caller.DeleteSnapshot(ctx, foreign), errcode.PermissionDenied)
			require.ErrorIs(t, setSchedule(caller, 4), errcode.PermissionDenied)
			require.ErrorIs(t, setSchedule(caller, 0), errcode.PermissionDenied)
		}
		require.NoError(t, setSchedule(administrator, 0))
		require.ErrorIs(t, setSchedule(operator, 1), errcode.PermissionDenied, "the removed schedule has left at least 2 snapshots")
		_, err = operator.GetSnapshot(ctx, record.Id, foreign.Name)
		require.NoError(t, err)

		for caller, reference := range map[*client.Client]*wire.SnapshotReference{operator: own, administrator: foreign} {
			require.NoError(t, caller.DeleteSnapshot(ctx, reference))
			_, err = operator.GetSnapshot(ctx, record.Id, reference.Name)
			require.ErrorIs(t, err, errcode.NotFound)
		}
	})
}

// The client omits its proof at feature level 2, and its request arrives at a level that requires one.
func TestSnapshotDeletionSpansUpgrade(t *testing.T) {
	maxLevel := uint32(format.FeatureLevel2)
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.Cluster.MaxFeatureLevel = new(maxLevel) }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator := t.Context(), cluster.Dial("administrator", nil)
		operator := cluster.Dial("unused", func(config *client.Config) {
			config.Identity, config.Network = nil, cluster.Net.NewHost("operator", rpc.Peer{Role: rpc.RoleClient, Name: "operator"})
		})
		record, err := administrator.FetchVolume(ctx, simcluster.VolumeName)
		require.NoError(t, err)
		info, err := session.CallCluster(ctx, operator.Client, wire.CreateSnapshot, &wire.CreateSnapshotRequest{Volume: record.Id, Name: "monday", Token: 1})
		require.NoError(t, err)

		const oneWayDelay = 100 * time.Millisecond
		cluster.Net.SetHostFaults("administrator", simnet.Faults{MinDelay: oneWayDelay, MaxDelay: oneWayDelay})
		var group errgroup.Group
		group.Go(func() error {
			return administrator.DeleteSnapshot(ctx, &wire.SnapshotReference{Volume: record.Id, Name: info.Name, Id: info.Id})
		})
		time.Sleep(5 * oneWayDelay / 2) // The client has read the level.
		cluster.Net.Isolate("administrator")
		maxLevel = format.CurrentFeatureLevel
		for _, node := range cluster.Meta {
			node.Stop()
			node.Start()
		}
		time.Sleep(10 * time.Second)
		require.NoError(t, operator.RequireMetaFeatureLevel(ctx, maxLevel, "the test"))
		cluster.Net.Heal()
		require.NoError(t, group.Wait())
		_, err = operator.GetSnapshot(ctx, record.Id, info.Name)
		require.ErrorIs(t, err, errcode.NotFound)
	})
}

// A replica of the previous release would purge a volume without snapshots at once.
func TestDeletionIsRefusedAtFeatureLevel2(t *testing.T) {
	simcluster.Run(t, simcluster.Options{FeatureLevel: format.FeatureLevel2}, func(t *testing.T, cluster *simcluster.Cluster) {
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
