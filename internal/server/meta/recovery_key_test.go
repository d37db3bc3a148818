package meta_test

import (
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// loseVotersAfter calls change while only meta2 and meta3 get the cluster group's appends, and then loses both.
func (s *recoveryScenario) loseVotersAfter(dropsAppends *atomic.Bool, change func()) {
	s.connect()
	s.writeFile("old")
	time.Sleep(time.Minute) // The groups reach their servers.
	s.cluster.Meta[0].Crash()
	dropsAppends.Store(true)
	time.Sleep(10 * time.Second)
	change()
	time.Sleep(time.Second)
	s.cluster.Meta[1].Crash()
	s.cluster.Meta[2].Crash()
	dropsAppends.Store(false)
	s.forceRejoin(s.cluster.Meta[1:3])
}

func TestSurvivorsOfAShardHaveTheKeysOfItsData(t *testing.T) {
	runWithLaggingFollowers(t, 0, func(rpc.Message) {}, func(s *recoveryScenario, dropsAppends *atomic.Bool) {
		s.loseVotersAfter(dropsAppends, func() {
			require.NoError(s, s.admin.RotateKey(s.Context(), simcluster.VolumeName))
			s.connect()
			s.writeFile("new")
		})
		s.requireFiles(s.volume, s.files)
	})
}

func TestShardAcceptsNoDataWhoseKeyItsServersCannotCopy(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	var failsCopies atomic.Bool
	failCopy := func(request rpc.Message) {
		if copyRequest, isCopy := request.(*wire.CopyLogRequest); isCopy && failsCopies.Load() {
			copyRequest.AfterIndex = math.MaxUint64
		}
	}
	runWithLaggingFollowers(t, 0, failCopy, func(s *recoveryScenario, dropsAppends *atomic.Bool) {
		s.loseVotersAfter(dropsAppends, func() {
			failsCopies.Store(true)
			require.Error(s, s.admin.RotateKey(s.Context(), simcluster.VolumeName))
			s.connect()
			_, err := s.volume.Create(s.Context(), format.RootID, "new", namespace.NewInode{Data: []byte("data")})
			require.Error(s, err)
			s.cluster.Meta[2].Crash()
			failsCopies.Store(false)
		})
		s.requireFiles(s.volume, s.files)
	})
}

// openStoredGrant opens the keyring as a device would that can read the servers' disks.
func (s *recoveryScenario) openStoredGrant(device client.Config) error {
	key := device.Identity.VerifyingKey()
	volume, err := metaclient.Call(s.Context(), s.admin.Meta(), format.ClusterGroup, wire.GetVolume, &wire.GetVolumeRequest{Name: simcluster.VolumeName, DeviceKey: key[:], SupportsRenewals: true})
	require.NoError(s, err)
	_, err = keyring.Open(simcluster.VolumeName, volume, device.Identity, device.Trust)
	return err
}

func TestDeviceWhoseRevocationWasLostGetsNoKeyOfNewData(t *testing.T) {
	var isClientOlder atomic.Bool
	options := simcluster.Options{Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if start, isStart := request.(*wire.StartEpochRequest); isStart && isClientOlder.Load() {
			start.IsPrivate = false
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		s := newRecoveryScenario(t, cluster, 0)
		s.connect()
		_, first := cluster.AddMember(s.admin, simcluster.VolumeName, "first", wire.Role_ADMIN)
		_, second := cluster.AddMember(s.admin, simcluster.VolumeName, "second", wire.Role_WRITER)
		kept, _ := cluster.AddMember(s.admin, simcluster.VolumeName, "kept", wire.Role_WRITER)
		s.writeFile("old")
		time.Sleep(5 * time.Second)
		cluster.Meta[0].Crash()
		revoke := func(name string) { require.NoError(t, s.admin.Revoke(t.Context(), simcluster.VolumeName, name, "")) }
		revoke("first")
		revoke("second")
		cluster.Meta[1].Crash()
		cluster.Meta[2].Crash()
		s.forceRejoin(cluster.Meta[1:])
		s.requireFiles(s.volume, s.files)
		require.NoError(t, s.openStoredGrant(first), "the revocation is lost, and a read starts no epoch")

		isClientOlder.Store(true)
		require.ErrorContains(t, s.admin.RotateKey(t.Context(), simcluster.VolumeName), "upgrade this client")
		isClientOlder.Store(false)
		s.writeFile("old")
		require.ErrorIs(t, s.openStoredGrant(first), errcode.PermissionDenied)
		revoke("first")
		s.writeFile("new")
		require.ErrorIs(t, s.openStoredGrant(second), errcode.PermissionDenied)
		revoke("second")

		require.NoError(t, backup.ConfirmMembers(t.Context(), s.admin, simcluster.VolumeName, func([]*wire.Approval) error { return nil }))
		require.ErrorIs(t, s.openStoredGrant(second), errcode.PermissionDenied)
		var err error
		s.volume, err = kept.OpenVolume(t.Context(), simcluster.VolumeName)
		require.NoError(t, err)
		s.writeFile("confirmed")
		s.requireFiles(s.volume, s.files)
	})
}

func TestPersonWhoseRemovalFromGroupWasLostGetsNoKeyOfNewData(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, s := t.Context(), newRecoveryScenario(t, cluster, 0)
		s.connect()
		leaver, _ := cluster.AddPersonDevice(s.admin, "leaver", "leaver")
		kept, _ := cluster.AddPersonDevice(s.admin, "kept", "kept")
		require.NoError(t, s.admin.CreateGroup(ctx, "team"))
		require.NoError(t, s.admin.AddToGroup(ctx, "team", []string{"leaver", "kept"}, false))
		require.NoError(t, s.admin.GrantGroup(ctx, simcluster.VolumeName, "team", wire.Role_WRITER))
		leaverGroup, err := leaver.OpenKeyring(ctx, "group:team")
		require.NoError(t, err)
		requireNoKey := func() {
			volume, err := s.admin.FetchVolume(ctx, simcluster.VolumeName)
			require.NoError(t, err)
			record, err := chain.DecodeRecord(volume.Keyring[volume.KeyEpoch-1])
			require.NoError(t, err)
			page, err := metaclient.Call(ctx, s.admin.Meta(), format.ClusterGroup, wire.ListMembers, &wire.ListMembersRequest{Volume: volume.Id, KeyEpoch: volume.KeyEpoch, IncludeGrants: true})
			require.NoError(t, err)
			for _, member := range page.Members {
				require.False(t, keyring.IsGrantOf(record, member.Grant, leaver.Config().Identity, leaverGroup))
			}
			require.ErrorIs(t, s.openStoredGrant(*leaver.Config()), errcode.PermissionDenied)
		}
		time.Sleep(5 * time.Second)
		cluster.Meta[0].Crash()
		require.NoError(t, s.admin.RemoveFromGroup(ctx, "team", []string{"leaver"}))
		cluster.Meta[1].Crash()
		cluster.Meta[2].Crash()
		s.forceRejoin(cluster.Meta[1:])
		s.writeFile("private")
		requireNoKey()

		confirm := func(name string) error {
			return backup.ConfirmMembers(ctx, s.admin, name, func([]*wire.Approval) error { return nil })
		}
		require.ErrorContains(t, confirm(simcluster.VolumeName), `"group:team" is not confirmed`)
		require.NoError(t, s.admin.RemoveFromGroup(ctx, "team", []string{"leaver"}))
		require.NoError(t, confirm("group:team"))
		require.NoError(t, confirm(simcluster.VolumeName))
		s.volume, err = kept.OpenVolume(ctx, simcluster.VolumeName)
		require.NoError(t, err)
		s.writeFile("confirmed")
		s.requireFiles(s.volume, s.files)
		requireNoKey()
	})
}
