package content

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestStoredBlockCountFollowsImportsAndRollbacks(t *testing.T) {
	f := newFixture(t)
	key, original := FileKey{Volume: 9, File: f.newID()}, f.newExtent(0, 10)
	importWindow := func(request *wire.ImportWindowRequest, expectedCount int) {
		t.Helper()
		request.Target, request.Operation = &wire.ImportTarget{Volume: uint64(key.Volume), Session: testSession, Snapshot: 1}, f.newOperation(testSession)
		request.File, request.OmitRetainedBlocks = key.File[:], true
		request.State = &wire.FileState{Generation: 1, BlockCount: 10, EdgeWriteId: original.WriteId, SealedLength: []byte("length")}
		mustApply(f, (*Batch).ImportWindow, request)
		require.EqualValues(t, expectedCount, f.getState(key).StoredBlockCount)
	}
	holes := []*wire.BlockRange{{BlockCount: 8}}
	importWindow(&wire.ImportWindowRequest{Extents: []*wire.Extent{original}}, 10)
	unpin := f.pin(key, testSession)
	importWindow(&wire.ImportWindowRequest{Holes: holes}, 2)
	importWindow(&wire.ImportWindowRequest{RetainedExtents: []*wire.Extent{original}}, 10)
	importWindow(&wire.ImportWindowRequest{Holes: holes}, 2) // No pin covers the extents of the rollback.
	importWindow(&wire.ImportWindowRequest{RetainedExtents: []*wire.Extent{original}}, 10)
	mustApply(f, (*Batch).Unpin, unpin)
	f.finishSweeps()
	require.EqualValues(t, 10, f.getState(key).StoredBlockCount)
}
