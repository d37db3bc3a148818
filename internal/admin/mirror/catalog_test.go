package mirror_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func (p *pair) openAs(c *simcluster.Cluster, device client.Config) error {
	dialed, err := p.redial(c, device)
	if err == nil {
		_, err = dialed.OpenVolume(p.t.Context(), simcluster.VolumeName)
	}
	return err
}

func (p *pair) placeHold(c *client.Client, name string) {
	volume, err := c.FetchVolume(p.t.Context(), simcluster.VolumeName)
	require.NoError(p.t, err)
	info, err := c.GetSnapshot(p.t.Context(), volume.Id, name)
	require.NoError(p.t, err)
	_, err = session.CallCluster(p.t.Context(), c.Client, wire.PlaceHold, &wire.PlaceHoldRequest{Snapshot: &wire.SnapshotReference{Volume: volume.Id, Name: name, Id: info.Id}, Reason: "case"})
	require.NoError(p.t, err)
}

func TestPromotionKeepsPeopleWallsAndHolds(t *testing.T) {
	runPair(t, 5, func(t *testing.T, p *pair) {
		const group, name = "group:staff", simcluster.VolumeName
		ctx, administrator := t.Context(), p.dial(p.east)
		devices := map[string]client.Config{}
		for _, person := range []string{"alice", "bob", "carol"} {
			_, devices[person] = p.east.AddPersonDevice(administrator, person, person+"-laptop")
		}
		require.NoError(t, administrator.CreateGroup(ctx, group))
		p.startMirror(p.east, p.west, mirror.Options{}) // It scans the first part, and replays the rest.
		p.waitUntilMirrored(p.west)
		require.NoError(t, administrator.AddToGroup(ctx, group, []string{"alice", "bob", "carol"}, false))
		require.NoError(t, administrator.GrantGroup(ctx, name, group, wire.Role_WRITER))
		_, err := administrator.Deny(ctx, name, "bob")
		require.NoError(t, err)
		key := devices["carol"].Identity.VerifyingKey()
		_, err = session.CallCluster(ctx, administrator.Client, wire.DisableDevices, &wire.DisableDevicesRequest{MemberName: "carol", IsWholePerson: true, Devices: []*wire.FindMemberDevicesResponse_Device{{Key: key[:]}}})
		require.NoError(t, err)
		_, err = session.CallCluster(ctx, administrator.Client, wire.RevokeAdministrator, &wire.RevokeAdministratorRequest{Name: "leaver"})
		require.NoError(t, err)
		require.NoError(t, p.openDefault(p.east).CreateSnapshot(ctx, "held"))
		p.placeHold(administrator, "held")
		p.waitUntilMirrored(p.west)
		p.east.CrashAll()
		p.promote(p.west)

		alice, err := p.redial(p.west, devices["alice"])
		require.NoError(t, err)
		require.NoError(t, p.openVolume(alice, name).WriteFile(ctx, "/file", []byte("data"), 0o644))
		p.west.AddPersonDevice(alice, "alice", "alice-desktop")
		require.ErrorIs(t, p.openAs(p.west, devices["bob"]), errcode.PermissionDenied)
		require.ErrorIs(t, p.openAs(p.west, devices["carol"]), errcode.PermissionDenied)
		require.ErrorContains(t, p.openDefault(p.west).DeleteSnapshot(ctx, "held"), "legal hold")
		leaver := p.west.NewClientConfig("unused")
		leaver.Network = p.west.Net.NewHost("leaver", rpc.Peer{Role: rpc.RoleClient, Name: "leaver"})
		_, err = p.redial(p.west, leaver)
		require.ErrorContains(t, err, "is revoked")
	})
}

func TestDeletedVolumeStaysRestorable(t *testing.T) {
	runPair(t, 6, func(t *testing.T, p *pair) {
		ctx, administrator := t.Context(), p.dial(p.east)
		m := p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		require.NoError(t, m.stop())
		require.NoError(t, p.openDefault(p.east).WriteFile(ctx, "/last", []byte("data"), 0o644))
		require.NoError(t, administrator.DeleteVolume(ctx, simcluster.VolumeName))
		p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		p.promote(p.west)

		promoted := p.dial(p.west)
		listed, err := session.CallCluster(ctx, promoted.Client, wire.ListVolumes, &wire.ListVolumesRequest{Deleted: true})
		require.NoError(t, err)
		require.Len(t, listed.Volumes, 1)
		_, err = session.CallCluster(ctx, promoted.Client, wire.EndDeletion, &wire.EndDeletionRequest{Volume: listed.Volumes[0].Id, PurgeTime: listed.Volumes[0].PurgeTime})
		require.NoError(t, err)
		p.confirm(p.west, "")
		require.Contains(t, readTree(t, p.openDefault(p.west)), "/last")
	})
}

func TestPromotionRemovesVolumesWithoutWholeCopy(t *testing.T) {
	runPair(t, 7, func(t *testing.T, p *pair) {
		require.NoError(t, p.dial(p.east).CreateVolume(t.Context(), "omitted"))
		p.startMirror(p.east, p.west, mirror.Options{Volumes: []string{simcluster.VolumeName}})
		p.waitUntilMirrored(p.west, simcluster.VolumeName)
		p.promote(p.west)
		_, err := p.dial(p.west).OpenVolume(t.Context(), "omitted")
		require.ErrorIs(t, err, errcode.NotFound)
	})
}

func TestUnmirroredRevocation(t *testing.T) {
	directory := t.TempDir()
	runPair(t, 8, func(t *testing.T, p *pair) {
		const name = simcluster.VolumeName
		ctx, heads := t.Context(), filepath.Join(directory, "administrator")
		administrator := p.east.Dial("first", func(config *client.Config) { config.Trust.HeadDirectory = heads })
		_, alice := p.east.AddMember(administrator, name, "alice", wire.Role_WRITER)
		_, mallory := p.east.AddMember(administrator, name, "mallory", wire.Role_ADMIN)
		alice.Trust.HeadDirectory = filepath.Join(directory, "alice")
		volume := p.openVolume(administrator, name)
		require.NoError(t, volume.CreateSnapshot(ctx, "monday"))
		m := p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		p.killMirror(m)
		require.NoError(t, administrator.Revoke(ctx, name, "mallory", ""))
		require.NoError(t, p.openAs(p.east, alice))
		for _, path := range []string{"/kept", "/trashed"} {
			require.NoError(t, volume.WriteFile(ctx, path, []byte("under the lost key"), 0o644))
		}
		require.NoError(t, volume.Remove(ctx, "/trashed"))
		p.placeHold(administrator, "monday")
		p.east.CrashAll()
		_, err := mirror.Promote(ctx, p.dialOperator(p.west))
		require.NoError(t, err)

		// The device whose revocation was lost cannot make others accept the rollback.
		require.NoError(t, backup.ConfirmMembers(ctx, p.dialOperator(p.west), name, func([]*wire.Approval) error { return nil }))
		mallory.Trust.Promotion.SiteEpoch = 1
		revoked, err := p.redial(p.west, mallory)
		require.NoError(t, err)
		require.NoError(t, revoked.RotateKey(ctx, name))
		require.ErrorIs(t, p.openAs(p.west, alice), errcode.Corrupt)
		p.confirm(p.west, heads)
		require.NoError(t, p.openAs(p.west, alice))

		startAll(p.east)
		options := mirror.Options{}
		require.ErrorContains(t, mirror.Run(ctx, p.dialOperator(p.west), p.dial(p.east), options), "--backup-dir")
		options.BackupDirectory = filepath.Join(directory, "backups")
		require.ErrorIs(t, mirror.Run(ctx, p.dialOperator(p.west), p.dialOperator(p.east), options), errcode.PermissionDenied)
		_, err = mirror.Switch(ctx, p.dialOperator(p.west), p.dial(p.east), options)
		require.NoError(t, err)
		paths, err := filepath.Glob(filepath.Join(options.BackupDirectory, "*.backup"))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		file, err := os.Open(paths[0])
		require.NoError(t, err)
		defer file.Close()
		summary, err := backup.Verify(file)
		require.NoError(t, err)
		require.Equal(t, name, summary.VolumeName)

		restored := p.openDefault(p.east)
		require.NoError(t, restored.WriteFile(ctx, "/later", nil, 0o644))
		require.NoError(t, p.openAs(p.east, alice))
		require.ErrorContains(t, restored.DeleteSnapshot(ctx, "unmirrored-1-monday"), "legal hold")
		trash, err := restored.ListTrash(ctx)
		require.NoError(t, err)
		require.Empty(t, trash)
		time.Sleep(time.Second)
		require.ErrorIs(t, p.openAs(p.west, alice), errcode.PermissionDenied)
	})
}

func TestFailbackBacksUpDeletedVolume(t *testing.T) {
	options := mirror.Options{BackupDirectory: t.TempDir()}
	runPair(t, 12, func(t *testing.T, p *pair) {
		ctx, administrator := t.Context(), p.dial(p.east)
		m := p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		p.killMirror(m)
		require.NoError(t, administrator.RotateKey(ctx, simcluster.VolumeName))
		require.NoError(t, p.openDefault(p.east).WriteFile(ctx, "/unmirrored", []byte("data"), 0o644))
		require.NoError(t, administrator.DeleteVolume(ctx, simcluster.VolumeName))
		p.promote(p.west)
		_, err := mirror.Switch(ctx, p.dialOperator(p.west), p.dial(p.east), options)
		require.NoError(t, err)
		paths, err := filepath.Glob(filepath.Join(options.BackupDirectory, "*.backup"))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		content, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		summary, err := backup.Verify(bytes.NewReader(content))
		require.NoError(t, err)
		require.NotZero(t, summary.SealedBytes)
	})
}
