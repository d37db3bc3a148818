package kv

import (
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestShardedBlockCacheStaysWithinBudget(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	const memoryBytes, keyCount = 4 << 20, 8192
	db := openTestDB(t, vfs.NewMem(), Options{MemoryBytes: memoryBytes})
	require.EqualValues(t, 32<<20, db.pebbleOptions.Cache.MaxSize(), "the size for which Pebble makes 8 shards")
	store := db.Store(1)
	require.NoError(t, store.Update(1, 1, func(tx Writer) {
		for index := range uint64(keyCount) {
			tx.Set(encodeInteger(index), make([]byte, 1024))
		}
	}))
	require.NoError(t, db.Persist())
	for index := range uint64(keyCount) {
		require.Len(t, store.getFromPebble(encodeInteger(index)), 1024)
	}
	size := db.pebbleOptions.Cache.Size()
	require.Positive(t, size)
	require.LessOrEqual(t, size, int64(memoryBytes/2))
}
