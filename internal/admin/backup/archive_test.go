package backup_test

import (
	"bytes"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// FuzzArchive XORs mask into one record of a backup, corrects the checksums, and reads all that extraction reads.
// Any call may fail, but a file that can be read must have its original bytes.
func FuzzArchive(f *testing.F) {
	ctx, data := f.Context(), clienttest.NewRandomBytes(1, 100)
	member := simcluster.Start(f, simcluster.Options{MetaCount: 1, StorageCount: 3}).Dial("member", nil)
	require.NoError(f, member.CreateVolume(ctx, volumeName))
	volume, err := member.OpenVolume(ctx, volumeName)
	require.NoError(f, err)
	for name, inode := range map[string]namespace.NewInode{"file": {Data: data}, "directory": {Mode: fs.ModeDir}, "link": {Mode: fs.ModeSymlink, Target: "file"}} {
		info, err := volume.Create(ctx, format.RootID, name, inode)
		require.NoError(f, err)
		require.NoError(f, volume.SetExtendedAttribute(ctx, info.ID, "user.note", []byte("text"), 0))
	}
	var stream bytes.Buffer
	_, err = backup.Write(ctx, member, backup.Source{VolumeName: volumeName}, &stream)
	require.NoError(f, err)
	for recordIndex := range uint8(8) {
		f.Add(recordIndex, uint16(40), []byte{1})
	}
	f.Add(uint8(0), uint16(3), []byte("0")) // A record with an empty file ID.

	f.Fuzz(func(t *testing.T, recordIndex uint8, offset uint16, mask []byte) {
		remainingCount := int(recordIndex % 8)
		edited := backup.EditRecords(t, stream.Bytes(), func(record *wire.BackupRecord) {
			if remainingCount--; remainingCount != -1 {
				return
			}
			encoded, mutated := wire.MustMarshal(record), new(wire.BackupRecord)
			for index, bits := range mask {
				encoded[(int(offset)+index)%len(encoded)] ^= bits
			}
			if mutated.UnmarshalVTUnsafe(encoded) == nil {
				record.Reset()
				proto.Merge(record, mutated)
			}
		})
		archive, err := backup.OpenArchive(ctx, member, bytes.NewReader(edited))
		if err != nil {
			require.NotEqual(t, stream.Bytes(), edited, "the unchanged backup was refused: %v", err)
			return
		}
		defer archive.Close()
		entries, _, _ := archive.ReadDirectory(ctx, format.RootID, nil)
		for _, entry := range entries {
			_, _ = archive.GetExtendedAttributes(ctx, entry.Info.ID)
			_, _, _ = archive.ReadDirectory(ctx, entry.Info.ID, nil)
			if file, err := archive.OpenVersion(ctx, entry.Info.ID); err == nil {
				_, _ = file.Seek(ctx, 0, content.SeekData)
				buffer := make([]byte, format.BlockSize)
				if size, err := file.ReadAt(ctx, buffer, 0); err == nil {
					require.Equal(t, data, buffer[:size])
				}
			}
		}
	})
}
