package backup

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestWindowsOfOneFileGetOneState(t *testing.T) {
	// readGenerations reads two windows of one file, whose states the writer has left alone.
	readGenerations := func(second *wire.FileState) (generations []uint64, err error) {
		var output bytes.Buffer
		writer, err := newStreamWriter(&output, &wire.BackupHeader{Id: &wire.RestoreID{}, Version: format.Version})
		require.NoError(t, err)
		for _, state := range []*wire.FileState{{Generation: 9, BlockCount: 1000}, second} {
			window := &wire.BackupWindow{File: format.RootID[:], State: state, Extents: []*wire.Extent{{BlockCount: 1}}, SealedBlocks: make([]byte, format.SealedBlockSize)}
			writer.streamPosition = streamPosition{checksum: writer.checksum}
			require.NoError(t, writer.writeRecord(&wire.BackupRecord{Content: &wire.BackupRecord_Window{Window: window}}))
		}
		require.NoError(t, writer.writeRecord(&wire.BackupRecord{Content: &wire.BackupRecord_Trailer{Trailer: &wire.BackupTrailer{}}}))
		reader, err := newStreamReader(&output)
		require.NoError(t, err)
		_, err = reader.visitRecords(func(record *wire.BackupRecord) error {
			if window := record.GetWindow(); window != nil {
				generations = append(generations, window.State.Generation)
			}
			return nil
		})
		return generations, err
	}
	generations, err := readGenerations(&wire.FileState{Generation: 33, BlockCount: 1000})
	require.NoError(t, err)
	require.Equal(t, []uint64{9, 9}, generations)
	_, err = readGenerations(&wire.FileState{Generation: 9, BlockCount: 1001})
	require.ErrorIs(t, err, errcode.Corrupt)
}
