package content

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// writeCachedBlock accesses the cache as a small write does, and reports whether the block was cached.
func writeCachedBlock(cache *blockCache, index uint64) bool {
	key := blockKey{index: index}
	_, wasCached := cache.useBlock(key, nil)
	cache.setBlock(key, format.WriteID{}, newPlaintext())
	cache.peekVersion(key)
	cache.setBlock(key, format.WriteID{1}, newPlaintext())
	return wasCached
}

func TestBlockCacheKeepsRepeatedlyUsedBlock(t *testing.T) {
	const capacity = 64
	cache := newBlockCache(capacity * format.BlockSize)
	require.False(t, writeCachedBlock(cache, 0))
	require.True(t, writeCachedBlock(cache, 0))
	for index := range uint64(10 * capacity) {
		writeCachedBlock(cache, 1+index)
	}
	writeID, ok := cache.peekVersion(blockKey{})
	require.True(t, ok)
	require.Equal(t, format.WriteID{1}, writeID)
	require.Equal(t, capacity, cache.countBlocksLocked())
}

func TestBlockCacheAdoptsNewWorkingSet(t *testing.T) {
	const capacity, setSize = 64, 48
	cache := newBlockCache(capacity * format.BlockSize)
	for first := uint64(0); first < 3*setSize; first += setSize {
		for pass := range 4 {
			for index := first; index < first+setSize; index++ {
				require.True(t, writeCachedBlock(cache, index) || pass < 3, "block %d", index)
			}
		}
	}
}
