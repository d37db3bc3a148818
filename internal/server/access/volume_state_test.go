package access_test

// These tests repeat the table of policy_test.go for deleted, purged and restored volumes, and for a revoked administrator.

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// noCaller is above every level.
const noCaller = clusterAdministrator + 1

// tableMembers are the callers of the table that are members of its volume, by level.
var tableMembers = map[level]struct {
	name string
	role wire.Role
}{revoked: {"revoked", wire.Role_ADMIN}, reader: {"reader", wire.Role_READER}, writer: {"writer", wire.Role_WRITER}, volumeAdministrator: {"owner", wire.Role_ADMIN}}

// addTableMembers returns the identities of tableMembers in volume.
func addTableMembers(cluster *simcluster.Cluster, administrator *client.Client, volume string) map[level]rpc.Peer {
	peers := map[level]rpc.Peer{}
	for index, member := range tableMembers {
		_, config := cluster.AddMember(administrator, volume, member.name, member.role)
		key := config.Identity.VerifyingKey()
		peers[index] = rpc.NewMemberPeer(key[:])
	}
	return peers
}

// connectCallers returns a caller for each level, and revokes the first.
func connectCallers(t *testing.T, cluster *simcluster.Cluster, administrator *client.Client, volume string, peers map[level]rpc.Peer) []*caller {
	require.NoError(t, administrator.CreateVolume(t.Context(), "other"))
	_, config := cluster.AddMember(administrator, "other", "outsider", wire.Role_ADMIN)
	callers := []*caller{outsider: newCaller(t, cluster, config), clusterAdministrator: newCaller(t, cluster, cluster.NewClientConfig("operator"))}
	for index, peer := range peers {
		config.Network = cluster.Net.NewHost("caller-"+tableMembers[index].name, peer)
		callers[index] = newCaller(t, cluster, config)
	}
	require.NoError(t, administrator.Revoke(t.Context(), volume, tableMembers[revoked].name, ""))
	time.Sleep(time.Second) // The revoked client notices that its connections are closed.
	return callers
}

// listVolumeProbes is listProbes for the volume called name.
func listVolumeProbes(t *testing.T, administrator *client.Client, name string) []probe {
	volume, err := administrator.FetchVolume(t.Context(), name)
	require.NoError(t, err)
	probes := listProbes(volume.Id)
	index := slices.IndexFunc(probes, func(p probe) bool { return p.methodName == wire.GetVolume.Name() })
	probes[index] = newProbe(wire.GetVolume, reader, &wire.GetVolumeRequest{Name: name})
	return probes
}

func (p probe) needsRole() bool { return reader <= p.lowest && p.lowest <= volumeAdministrator }

func (p probe) assertLowestLevel(t *testing.T, callers []*caller, expected level) {
	for index, c := range callers {
		err := p.send(c, c.session)
		assert.Equal(t, level(index) < expected, errors.Is(err, errcode.PermissionDenied), "%s at level %d: %v", p.methodName, index, err)
		assert.NotErrorIs(t, err, errcode.Unavailable, p.methodName)
	}
}

func TestEveryMethodEnforcesRoleInDeletedVolume(t *testing.T) {
	exceptions := map[string]level{
		wire.GetVolume.Name(): reader,
		// A running fsck or backup may finish.
		wire.Get.Name(): clusterAdministrator, wire.ListInodes.Name(): clusterAdministrator,
		wire.DeleteVolume.Name(): volumeAdministrator, wire.EndDeletion.Name(): volumeAdministrator,
		wire.AddGrants.Name(): reader, // An undeletion restores all roles.
		// These are the steps of a revocation.
		wire.ListInvitations.Name(): volumeAdministrator, wire.CancelInvitations.Name(): volumeAdministrator, wire.AddMembers.Name(): volumeAdministrator,
		wire.ListMembers.Name(): volumeAdministrator, wire.StageGrants.Name(): volumeAdministrator, wire.StartEpoch.Name(): volumeAdministrator,
	}
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		administrator := cluster.Dial("first", nil)
		callers := connectCallers(t, cluster, administrator, volumeName, addTableMembers(cluster, administrator, volumeName))
		probes := listVolumeProbes(t, administrator, volumeName)
		for _, p := range probes[:len(probes)-2] {
			p.assertLowestLevel(t, callers, p.lowest) // This fills the servers' caches.
		}
		_, err := openVolume(t, administrator).CreateSnapshot(t.Context(), "kept")
		require.NoError(t, err)
		require.NoError(t, administrator.DeleteVolume(t.Context(), volumeName))
		for _, p := range probes {
			expected, isException := exceptions[p.methodName]
			if !p.needsRole() || p.isRelease {
				expected = p.lowest
			} else if !isException {
				expected = noCaller
			}
			p.assertLowestLevel(t, callers, expected)
		}
		assertRevokedAdministratorIsRefused(t, cluster, administrator, probes)
	})
}

func TestEveryMethodEnforcesRoleInPurgedVolume(t *testing.T) {
	exceptions := map[string]level{
		wire.GetVolume.Name(): clusterAdministrator, wire.Get.Name(): clusterAdministrator, wire.ListInodes.Name(): clusterAdministrator,
		wire.ListInvitations.Name(): clusterAdministrator, wire.CancelInvitations.Name(): clusterAdministrator, wire.AddMembers.Name(): clusterAdministrator,
		wire.ListMembers.Name(): clusterAdministrator, wire.StageGrants.Name(): clusterAdministrator, wire.StartEpoch.Name(): clusterAdministrator,
		wire.AddGrants.Name(): clusterAdministrator,
		// They change nothing, and must answer a resent request although no role remains.
		wire.DeleteVolume.Name(): revoked, wire.EndDeletion.Name(): revoked,
	}
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		administrator := cluster.Dial("first", nil)
		callers := connectCallers(t, cluster, administrator, volumeName, addTableMembers(cluster, administrator, volumeName))
		probes := listVolumeProbes(t, administrator, volumeName)
		for _, p := range probes[:len(probes)-2] {
			p.assertLowestLevel(t, callers, p.lowest) // This fills the servers' caches.
		}
		require.NoError(t, administrator.DeleteVolume(t.Context(), volumeName))
		require.NoError(t, administrator.PurgeVolume(t.Context(), volumeName))
		for _, p := range probes {
			if expected, isException := exceptions[p.methodName]; isException && p.needsRole() {
				p.assertLowestLevel(t, callers, expected)
			} else if p.isRelease { // It can only delete a record of the caller's session.
				p.assertLowestLevel(t, callers, clusterAdministrator)
			} else if p.needsRole() {
				p.assertLowestLevel(t, callers, noCaller)
			}
		}
		assertRevokedAdministratorIsRefused(t, cluster, administrator, probes)
	})
}

func TestEveryMethodEnforcesRoleInRestoredVolume(t *testing.T) {
	const name = "restored"
	for _, isConfirmed := range []bool{false, true} {
		simcluster.Run(t, simcluster.Options{}, func(t *testing.T, target *simcluster.Cluster) {
			source := simcluster.Start(t, simcluster.Options{MetaCount: 1})
			creator, keys := source.Dial("creator", nil), source.NewClientConfig("keys")
			require.NoError(t, creator.CreateVolume(t.Context(), name))
			peers := addTableMembers(source, creator, name)
			var stream bytes.Buffer
			_, err := backup.Write(t.Context(), creator, backup.Source{VolumeName: name}, &stream)
			require.NoError(t, err)
			administrator := target.Dial("first", func(config *client.Config) { config.Identity, config.Trust = keys.Identity, keys.Trust })
			_, err = backup.Restore(t.Context(), administrator, &stream)
			require.NoError(t, err)
			callers := connectCallers(t, target, administrator, name, peers)
			callers[clusterAdministrator].identity = keys.Identity
			if isConfirmed {
				require.NoError(t, backup.ConfirmMembers(t.Context(), administrator, name, func([]*wire.Approval) error { return nil }))
			}
			probes := listVolumeProbes(t, administrator, name)
			assertRevokedAdministratorIsRefused(t, target, administrator, probes)
			for _, p := range probes {
				if p.needsRole() && !isConfirmed {
					p.lowest = clusterAdministrator
				}
				if needsDevice := slices.Contains([]string{wire.PurgeTrash.Name(), wire.SetTrashPolicy.Name(), wire.ReadFileAudit.Name(), wire.ListAuditedNames.Name(), wire.ResealAuditedNames.Name()}, p.methodName); needsDevice && !isConfirmed {
					p.lowest++ // Every device is suspended.
				}
				p.assertLowestLevel(t, callers, p.lowest)
			}
		})
	}
}

func TestEveryMethodRefusesRevokedAdministrator(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		administrator := cluster.Dial("first", nil)
		assertRevokedAdministratorIsRefused(t, cluster, administrator, listVolumeProbes(t, administrator, volumeName))
	})
}

func assertRevokedAdministratorIsRefused(t *testing.T, cluster *simcluster.Cluster, administrator *client.Client, probes []probe) {
	const name = "revoked-operator"
	config := cluster.NewClientConfig("unused")
	config.Network = cluster.Net.NewHost(name, rpc.Peer{Role: rpc.RoleClient, Name: name})
	operator := newCaller(t, cluster, config)
	_, err := metaclient.Call(t.Context(), administrator.Meta(), format.ClusterGroup, wire.RevokeAdministrator, &wire.RevokeAdministratorRequest{Name: name})
	require.NoError(t, err)
	time.Sleep(time.Second) // The revoked client notices that its connections are closed.
	for _, p := range probes {
		assert.ErrorIs(t, p.send(operator, operator.session), errcode.PermissionDenied, p.methodName)
	}
}
