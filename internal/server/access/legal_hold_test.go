package access_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// dialWithCertificate connects as the administrator of the cluster called name.
func dialWithCertificate(cluster *simcluster.Cluster, name string, identity *keyring.Identity) *client.Client {
	return cluster.Dial(name+"-unused", func(config *client.Config) {
		config.Network, config.Identity = cluster.Net.NewHost(name, rpc.Peer{Role: rpc.RoleClient, Name: name}), identity
	})
}

// placeHold returns a function that approves the release of a new hold, and reports whether that has released it.
func placeHold(t *testing.T, administrator *client.Client, name string) (approve func(*client.Client) bool) {
	reference, holdID := createHeldSnapshot(t, administrator, name)
	return func(approver *client.Client) bool {
		result, err := approver.ApproveRelease(t.Context(), reference, holdID)
		require.NoError(t, err)
		return result.Hold == nil
	}
}

func createHeldSnapshot(t *testing.T, administrator *client.Client, name string) (_ *wire.SnapshotReference, holdID uint64) {
	info, err := openVolume(t, administrator).CreateSnapshot(t.Context(), name)
	require.NoError(t, err)
	volume, err := administrator.FetchVolume(t.Context(), volumeName)
	require.NoError(t, err)
	reference := &wire.SnapshotReference{Volume: volume.Id, Name: name, Id: info.Id}
	info, err = session.CallCluster(t.Context(), administrator.Client, wire.PlaceHold, &wire.PlaceHoldRequest{Snapshot: reference, Reason: "case"})
	require.NoError(t, err)
	return reference, info.Hold.Id
}

func TestCertificateAndDevicesOfOnePersonCountOnce(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		administrator := cluster.Dial("first", nil)
		laptop, _ := cluster.AddMember(administrator, volumeName, "carol.smith", wire.Role_ADMIN)
		identity, err := keyring.GenerateIdentity()
		require.NoError(t, err)
		require.NoError(t, administrator.AddDevices(t.Context(), volumeName, keyring.NewDevice("carol.smith", wire.Role_ADMIN, identity)))

		desktop := dialWithCertificate(cluster, "desktop", identity)
		approve := placeHold(t, administrator, "by identity")
		require.False(t, approve(desktop))
		require.False(t, approve(laptop))
		require.True(t, approve(administrator))

		addToNewVolume(t, administrator, "other", "carol", identity)
		withoutIdentity := dialWithCertificate(cluster, "carol", nil)
		approve = placeHold(t, administrator, "by name")
		require.False(t, approve(laptop))
		require.False(t, approve(withoutIdentity))
		require.True(t, approve(administrator))
	})
}

func TestApprovalEndsWithItsAuthorsRevocation(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		administrator, operator := cluster.Dial("first", nil), dialWithCertificate(cluster, "operator", nil)
		cluster.AddPersonDevice(administrator, "operator", "operator-laptop")
		leaver, _ := cluster.AddMember(administrator, volumeName, "leaver", wire.Role_ADMIN)
		owner, _ := cluster.AddMember(administrator, volumeName, "owner", wire.Role_ADMIN)
		approve := placeHold(t, administrator, "discovery")
		require.False(t, approve(leaver))
		require.NoError(t, administrator.Revoke(t.Context(), volumeName, "leaver", ""))
		require.False(t, approve(operator))
		_, err := session.CallCluster(t.Context(), administrator.Client, wire.RevokeAdministrator, &wire.RevokeAdministratorRequest{Name: "operator"})
		require.NoError(t, err)
		require.False(t, approve(owner))
		require.True(t, approve(administrator))
	})
}

func TestLapsedApprovalNeverCountsAgain(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator, operator := t.Context(), cluster.Dial("first", nil), dialWithCertificate(cluster, "operator", nil)
		cluster.AddPersonDevice(administrator, "operator", "operator-laptop")
		ann, config := cluster.AddMember(administrator, volumeName, "ann", wire.Role_ADMIN)
		bob, _ := cluster.AddMember(administrator, volumeName, "bob", wire.Role_ADMIN)
		approveDemoted, approveRevoked := placeHold(t, administrator, "demoted"), placeHold(t, administrator, "revoked")
		approveByOperator, approveKept := placeHold(t, administrator, "operator"), placeHold(t, administrator, "kept")
		requireApprovers := func(expected ...string) {
			infos, err := openVolume(t, administrator).ListSnapshots(ctx)
			require.NoError(t, err)
			var actual []string
			for _, info := range infos {
				actual = append(actual, info.Hold.ReleaseApprovedBy)
			}
			require.Equal(t, expected, actual)
		}
		require.False(t, approveKept(bob))
		require.False(t, approveByOperator(operator))

		require.False(t, approveDemoted(ann))
		require.NoError(t, bob.SetRole(ctx, volumeName, "ann", "", wire.Role_READER))
		require.NoError(t, bob.SetRole(ctx, volumeName, "ann", "", wire.Role_ADMIN))
		require.False(t, approveDemoted(bob))

		require.False(t, approveRevoked(ann))
		require.NoError(t, bob.Revoke(ctx, volumeName, "ann", ""))
		require.NoError(t, bob.AddDevices(ctx, volumeName, keyring.NewDevice("ann", wire.Role_ADMIN, config.Identity)))
		requireApprovers("bob", "", "operator", "bob")
		require.False(t, approveRevoked(bob))

		_, err := session.CallCluster(ctx, administrator.Client, wire.RevokeAdministrator, &wire.RevokeAdministratorRequest{Name: "operator"})
		require.NoError(t, err)
		requireApprovers("bob", "bob", "", "bob")
		require.True(t, approveKept(ann))
	})
}

func TestCertificateOfNoPersonApprovesNoRelease(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx := f.Context()
		require.NoError(f, f.administrator.GrantPerson(ctx, volumeName, "alice", wire.Role_ADMIN))
		reference, holdID := createHeldSnapshot(f.T, f.administrator, "discovery")
		info, err := f.alice.ApproveRelease(ctx, reference, holdID)
		require.NoError(f, err)
		require.NotNil(f, info.Hold)

		alias := dialWithCertificate(f.cluster, "alice-ops", nil)
		_, err = alias.ApproveRelease(ctx, reference, holdID)
		require.ErrorIs(f, err, errcode.PermissionDenied)
		key := f.administrator.Config().Identity.VerifyingKey()
		request := &wire.ReleaseHoldRequest{Snapshot: reference, HoldId: holdID, DeviceKey: key[:], CreatorApproval: f.administrator.Config().Trust.CreatorApproval}
		_, err = session.CallCluster(ctx, alias.Client, wire.ReleaseHold, request)
		require.ErrorIs(f, err, errcode.PermissionDenied, "the device is not proven")

		info, err = dialWithCertificate(f.cluster, "bob", nil).ApproveRelease(ctx, reference, holdID)
		require.NoError(f, err)
		require.Nil(f, info.Hold)
	})
}

func TestClusterAdministratorApprovesReleaseInOtherVolume(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx := f.Context()
		f.createMatter(wire.Role_READER)
		volume := f.openMatter(f.alice)
		info, err := volume.CreateSnapshot(ctx, "discovery")
		require.NoError(f, err)
		reference := &wire.SnapshotReference{Volume: uint64(volume.GetID()), Name: info.Name, Id: info.Id}
		info, err = session.CallCluster(ctx, f.alice.Client, wire.PlaceHold, &wire.PlaceHoldRequest{Snapshot: reference, Reason: "case"})
		require.NoError(f, err)
		administrator, key := dialWithCertificate(f.cluster, keyring.AdministratorName, f.administrator.Config().Identity), f.administrator.Config().Identity.VerifyingKey()
		_, err = session.CallCluster(ctx, administrator.Client, wire.ReleaseHold, &wire.ReleaseHoldRequest{Snapshot: reference, HoldId: info.Hold.Id, DeviceKey: key[:]})
		require.ErrorIs(f, err, errcode.PermissionDenied, "a client of feature level 3 sends no proof")
		require.ErrorContains(f, err, "upgrade this client")
		for _, approver := range []*client.Client{f.alice, administrator} {
			info, err = approver.ApproveRelease(ctx, reference, info.Hold.Id)
			require.NoError(f, err)
		}
		require.Nil(f, info.Hold)
	})
}

func TestLaterDeviceApprovesReleaseForItsPerson(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx := f.Context()
		for _, name := range []string{"alice", "bob"} {
			require.NoError(f, f.administrator.GrantPerson(ctx, volumeName, name, wire.Role_ADMIN))
		}
		reference, holdID := createHeldSnapshot(f.T, f.administrator, "discovery")
		desktop, _ := f.cluster.AddPersonDevice(f.alice, "alice", "desktop")
		for _, approver := range []*client.Client{desktop, f.alice} {
			info, err := approver.ApproveRelease(ctx, reference, holdID)
			require.NoError(f, err)
			require.Equal(f, "alice", info.GetHold().GetReleaseApprovedBy())
		}

		disableMember(f.T, f.operator, "bob")
		again, _ := f.cluster.AddPersonDevice(f.administrator, "bob", "again")
		require.NoError(f, f.administrator.GrantPerson(ctx, volumeName, "bob", wire.Role_ADMIN))
		_, err := again.ApproveRelease(ctx, reference, holdID)
		require.ErrorIs(f, err, errcode.PermissionDenied)
		info, err := f.administrator.ApproveRelease(ctx, reference, holdID)
		require.NoError(f, err)
		require.Nil(f, info.Hold)
	})
}
