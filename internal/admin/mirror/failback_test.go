package mirror_test

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/admin/fsck/keyed"
	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestFailbackWithForkedKeyringKeepsHeldSnapshotReadable(t *testing.T) {
	runPair(t, 5, func(t *testing.T, p *pair) {
		const name, held = simcluster.VolumeName, "unmirrored-1-late"
		ctx, administrator := t.Context(), p.dial(p.east)
		_, alice := p.east.AddPersonDevice(administrator, "alice", p.newHost())
		_, bob := p.east.AddMember(administrator, name, "bob", wire.Role_WRITER)
		require.NoError(t, administrator.CreateGroup(ctx, "staff"))
		require.NoError(t, administrator.AddToGroup(ctx, "staff", []string{"alice"}, false))
		require.NoError(t, administrator.GrantGroup(ctx, name, "staff", wire.Role_READER))
		volume := p.openDefault(p.east)
		require.NoError(t, volume.WriteFile(ctx, "/mirrored", []byte("mirrored"), 0o644))
		m := p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		p.killMirror(m)
		require.NoError(t, administrator.RotateKey(ctx, "group:staff"))
		for index := range 3 {
			require.NoError(t, administrator.RotateKey(ctx, name))
			require.NoError(t, volume.WriteFile(ctx, fmt.Sprint("/file", index), []byte("unmirrored"), 0o644))
		}
		require.NoError(t, volume.CreateSnapshot(ctx, "late"))
		expected := readTree(t, volume)
		p.placeHold(administrator, "late")
		p.east.CrashAll()
		p.promote(p.west)
		startAll(p.east)
		time.Sleep(time.Minute)
		_, err := mirror.Switch(ctx, p.dialOperator(p.west), p.dial(p.east), mirror.Options{BackupDirectory: t.TempDir()})
		require.NoError(t, err)

		administrator = p.dial(p.east)
		groupMember, err := p.redial(p.east, alice)
		require.NoError(t, err)
		checkSnapshot := func() {
			for _, restored := range []*vfs.Volume{p.openDefault(p.east), p.openVolume(groupMember, name)} {
				require.Equal(t, []string{held}, listSnapshotNames(t, restored))
				snapshot, err := restored.OpenSnapshot(ctx, held)
				require.NoError(t, err)
				require.Equal(t, expected, readTree(t, snapshot))
				_, err = snapshot.Lstat(ctx, "/missing")
				require.ErrorIs(t, err, fs.ErrNotExist)
			}
			_, err := keyed.Run(ctx, &keyed.Cluster{Client: administrator, Network: administrator.Config().Network}, "")
			require.NoError(t, err)
		}
		time.Sleep(time.Minute) // The snapshots that the failback has dropped are collected.
		checkSnapshot()         // The live keyring has fewer epochs than the snapshot's.
		revoked, err := p.redial(p.east, bob)
		require.NoError(t, err)
		for range 3 {
			require.NoError(t, administrator.RotateKey(ctx, name))
		}
		require.NoError(t, administrator.Revoke(ctx, name, "bob", ""))
		checkSnapshot() // It has more.

		stored, err := administrator.FetchVolume(ctx, name)
		require.NoError(t, err)
		info, err := administrator.GetSnapshot(ctx, stored.Id, held)
		require.NoError(t, err)
		request := &wire.GetVolumeRequest{Name: name, Snapshot: info.Id}
		_, err = session.CallCluster(ctx, revoked.Client, wire.GetVolume, request)
		require.Error(t, err)
		require.NoError(t, administrator.CreateVolume(ctx, "other"))
		outsider, _ := p.east.AddMember(administrator, "other", "dave", wire.Role_ADMIN)
		_, err = session.CallCluster(ctx, outsider.Client, wire.GetVolume, request)
		require.ErrorIs(t, err, errcode.NotFound)
		laterMember, _ := p.east.AddMember(administrator, name, "carol", wire.Role_READER)
		_, err = p.openVolume(laterMember, name).OpenSnapshot(ctx, held)
		require.ErrorIs(t, err, session.ErrNoSnapshotKey)

		var written bytes.Buffer
		_, err = backup.Write(ctx, administrator, backup.Source{VolumeName: name, SnapshotName: held}, &written)
		require.NoError(t, err)
		forked, err := session.CallCluster(ctx, administrator.Client, wire.GetVolume, request)
		require.NoError(t, err)
		require.True(t, bytes.Contains(written.Bytes(), forked.KeyCommitment), "the backup has the snapshot's keyring")
		require.NoError(t, p.openDefault(p.east).CreateSnapshot(ctx, "next"))
		_, err = backup.Write(ctx, administrator, backup.Source{VolumeName: name, SnapshotName: "next", BaseName: held}, io.Discard)
		require.ErrorContains(t, err, "only be in a full backup")
	})
}

func TestFailbackWithForkedKeyringDeletesUnlinkedInodesAtOnce(t *testing.T) {
	runPair(t, 5, func(t *testing.T, p *pair) {
		ctx, administrator, volume := t.Context(), p.dial(p.east), p.openDefault(p.east)
		for _, path := range []string{"/kept", "/overwritten", "/removed"} {
			require.NoError(t, volume.WriteFile(ctx, path, []byte("mirrored"), 0o644))
		}
		require.NoError(t, volume.CreateSnapshot(ctx, "before"))
		expected := readTree(t, volume)
		m := p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		p.killMirror(m)
		require.NoError(t, administrator.RotateKey(ctx, simcluster.VolumeName))
		require.NoError(t, volume.Mkdir(ctx, "/directory", 0o755))
		for _, path := range []string{"/overwritten", "/directory/linked", "/trashed", "/open"} {
			require.NoError(t, volume.WriteFile(ctx, path, []byte("unmirrored"), 0o644))
		}
		_, err := volume.OpenFile(ctx, "/open", os.O_RDONLY, 0)
		require.NoError(t, err)
		time.Sleep(5 * time.Second) // The open file gets its hold.
		for _, path := range []string{"/removed", "/trashed", "/open"} {
			require.NoError(t, volume.Remove(ctx, path))
		}
		p.promote(p.west)
		_, err = mirror.Switch(ctx, p.dialOperator(p.west), p.dial(p.east), mirror.Options{BackupDirectory: t.TempDir()})
		require.NoError(t, err)

		administrator, volume = p.dial(p.east), p.openDefault(p.east)
		require.NoError(t, volume.CreateSnapshot(ctx, "after"))
		before, err := volume.OpenSnapshot(ctx, "before")
		require.NoError(t, err)
		after, err := volume.OpenSnapshot(ctx, "after")
		require.NoError(t, err)
		require.NoError(t, before.Diff(ctx, after, "/", func(vfs.Difference) error { return nil }))
		require.Equal(t, expected, readTree(t, after))
		for range 2 { // The second check follows the grace period.
			_, err = keyed.Run(ctx, &keyed.Cluster{Client: administrator, Network: administrator.Config().Network}, "")
			require.NoError(t, err)
			time.Sleep(30 * time.Second)
		}
		require.Equal(t, expected, readTree(t, volume))
	})
}

func TestHoldOfUnmirroredSnapshotPreventsPurgeInBothSites(t *testing.T) {
	runPair(t, 5, func(t *testing.T, p *pair) {
		const name = simcluster.VolumeName
		ctx, east := t.Context(), p.dial(p.east)
		m := p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		p.killMirror(m)
		require.NoError(t, p.openDefault(p.east).CreateSnapshot(ctx, "late"))
		p.placeHold(east, "late")
		p.promote(p.west)
		require.NoError(t, p.dial(p.west).DeleteVolume(ctx, name))

		m = p.startMirror(p.west, p.east, mirror.Options{})
		p.waitUntilMirrored(p.east)
		require.ErrorContains(t, p.dial(p.west).PurgeVolume(ctx, name), "legal hold")
		p.killMirror(m)
		p.switchSites(p.west, p.east)
		east = p.dial(p.east)
		require.ErrorContains(t, east.PurgeVolume(ctx, name), "legal hold")
		require.NoError(t, east.UndeleteVolume(ctx, name))
		require.Contains(t, listSnapshotNames(t, p.openDefault(p.east)), "unmirrored-1-late")

		p.switchSites(p.east, p.west)
		require.ErrorContains(t, p.dial(p.west).DeleteVolume(ctx, name), "legal hold")
		require.NoError(t, mirror.Detach(ctx, p.dialOperator(p.west)))
		require.NoError(t, p.dial(p.west).DeleteVolume(ctx, name))
	})
}

func TestFailbackOutlastsStorageOutageDuringBackup(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		p.mirrorOnce(p.east, p.west)
		administrator := p.dial(p.east)
		require.NoError(t, administrator.CreateVolume(t.Context(), "matter"))
		require.NoError(t, p.openVolume(administrator, "matter").WriteFile(t.Context(), "/brief", make([]byte, 1<<16), 0o644))
		p.east.CrashAll()
		p.promote(p.west)
		startAll(p.east)
		time.Sleep(15 * time.Second)
		for _, node := range p.east.Storage {
			node.Crash()
		}
		options := mirror.Options{BackupDirectory: t.TempDir()}
		m := p.startMirror(p.west, p.east, options)
		time.Sleep(45 * time.Second)
		for _, node := range p.east.Storage {
			node.Start()
		}
		time.Sleep(time.Minute)
		require.NoError(t, m.stop())
		backups, err := os.ReadDir(options.BackupDirectory)
		require.NoError(t, err)
		require.Len(t, backups, 1)
	})
}
