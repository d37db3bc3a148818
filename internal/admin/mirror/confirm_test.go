package mirror_test

import (
	"context"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/member"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// promoteWithoutConfirmation promotes p.west after it has all changes of p.east.
func (p *pair) promoteWithoutConfirmation() {
	p.startMirror(p.east, p.west, mirror.Options{})
	p.waitUntilMirrored(p.west)
	p.east.CrashAll()
	_, err := mirror.Promote(p.t.Context(), p.dialOperator(p.west))
	require.NoError(p.t, err)
}

func TestConfirmationOmitsDisabledDevices(t *testing.T) {
	runPair(t, 1, func(t *testing.T, p *pair) {
		administrator := p.dial(p.east)
		p.east.AddMember(administrator, simcluster.VolumeName, "alice", wire.Role_WRITER)
		p.east.AddMember(administrator, simcluster.VolumeName, "bob", wire.Role_WRITER)
		_, err := administrator.Disable(t.Context(), "bob", member.DisableOptions{})
		require.NoError(t, err)
		p.promoteWithoutConfirmation()
		var names []string
		require.NoError(t, backup.ConfirmMembers(t.Context(), p.dial(p.west), simcluster.VolumeName, func(approvals []*wire.Approval) error {
			for _, approval := range approvals {
				names = append(names, approval.MemberName)
			}
			return nil
		}))
		require.ElementsMatch(t, []string{"admin", "recovery", "alice"}, names)
	})
}

// confirmAs runs the confirmation with a device's configuration, and returns the volumes and groups that stay closed.
func (p *pair) confirmAs(device client.Config) (closedNames []string) {
	device.Trust.Promotion.SiteEpoch = 1
	c, err := p.redial(p.west, device)
	require.NoError(p.t, err)
	var mutex sync.Mutex
	require.NoError(p.t, mirror.VisitVolumes(p.t.Context(), c, func(ctx context.Context, name string) error {
		isWritable, err := mirror.ConfirmVolume(ctx, c, name)
		mutex.Lock()
		defer mutex.Unlock()
		if !isWritable {
			closedNames = append(closedNames, name)
		}
		return err
	}))
	return closedNames
}

func TestVolumeAdministratorRevokesBeforeMembersAreAdmitted(t *testing.T) {
	directory := t.TempDir()
	runPair(t, 1, func(t *testing.T, p *pair) {
		const name = simcluster.VolumeName
		ctx, administrator := t.Context(), p.dial(p.east)
		_, alice := p.east.AddMember(administrator, name, "alice", wire.Role_ADMIN)
		_, bob := p.east.AddMember(administrator, name, "bob", wire.Role_WRITER)
		_, carol := p.east.AddPersonDevice(administrator, "carol", p.newHost())
		require.NoError(t, administrator.GrantPerson(ctx, name, "carol", wire.Role_READER))
		_, dave := p.east.AddPersonDevice(administrator, "dave", p.newHost())
		require.NoError(t, administrator.CreateGroup(ctx, "staff"))
		require.NoError(t, administrator.AddToGroup(ctx, "staff", []string{"carol", "dave"}, false))
		require.NoError(t, administrator.GrantGroup(ctx, name, "staff", wire.Role_WRITER))
		stored, err := administrator.FetchVolume(ctx, name)
		require.NoError(t, err)
		alice.Trust.HeadDirectory, carol.Trust.HeadDirectory = filepath.Join(directory, "alice"), filepath.Join(directory, "carol")
		revokeAndDeny := func(c *simcluster.Cluster) {
			device, err := p.redial(c, alice)
			require.NoError(t, err)
			require.NoError(t, device.Revoke(ctx, name, "bob", ""))
			_, err = device.Deny(ctx, name, "dave")
			require.NoError(t, err)
		}
		m := p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		p.killMirror(m)
		revokeAndDeny(p.east)
		require.NoError(t, p.openAs(p.east, carol))
		p.east.CrashAll()
		operator := p.dialOperator(p.west)
		_, err = mirror.Promote(ctx, operator)
		require.NoError(t, err)
		checkRefused := func(reason string, devices ...client.Config) {
			for _, device := range devices {
				c, err := p.redial(p.west, device)
				if err == nil {
					_, err = session.CallCluster(ctx, c.Client, wire.ListSnapshots, &wire.ListSnapshotsRequest{Volume: stored.Id})
				}
				require.ErrorIs(t, err, errcode.PermissionDenied)
				require.ErrorContains(t, p.openAs(p.west, device), reason)
			}
		}
		checkRefused("an administrator of the cluster runs 'blindfs mirror confirm --yes'", alice, bob, carol)

		require.ElementsMatch(t, []string{name, "group:staff"}, p.confirmAs(*operator.Config()))
		checkRefused("admits only its administrators", bob, carol, dave)
		require.ErrorContains(t, p.openAs(p.west, alice), "run 'blindfs mirror confirm' first")
		accepting := alice
		accepting.Trust.Promotion.SiteEpoch = 1
		require.NoError(t, p.openAs(p.west, accepting))
		revokeAndDeny(p.west)
		checkRefused("admits only its administrators", carol)

		require.Empty(t, p.confirmAs(alice))
		checkRefused("member of", bob, dave)
		device, err := p.redial(p.west, carol)
		require.NoError(t, err)
		volume := p.openVolume(device, name)
		require.Empty(t, readTree(t, volume))

		// The group gives no role until its own review.
		require.ErrorIs(t, volume.WriteFile(ctx, "/later", nil, 0o644), errcode.PermissionDenied)
		device, err = p.redial(p.west, alice)
		require.NoError(t, err)
		require.NoError(t, device.Allow(ctx, name, "dave"))
		checkRefused("this device's group admits only", dave)
		require.Empty(t, p.confirmAs(*administrator.Config()))
		require.NoError(t, p.openAs(p.west, dave))
		require.NoError(t, volume.WriteFile(ctx, "/later", nil, 0o644))
	})
}

func TestVolumeAdministratorUndeletesAfterPromotion(t *testing.T) {
	runPair(t, 1, func(t *testing.T, p *pair) {
		ctx, administrator := t.Context(), p.dial(p.east)
		require.NoError(t, p.openDefault(p.east).WriteFile(ctx, "/file", []byte("text"), 0o644))
		_, alice := p.east.AddMember(administrator, simcluster.VolumeName, "alice", wire.Role_ADMIN)
		expected := readTree(t, p.openDefault(p.east))
		m := p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		require.NoError(t, administrator.DeleteVolume(ctx, simcluster.VolumeName))
		operator := p.dialOperator(p.west)
		p.waitUntil("the deletion is mirrored", func() bool {
			volumes, err := mirror.ListVolumes(ctx, operator)
			return err == nil && volumes[0].IsDeleted
		})
		p.killMirror(m)
		p.east.CrashAll()
		p.promote(p.west)
		device, err := p.redial(p.west, alice)
		require.NoError(t, err)
		require.NoError(t, device.UndeleteVolume(ctx, simcluster.VolumeName))
		require.NoError(t, mirror.VisitVolumes(ctx, device, func(ctx context.Context, name string) error {
			_, err := mirror.ConfirmVolume(ctx, device, name)
			return err
		}))
		volume := p.openVolume(device, simcluster.VolumeName)
		require.Equal(t, expected, readTree(t, volume))
		require.NoError(t, volume.WriteFile(ctx, "/later", nil, 0o644))
	})
}

func TestVolumeAdministratorWhoseRevocationWasLostCannotConfirm(t *testing.T) {
	runPair(t, 1, func(t *testing.T, p *pair) {
		const name = simcluster.VolumeName
		ctx, administrator := t.Context(), p.dial(p.east)
		_, alice := p.east.AddMember(administrator, name, "alice", wire.Role_ADMIN)
		m := p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		p.killMirror(m)
		require.NoError(t, administrator.Revoke(ctx, name, "alice", ""))
		require.ErrorIs(t, p.openAs(p.east, alice), errcode.PermissionDenied)
		p.east.CrashAll()
		operator := p.dialOperator(p.west)
		_, err := mirror.Promote(ctx, operator)
		require.NoError(t, err)
		require.Equal(t, []string{name}, p.confirmAs(*operator.Config()))

		alice.Trust.Promotion.SiteEpoch = 1
		device, err := p.redial(p.west, alice)
		require.NoError(t, err)
		isWritable, err := mirror.ConfirmVolume(ctx, device, name)
		knownbug.ExpectFailure(t, "mirror1", func(t require.TestingT) { require.False(t, isWritable, "ConfirmVolume returned %v", err) })
	})
}
