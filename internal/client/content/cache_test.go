package content

import (
	"math/rand/v2"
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

func TestBlockCacheReturnsTheLastPlaintextOfEachKey(t *testing.T) {
	for _, capacity := range []int{1, 3, 16} {
		random, cache := rand.New(rand.NewPCG(1, 1)), newBlockCache(int64(capacity)*format.BlockSize)
		expected, plaintext, hitCount := map[blockKey]byte{}, newPlaintext(), 0
		for step := range 10_000 {
			key := blockKey{index: random.Uint64N(uint64(3 * capacity))}
			if writeID, isCached := cache.useBlock(key, plaintext); isCached {
				require.Equal(t, [2]byte{expected[key], expected[key]}, [2]byte{writeID[0], plaintext[format.BlockSize-1]})
				hitCount++
			}
			key.index = random.Uint64N(uint64(3 * capacity))
			expected[key], plaintext[format.BlockSize-1] = byte(step), byte(step)
			if cache.setBlock(key, format.WriteID{byte(step)}, plaintext); step%1000 == 999 {
				cache.trim(capacity / 2)
				require.Equal(t, capacity/2, cache.countBlocksLocked())
			}
			require.LessOrEqual(t, cache.countBlocksLocked(), capacity)
			require.LessOrEqual(t, cache.entries.count, 2*capacity)
		}
		require.Greater(t, hitCount, 2000)
	}
}
