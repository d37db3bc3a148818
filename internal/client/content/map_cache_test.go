package content

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// newOfflineFile returns a file that has a block cache but no cluster.
func newOfflineFile() *file {
	return &file{File: &session.File{Volume: &session.Volume{}}, engine: &Engine{blocks: newBlockCache(format.BlockSize)}}
}

func TestMapCacheMatchesModel(t *testing.T) {
	const blockCount = 3 * regionBlocks
	cache, f, random := newMapCache(1<<20), newOfflineFile(), rand.New(rand.NewPCG(1, 2))
	cache.applyUpdate(f, mapUpdate{end: blockCount, isObserved: true})
	var model [blockCount]format.WriteID
	for generation := range uint64(1000) {
		update := mapUpdate{first: random.Uint64N(blockCount), generation: generation}
		update.end = min(update.first+1+random.Uint64N(100), blockCount)
		writeID := format.WriteID{byte(random.IntN(4))} // Few IDs, so that neighbors merge. Zero is a hole.
		if writeID != (format.WriteID{}) {
			update.extents = []extent{{first: update.first, end: update.end, writeID: writeID}}
		}
		cache.applyUpdate(f, update)
		var expected []extent
		for index := range uint64(blockCount) {
			if update.first <= index && index < update.end {
				model[index] = writeID
			}
			if model[index] != (format.WriteID{}) {
				expected = appendBlock(expected, extent{first: index, end: index + 1, writeID: model[index]})
			}
		}
		actual, isPredicted, _ := cache.predictExtents(f, 0, blockCount)
		require.True(t, isPredicted)
		require.Equal(t, expected, actual, "generation %d", generation)
	}
}

func TestMapCacheStaysWithinItsCapacity(t *testing.T) {
	const regionCount = 10
	cache, f := newMapCache(regionCount*regionBytes), newOfflineFile()
	cache.applyUpdate(f, mapUpdate{end: 100 * regionBlocks, isObserved: true})
	require.Equal(t, regionCount, cache.regions.Len())
	_, isPredicted, _ := cache.predictExtents(f, 0, 100*regionBlocks)
	require.False(t, isPredicted)
	require.Equal(t, regionCount, cache.regions.Len())
}

func TestLoadKeepsTheCommitsThatOvertookIt(t *testing.T) {
	cache, f := newMapCache(1<<20), newOfflineFile()
	loaded, committed := extent{end: 2, writeID: format.WriteID{1}}, extent{end: 1, writeID: format.WriteID{2}}
	cache.applyUpdate(f, mapUpdate{end: 1, extents: []extent{committed}, generation: 2})
	cache.applyUpdate(f, mapUpdate{end: regionBlocks, extents: []extent{loaded}, generation: 1, isObserved: true})
	actual, isPredicted, _ := cache.predictExtents(f, 0, 2)
	require.True(t, isPredicted)
	require.Equal(t, []extent{committed, loaded.getPiece(1, 1)}, actual)
}

func TestCommittedHoleEvictsNoRegions(t *testing.T) {
	cache, written, extended := newMapCache(10*regionBytes), newOfflineFile(), newOfflineFile()
	extended.ID = format.NewFileID()
	stored := mapUpdate{first: regionBlocks, end: 2 * regionBlocks, extents: []extent{{first: regionBlocks, end: regionBlocks + 1, writeID: format.WriteID{1}}}}
	cache.applyUpdate(written, stored)
	cache.applyUpdate(extended, stored)

	cache.applyUpdate(extended, mapUpdate{end: 512 * regionBlocks})
	actual, isPredicted, _ := cache.predictExtents(written, stored.first, stored.end)
	require.True(t, isPredicted)
	require.Equal(t, stored.extents, actual)
	for _, region := range []uint64{0, 1, 511} {
		actual, isPredicted, _ = cache.predictExtents(extended, region*regionBlocks, (region+1)*regionBlocks)
		require.True(t, isPredicted, "region %d", region)
		require.Empty(t, actual, "region %d", region)
	}
}

func TestGetVersionDoesNotAllocate(t *testing.T) {
	stored := extent{first: 2, end: 4, writeID: format.WriteID{1}}
	current := &blockMap{state: &fileState{Info: Info{BlockCount: 10}}, extents: []extent{stored}}
	for index, expected := range []extent{{}, {}, stored.getPiece(2, 1), stored.getPiece(3, 1), {}} {
		var actual extent
		require.Zero(t, testing.AllocsPerRun(100, func() { actual = current.getVersion(uint64(index)) }))
		require.Equal(t, expected, actual, "block %d", index)
	}
}
