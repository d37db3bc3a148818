package client

import (
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/blindfs/blindfs/internal/format"
)

// maxCachedBlocks is the most blocks that one call adds to the cache. Larger calls are sequential
// transfers, which would only evict the blocks that small writes need.
const maxCachedBlocks = 32

// block is one decrypted version of a block. Its plaintext is never modified.
type block struct {
	writeID   format.WriteID
	plaintext []byte
}

type blockKey struct {
	volume format.VolumeID
	file   format.FileID
	index  uint64
}

// blockCache holds the version of each block that this client saw last, which may be stale.
type blockCache = lru.Cache[blockKey, block]

func newBlockCache(capacityBytes int64) *blockCache {
	return newCache[blockKey, block](int(capacityBytes / format.BlockSize))
}

func newCache[Key comparable, Value any](entryCount int) *lru.Cache[Key, Value] {
	cache, _ := lru.New[Key, Value](max(entryCount, 1)) // It fails only for a size below 1.
	return cache
}
