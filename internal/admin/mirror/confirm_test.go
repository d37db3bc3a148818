package mirror_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/client/member"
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

func TestVolumeAdministratorRevokesBeforeConfirmation(t *testing.T) {
	runPair(t, 1, func(t *testing.T, p *pair) {
		ctx, administrator := t.Context(), p.dial(p.east)
		_, alice := p.east.AddMember(administrator, simcluster.VolumeName, "alice", wire.Role_ADMIN)
		p.east.AddMember(administrator, simcluster.VolumeName, "bob", wire.Role_WRITER)
		p.promoteWithoutConfirmation()
		device, err := p.redial(p.west, alice)
		require.NoError(t, err)
		err = device.Revoke(ctx, simcluster.VolumeName, "bob", "")
		knownbug.ExpectFailure(t, "mirror1", func(t require.TestingT) { require.NoError(t, err) })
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
