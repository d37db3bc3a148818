package content

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

func (f *fixture) stepSnapshot(key FileKey, action wire.SnapshotStep_Action, id uint64) {
	response, err := apply(f, (*Batch).StepSnapshot, &wire.SnapshotStep{Volume: uint64(key.Volume), Id: id, Action: action})
	require.NoError(f, err)
	require.False(f, response.More)
}

func TestSnapshotsKeepMapsThroughCutsAndDeletion(t *testing.T) {
	const blockCount = 4000
	f := newFixture(t)
	key := f.createFile(blockCount)
	expectedMaps := map[uint64]map[uint64]format.WriteID{}
	for index, change := range []func(){
		func() { f.commit(f.newWrite(key, 10, 3000)) },
		func() {},
		func() { f.commit(f.newTruncate(key, 2500)) },
		func() { f.commit(f.newTruncate(key, 1200)) },
		func() { f.deleteFile(key) },
	} {
		id := uint64(index + 1)
		f.stepSnapshot(key, wire.SnapshotStep_FREEZE, id)
		f.requireFailure(f.newWrite(key, 0, 1), errcode.Overloaded)
		f.update(func(b *Batch) {
			require.ErrorIs(t, b.DeleteFiles(&wire.DeleteFilesCommand{FileKeys: [][]byte{key.Encode()}}), errcode.Overloaded)
		})
		f.stepSnapshot(key, wire.SnapshotStep_CUT, id)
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
		f.stepSnapshot(key, wire.SnapshotStep_DROP, droppedID)
		delete(expectedMaps, droppedID)
	}
	f.finishSweeps()
	require.Zero(t, view(f, GetReferencedBlocks))
	require.Zero(t, f.countKeys(prefixFile, prefixSweep)+f.countKeys(prefixUsage, prefixSnapshotBlocks))
}

func TestOnlyBlocksOfSnapshotsAndPinsStayReferenced(t *testing.T) {
	const maxBlockCount = 1500
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	key := f.createFile(maxBlockCount)
	expectedMaps := map[uint64]map[uint64]format.WriteID{}
	for id := uint64(1); id <= 60; id++ {
		pin := f.pin(key, testSession+1)
		for range random.IntN(6) {
			if edge := f.getState(key).BlockCount - 1; random.IntN(4) > 0 {
				first := random.Uint64N(edge)
				f.commit(f.newWrite(key, first, min(edge, first+1+random.Uint64N(200))))
			} else {
				f.commit(f.newTruncate(key, 2+random.Uint64N(maxBlockCount-2)))
			}
		}
		f.stepSnapshot(key, wire.SnapshotStep_FREEZE, id)
		f.stepSnapshot(key, wire.SnapshotStep_CUT, id)
		expectedMaps[id], expectedMaps[0] = f.readMap(key, 0, maxBlockCount), f.readMap(key, 0, maxBlockCount)
		if mustApply(f, (*Batch).Unpin, pin); random.IntN(2) == 0 {
			f.finishSweeps()
		}
		for _, droppedID := range slices.Sorted(maps.Keys(expectedMaps))[1:] {
			if random.IntN(6) == 0 {
				f.stepSnapshot(key, wire.SnapshotStep_DROP, droppedID)
				delete(expectedMaps, droppedID)
			}
		}
		versions := map[extent]bool{}
		for snapshotID, expected := range expectedMaps {
			request := newLookup(key, nil, 0, maxBlockCount)
			request.Snapshot = snapshotID
			require.True(t, maps.Equal(expected, expandExtents(mustQuery(f, f.Lookup, request).Extents)), "snapshot %d", snapshotID)
			for block, writeID := range expected {
				versions[extent{first: block, writeID: writeID}] = true
			}
		}
		if random.IntN(2) == 0 {
			f.finishSweeps()
			require.EqualValues(t, len(versions), view(f, GetReferencedBlocks))
		}
	}
}
