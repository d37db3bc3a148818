package backup

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func newStream(t testing.TB) []byte {
	window := &wire.BackupWindow{File: make([]byte, format.IDSize), State: &wire.FileState{}, Extents: []*wire.Extent{{BlockCount: 1}}, SealedBlocks: make([]byte, format.SealedBlockSize)}
	var output bytes.Buffer
	writer, err := newStreamWriter(&output, &wire.BackupHeader{Version: format.Version, Id: &wire.RestoreID{Volume: 1, Backup: 1}})
	require.NoError(t, err)
	for _, record := range []*wire.BackupRecord{
		{Content: &wire.BackupRecord_Window{Window: window}},
		{Content: &wire.BackupRecord_Trailer{Trailer: &wire.BackupTrailer{}}},
	} {
		require.NoError(t, writer.writeRecord(record))
	}
	return output.Bytes()
}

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
