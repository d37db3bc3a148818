package fragment

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestGenerationSeparatesKeysWithOneHash(t *testing.T) {
	const hash = 7
	g, absent := newGeneration(1, map[keyHash]*cachedEntry{}), &entry{}
	entries := []*entry{{damaged: NewBitmap(0, 1)}, {damaged: NewBitmap(1, 1)}, {damaged: NewBitmap(2, 1)}}
	for index, e := range entries {
		g.setEntry(hash, Key{Window: uint64(index)}, absent, e)
	}
	g.setEntry(hash, Key{Window: 0}, entries[0], absent)
	g.setEntry(hash, Key{Window: 2}, entries[2], absent)

	require.Nil(t, g.findEntry(hash, Key{Window: 3}))
	require.Equal(t, *entries[1], g.findEntry(hash, Key{Window: 1}).entry)
	actual := map[uint64]entry{}
	for _, cached := range g.dirty {
		actual[cached.key.Window] = cached.entry
	}
	require.Equal(t, map[uint64]entry{0: {}, 1: *entries[1], 2: {}}, actual)
}

func TestGenerationLeavesChangesOfPreviousOneIntact(t *testing.T) {
	const hash, keyCount = 7, 3
	first, second := &entry{damaged: NewBitmap(0, 1)}, &entry{damaged: NewBitmap(1, 1)}
	previous := newGeneration(1, map[keyHash]*cachedEntry{})
	for window := range uint64(keyCount) {
		previous.setEntry(hash, Key{Window: window}, &entry{}, first)
	}
	g := newGeneration(2, previous.entries)
	for window := range uint64(keyCount) {
		g.setEntry(hash, Key{Window: window}, first, second)
	}

	require.Len(t, g.dirty, keyCount)
	for index, cached := range g.dirty {
		require.Same(t, cached, g.findEntry(hash, Key{Window: uint64(index)}))
		require.Equal(t, *second, cached.entry)
		require.Equal(t, first.getFlags(), cached.previousFlags)
		require.Equal(t, *first, previous.dirty[index].entry)
		require.Zero(t, previous.dirty[index].previousFlags)
	}
}

func TestCheckpointsDoNotEmptyCache(t *testing.T) {
	s := openStore(t, vfs.NewMem())
	for id := range 2 * generationCount {
		mustPut(t, s, newRange(id, 0, 1))
		require.NoError(t, s.Checkpoint())
	}
	key := newRange(0, 0, 1).Key()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isCached := s.cache.findEntry(s.hashKey(key), key)
	require.True(t, isCached)
}
