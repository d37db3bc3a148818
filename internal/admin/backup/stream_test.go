package backup

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// encodeStream adds a header and a trailer. base is nil for a full backup.
func encodeStream(t testing.TB, base *wire.SnapshotInfo, records ...*wire.BackupRecord) []byte {
	header := &wire.BackupHeader{Id: &wire.RestoreID{Volume: 1, Backup: 1}, Snapshot: &wire.SnapshotInfo{}, Base: base}
	header.Version = getVersion(header)
	var output bytes.Buffer
	writer, err := newStreamWriter(&output, header)
	require.NoError(t, err)
	for _, record := range append(records, &wire.BackupRecord{Content: &wire.BackupRecord_Trailer{Trailer: &wire.BackupTrailer{}}}) {
		require.NoError(t, writer.writeRecord(record))
	}
	return output.Bytes()
}

func newWindowRecord() *wire.BackupRecord {
	window := &wire.BackupWindow{File: make([]byte, format.IDSize), State: &wire.FileState{}, Extents: []*wire.Extent{{BlockCount: 1}}, SealedBlocks: make([]byte, format.SealedBlockSize)}
	return &wire.BackupRecord{Content: &wire.BackupRecord_Window{Window: window}}
}

func newStream(t testing.TB) []byte { return encodeStream(t, nil, newWindowRecord()) }

func TestVerifyDetectsDamage(t *testing.T) {
	stream := newStream(t)
	summary, err := Verify(bytes.NewReader(stream))
	require.NoError(t, err)
	require.EqualValues(t, format.SealedBlockSize, summary.SealedBytes)
	for offset := range stream {
		if offset > 100 && offset < len(stream)-100 {
			continue
		}
		damaged := slices.Clone(stream)
		damaged[offset] ^= 1
		expected := errcode.Corrupt
		if offset < len(magic) {
			expected = errcode.InvalidArgument
		}
		for _, input := range [][]byte{damaged, stream[:offset]} {
			_, err := Verify(bytes.NewReader(input))
			require.ErrorIs(t, err, expected, "offset %d", offset)
		}
	}
	_, err = Verify(bytes.NewReader(slices.Concat(stream, stream)))
	require.ErrorContains(t, err, "after its trailer")
}

func FuzzVerify(f *testing.F) {
	f.Add(newStream(f))
	f.Fuzz(func(t *testing.T, input []byte) {
		if _, err := Verify(bytes.NewReader(input)); err != nil {
			require.Contains(t, []errcode.Code{errcode.Corrupt, errcode.InvalidArgument, errcode.UnsupportedVersion}, errcode.GetCode(err))
		}
	})
}

// The inputs are records, because a checksum would reject almost every mutated stream.
func FuzzMerge(f *testing.F) {
	child, directory := bytes.Repeat([]byte{7}, format.IDSize), &wire.Inode{Type: wire.Inode_DIRECTORY, Parent: format.RootID[:]}
	tree := wire.MustMarshal(&wire.BackupRecord{Content: &wire.BackupRecord_Entries{Entries: &wire.ExportedEntries{Entries: []*wire.ExportedEntry{
		{View: &wire.InodeView{File: format.RootID[:], Inode: directory}},
		{Key: &wire.EntryKey{Parent: format.RootID[:], NameHash: child}, View: &wire.InodeView{File: child, Inode: directory}},
	}}}})
	for _, change := range []*wire.BackupRecord{
		{Content: &wire.BackupRecord_ChangedInode{ChangedInode: &wire.InodeView{File: child, Inode: directory}}},
		{Content: &wire.BackupRecord_ChangedEntry{ChangedEntry: &wire.ChangedKey{File: child, NameHash: child, Entry: &wire.EntryValue{Child: child}}}},
		{Content: &wire.BackupRecord_Unchanged{Unchanged: &wire.UnchangedWindows{File: child, EndBlock: 1}}},
	} {
		f.Add(tree, wire.MustMarshal(change))
	}
	f.Fuzz(func(t *testing.T, encodedTree, encodedChange []byte) {
		var tree, change wire.BackupRecord
		if tree.UnmarshalVTUnsafe(encodedTree) != nil || change.UnmarshalVTUnsafe(encodedChange) != nil {
			return
		}
		full, increment := encodeStream(t, nil, newWindowRecord(), &tree), encodeStream(t, &wire.SnapshotInfo{}, &change)
		if _, err := Merge(bytes.NewReader(full), bytes.NewReader(increment), io.Discard); err != nil {
			require.ErrorIs(t, err, errcode.Corrupt)
		}
	})
}
