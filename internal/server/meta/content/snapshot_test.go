package content

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

func TestSnapshotsKeepMapsThroughCutsAndDeletion(t *testing.T) {
	const blockCount = 4000
	f := newFixture(t)
	key := f.createFile(blockCount)
	applyStep := func(action wire.SnapshotStep_Action, id uint64) {
		response, err := apply(f, (*Batch).StepSnapshot, &wire.SnapshotStep{Volume: uint64(key.Volume), Id: id, Action: action})
		require.NoError(t, err)
		require.False(t, response.More)
	}
	expectedMaps := map[uint64]map[uint64]format.WriteID{}
	for index, change := range []func(){
		func() { f.commit(f.newWrite(key, 10, 3000)) },
		func() {},
		func() { f.commit(f.newTruncate(key, 2500)) },
		func() { f.commit(f.newTruncate(key, 1200)) },
		func() { f.deleteFile(key) },
	} {
		id := uint64(index + 1)
		applyStep(wire.SnapshotStep_FREEZE, id)
		f.requireFailure(f.newWrite(key, 0, 1), errcode.Overloaded)
		f.update(func(b *Batch) {
			require.ErrorIs(t, b.DeleteFiles(&wire.DeleteFilesCommand{FileKeys: [][]byte{key.Encode()}}), errcode.Overloaded)
		})
		applyStep(wire.SnapshotStep_CUT, id)
		expectedMaps[id] = f.readMap(key, 0, blockCount)
		change()
	}
	for _, droppedID := range []uint64{3, 5, 1, 4, 2} {
		f.finishSweeps()
		for id, expected := range expectedMaps {
			request := newLookup(key, nil, 0, blockCount)
			request.Snapshot = id
			require.Equal(t, expected, expandExtents(mustQuery(f, f.Lookup, request).Extents), "snapshot %d", id)
		}
		require.Equal(t, view(f, GetReferencedBlocks), view(f, func(reader kv.Reader) uint64 { return GetSnapshotBlocks(reader, key.Volume) }))
		applyStep(wire.SnapshotStep_DROP, droppedID)
		delete(expectedMaps, droppedID)
	}
	f.finishSweeps()
	require.Zero(t, view(f, GetReferencedBlocks))
	require.Zero(t, f.countKeys(prefixFile, prefixSweep)+f.countKeys(prefixUsage, prefixSnapshotBlocks))
}
