package access_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/session"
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
	info, err := openVolume(t, administrator).CreateSnapshot(t.Context(), name)
	require.NoError(t, err)
	volume, err := administrator.FetchVolume(t.Context(), volumeName)
	require.NoError(t, err)
	reference := &wire.SnapshotReference{Volume: volume.Id, Name: name, Id: info.Id}
	info, err = session.CallCluster(t.Context(), administrator.Client, wire.PlaceHold, &wire.PlaceHoldRequest{Snapshot: reference, Reason: "case"})
	require.NoError(t, err)
	return func(approver *client.Client) bool {
		result, err := approver.ApproveRelease(t.Context(), reference, info.Hold.Id)
		require.NoError(t, err)
		return result.Hold == nil
	}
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
