package meta_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// runInPrivateEpoch calls test with a recovered volume that has "file" under a key that member does not have.
func runInPrivateEpoch(t *testing.T, test func(s *recoveryScenario, member *client.Client)) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		s := newRecoveryScenario(t, cluster, 0)
		s.connect()
		member, _ := cluster.AddMember(s.admin, simcluster.VolumeName, "member", wire.Role_WRITER)
		time.Sleep(5 * time.Second)
		for _, node := range cluster.Meta {
			node.Crash()
		}
		s.forceRejoin(cluster.Meta[1:])
		s.writeFile("file")
		test(s, member)
	})
}

func (s *recoveryScenario) fetchVolumeID() uint64 {
	stored, err := s.admin.FetchVolume(s.Context(), simcluster.VolumeName)
	require.NoError(s, err)
	return stored.Id
}

func TestConfirmedMemberExtractsBackupOfPrivateEpoch(t *testing.T) {
	runInPrivateEpoch(t, func(s *recoveryScenario, member *client.Client) {
		var stream bytes.Buffer
		_, err := backup.Write(s.Context(), s.admin, backup.Source{VolumeName: simcluster.VolumeName}, &stream)
		require.NoError(s, err)
		_, err = backup.OpenArchive(s.Context(), member, bytes.NewReader(stream.Bytes()))
		require.ErrorIs(s, err, errcode.PermissionDenied)

		require.NoError(s, backup.ConfirmMembers(s.Context(), s.admin, simcluster.VolumeName, func([]*wire.Approval) error { return nil }))
		volume, err := member.OpenVolume(s.Context(), simcluster.VolumeName)
		require.NoError(s, err)
		archive, err := backup.OpenArchive(s.Context(), member, bytes.NewReader(stream.Bytes()))
		require.NoError(s, err)
		defer archive.Close()
		require.NoError(s, archive.Extract(s.Context(), "file", volume, "extracted", true))
		s.files["extracted"] = s.files["file"]
		s.requireFiles(volume, s.files)
	})
}

func TestOlderClientConfirmsPrivateEpoch(t *testing.T) {
	runInPrivateEpoch(t, func(s *recoveryScenario, member *client.Client) {
		// Release 3236469 sends only this request, and then reports success.
		request := &wire.RestoreRequest{Id: &wire.RestoreID{Volume: s.fetchVolumeID()}, Confirm: true}
		_, err := metaclient.Call(s.Context(), s.admin.Meta(), format.ClusterGroup, wire.RestoreVolume, request)
		require.ErrorContains(s, err, "upgrade this client")
		_, err = member.OpenVolume(s.Context(), simcluster.VolumeName)
		require.ErrorContains(s, err, "admits no member")

		require.NoError(s, backup.ConfirmMembers(s.Context(), s.admin, simcluster.VolumeName, func([]*wire.Approval) error { return nil }))
		volume, err := member.OpenVolume(s.Context(), simcluster.VolumeName)
		require.NoError(s, err)
		s.requireFiles(volume, s.files)
		_, err = metaclient.Call(s.Context(), s.admin.Meta(), format.ClusterGroup, wire.RestoreVolume, request)
		require.NoError(s, err)
	})
}

func TestRekeyBeforeConfirmation(t *testing.T) {
	runInPrivateEpoch(t, func(s *recoveryScenario, _ *client.Client) {
		rekey := func() error {
			require.NoError(s, s.admin.RotateKey(s.Context(), simcluster.VolumeName))
			_, err := s.openVolume(simcluster.VolumeName).Rekey(s.Context(), &namespace.RekeyProgress{})
			return err
		}
		require.NoError(s, rekey(), "the file audit has no name")
		s.removeFile("file")
		require.ErrorContains(s, rekey(), "backup confirm", "the device's revocation may be lost, so it must not change the audit")
		require.NoError(s, backup.ConfirmMembers(s.Context(), s.admin, simcluster.VolumeName, func([]*wire.Approval) error { return nil }))
		require.NoError(s, rekey())
	})
}
