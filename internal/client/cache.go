package client

import (
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/wire"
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

// TrimCaches frees all but the most recently used blocks and files, for a client that has become idle.
func (v *Volume) TrimCaches() {
	trimCache(v.client.blocks)
	trimCache(v.files)
}

func trimCache[Key comparable, Value any](cache *lru.Cache[Key, Value]) {
	const keptEntryCount = 1024
	for cache.Len() > keptEntryCount {
		cache.RemoveOldest()
	}
}

// cacheCommit remembers what a commit wrote, so that the next mutation needs no lookup or fetch.
func (f *file) cacheCommit(d *draft, extents []*wire.Extent, committed *wire.FileState) {
	state := *d.base.state
	if d.hasEdge {
		state.Size, state.BlockCount = d.length, format.GetBlockCount(d.length)
		state.edgeWriteID = getLastWriteID(extents)
	}
	state.Generation, state.CommitTime = committed.GetGeneration(), time.Unix(0, committed.GetCommitTimeNs())
	state.StoredBlockCount, state.resealCount = committed.GetStoredBlockCount(), 0
	f.lastState.Store(&state)

	for _, written := range extents {
		end := written.FirstBlock + uint64(written.BlockCount)
		for index := end - min(uint64(written.BlockCount), maxCachedBlocks); index < end; index++ {
			if plaintext, ok := d.blocks[index]; ok {
				if d.aliasesData {
					plaintext = slices.Clone(plaintext)
				}
				f.volume.client.blocks.Add(f.getBlockKey(index), block{writeID: format.WriteID(written.WriteId), plaintext: plaintext})
			}
		}
	}
}
