package content

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
)

// Only a command from feature level 4 on has OmitRetainedBlocks.
func TestStoredBlockCountOmitsBlocksRetainedBeforeUpgrade(t *testing.T) {
	f := newFixture(t)
	key := f.createFile(10)
	unpin := f.pin(key, testSession)
	f.commit(f.newTruncate(key, 2))
	f.finishSweeps()
	knownbug.ExpectFailure(t, "big1-upgrade", func(t require.TestingT) { require.EqualValues(t, 2, f.getState(key).StoredBlockCount) })

	upgraded := f.newWrite(key, 0, 1)
	upgraded.OmitRetainedBlocks = true
	f.commit(upgraded)
	knownbug.ExpectFailure(t, "big1-upgrade", func(t require.TestingT) { require.EqualValues(t, 2, f.getState(key).StoredBlockCount) })

	mustApply(f, (*Batch).Unpin, unpin)
	f.finishSweeps()
	require.EqualValues(t, 2, f.getState(key).StoredBlockCount)
}

func TestStoredBlockCountOfFileRolledBackBeforeUpgrade(t *testing.T) {
	f := newFixture(t)
	key, original := FileKey{Volume: 9, File: f.newID()}, f.newExtent(0, 10)
	importWindow := func(request *wire.ImportWindowRequest) {
		request.Target, request.Operation = &wire.ImportTarget{Volume: uint64(key.Volume), Session: testSession, Snapshot: 1}, f.newOperation(testSession)
		request.File, request.State = key.File[:], &wire.FileState{Generation: 1, BlockCount: 10, EdgeWriteId: original.WriteId, SealedLength: []byte("length")}
		mustApply(f, (*Batch).ImportWindow, request)
	}
	importWindow(&wire.ImportWindowRequest{Extents: []*wire.Extent{original}})
	unpin := f.pin(key, testSession)
	importWindow(&wire.ImportWindowRequest{Holes: []*wire.BlockRange{{BlockCount: 8}}})
	importWindow(&wire.ImportWindowRequest{RetainedExtents: []*wire.Extent{original}})

	upgraded := f.newTruncate(key, 2)
	upgraded.OmitRetainedBlocks = true
	f.commit(upgraded)
	f.finishSweeps()
	knownbug.ExpectFailure(t, "big1-upgrade", func(t require.TestingT) { require.EqualValues(t, 2, f.getState(key).StoredBlockCount) })

	mustApply(f, (*Batch).Unpin, unpin)
	f.finishSweeps()
	require.EqualValues(t, 2, f.getState(key).StoredBlockCount)
}
