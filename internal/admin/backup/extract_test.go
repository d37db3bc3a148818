package backup_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func (f *fixture) extractPath(stream []byte, sourcePath string, volume *client.Volume, targetPath string) error {
	archive, err := backup.OpenArchive(f.ctx, f.member, bytes.NewReader(stream))
	if err != nil {
		return err
	}
	defer archive.Close()
	return archive.Extract(f.ctx, sourcePath, volume, targetPath, true)
}

// requireCopy compares expected with the tree at targetPath, apart from IDs, generations and change times.
func (f *fixture) requireCopy(expected map[string]node, volume *client.Volume, targetPath string) {
	listAttributes := func(n node) []any {
		return []any{n.Mode, n.UID, n.GID, n.LinkCount, n.Size, n.AccessTime, n.ModifyTime, n.Target, n.extendedAttributes}
	}
	copyCount := 0
	for path, actual := range f.readTree(volume) {
		if sourcePath, isCopy := strings.CutPrefix(path, targetPath); isCopy {
			require.Equal(f.t, listAttributes(expected[sourcePath]), listAttributes(actual), path)
			require.True(f.t, bytes.Equal(expected[sourcePath].data, actual.data), path)
			require.LessOrEqual(f.t, actual.StoredBlockCount, expected[sourcePath].StoredBlockCount+1, path)
			copyCount++
		}
	}
	require.Equal(f.t, len(expected), copyCount)
}

func TestExtractCopiesEverything(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runFixture(t, func(t *testing.T, f *fixture) {
		directory := f.create(format.RootID, "directory", namespace.NewInode{Mode: fs.ModeDir | 0o750, UID: 12, GID: 34})
		for index := range 260 {
			f.create(directory, fmt.Sprint(index), namespace.NewInode{Mode: 0o640, Data: f.newData(index * 32)})
		}
		f.create(directory, "symlink", namespace.NewInode{Mode: fs.ModeSymlink, Target: "1"})
		sparse := f.create(format.RootID, "sparse", namespace.NewInode{Data: f.newData(2<<20 + 17)})
		require.NoError(t, f.member.RotateKey(f.ctx, volumeName))
		for _, offset := range []int64{5000, 4<<20 - 10, 11 << 20} {
			require.NoError(t, f.WriteAt(f.ctx, sparse, f.newData(9000), offset))
		}
		require.NoError(t, f.Truncate(f.ctx, sparse, 20<<20))
		_, err := f.Link(f.ctx, sparse, directory, "link", false)
		require.NoError(t, err)
		require.NoError(t, f.SetExtendedAttribute(f.ctx, sparse, "user.note", []byte("text"), 0))
		expected, stream := f.readTree(f.Volume), f.writeBackup()
		time.Sleep(time.Second)
		require.NoError(t, f.member.RotateKey(f.ctx, volumeName))
		require.NoError(t, f.WriteAt(f.ctx, sparse, []byte("later"), 7<<20))

		// Without a grant in the backup, the keys are the cluster's.
		withoutGrants := backup.EditRecords(t, stream, func(record *wire.BackupRecord) {
			if page := record.GetKeyring(); page != nil {
				page.Volume.Members = nil
			}
		})
		require.NoError(t, f.extractPath(withoutGrants, "/", f.Volume, "/copy"))
		f.requireCopy(expected, f.Volume, "/copy")
		require.NoError(t, f.extractPath(stream, "/directory/link", f.Volume, "/sparse"))
		require.True(t, bytes.Equal(expected["/sparse"].data, f.readTree(f.Volume)["/sparse"].data))
		require.ErrorIs(t, f.extractPath(stream, "/directory/absent", f.Volume, "/new"), errcode.NotFound)
		require.ErrorIs(t, f.extractPath(stream, "/sparse", f.Volume, "/absent/new"), errcode.NotFound)

		require.NoError(t, f.member.DeleteVolume(f.ctx, volumeName))
		require.NoError(t, f.member.PurgeVolume(f.ctx, volumeName))
		require.NoError(t, f.member.CreateVolume(f.ctx, volumeName))
		successor, err := f.member.OpenVolume(f.ctx, volumeName)
		require.NoError(t, err)
		require.ErrorIs(t, f.extractPath(withoutGrants, "/", successor, "/"), errcode.PermissionDenied)
		require.NoError(t, f.extractPath(stream, "/", successor, "/"))
		f.requireCopy(expected, successor, "")
	})
}

func TestExtractRefusesEditedBackups(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		directory := f.create(format.RootID, "directory", namespace.NewInode{Mode: fs.ModeDir})
		file := f.create(directory, "file", namespace.NewInode{Data: f.newData(10_000)})
		require.NoError(t, f.SetExtendedAttribute(f.ctx, file, "user.note", []byte("text"), 0))
		stream := f.writeBackup()
		requireRefused := func(name string, edit func(*wire.BackupRecord)) {
			require.ErrorIs(t, f.extractPath(backup.EditRecords(t, stream, edit), "/directory/file", f.Volume, "/copy"), errcode.Corrupt, name)
			require.NotContains(t, f.readTree(f.Volume), "/copy", name)
		}
		for name, edit := range map[string]func(*wire.BackupWindow){
			"block":   func(w *wire.BackupWindow) { w.SealedBlocks[100] ^= 1 },
			"length":  func(w *wire.BackupWindow) { w.State.SealedLength[30] ^= 1 },
			"file ID": func(w *wire.BackupWindow) { w.File[0] ^= 1 },
			"no edge block": func(w *wire.BackupWindow) {
				w.Extents[0].BlockCount, w.SealedBlocks = 2, w.SealedBlocks[:2*format.SealedBlockSize]
			},
		} {
			requireRefused(name, func(record *wire.BackupRecord) {
				if window := record.GetWindow(); window != nil {
					edit(window)
				}
			})
		}
		for name, edit := range map[string]func(*wire.InodeView){
			"name":                func(v *wire.InodeView) { v.SealedName[30] ^= 1 },
			"attributes":          func(v *wire.InodeView) { v.Inode.Attributes.Sealed[30] ^= 1 },
			"extended attributes": func(v *wire.InodeView) { v.ExtendedAttributes.Sealed[30] ^= 1 },
			"type":                func(v *wire.InodeView) { v.Inode.Type = wire.Inode_SPECIAL },
			"cycle": func(v *wire.InodeView) {
				v.File, v.Inode.Type, v.Inode.Parent = directory[:], wire.Inode_DIRECTORY, directory[:]
			},
		} {
			requireRefused(name, func(record *wire.BackupRecord) {
				for _, entry := range record.GetEntries().GetEntries() {
					if format.FileID(entry.View.File) == file {
						edit(entry.View)
					}
				}
			})
		}
	})
}
