package content

import (
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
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

// blockCache holds the version of each block that this client saw last, which may be stale. It prefers
// blocks that several operations have used, so one-time accesses do not evict those that small writes need.
// An operation accesses a block several times, and only useBlock counts.
type blockCache struct {
	capacity int
	// mutex guards the blocks, which are replaced in place.
	mutex  sync.Mutex
	blocks *lru.TwoQueueCache[blockKey, *block]
}

func newBlockCache(capacityBytes int64) *blockCache {
	capacity := max(int(capacityBytes/format.BlockSize), 1)
	// With as many evicted keys as blocks, any working set that fits replaces the previous one.
	blocks, _ := lru.New2QParams[blockKey, *block](capacity, lru.Default2QRecentRatio, 1) // The parameters are valid.
	return &blockCache{capacity: capacity, blocks: blocks}
}

// useBlock is like peekBlock, and counts as a repeated use. An operation calls it before it adds the block.
func (c *blockCache) useBlock(key blockKey) (block, bool) { return c.copyBlock(c.blocks.Get(key)) }

func (c *blockCache) peekBlock(key blockKey) (block, bool) { return c.copyBlock(c.blocks.Peek(key)) }

func (c *blockCache) copyBlock(cached *block, isCached bool) (block, bool) {
	if !isCached {
		return block{}, false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return *cached, true
}

func (c *blockCache) setBlock(key blockKey, version block) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached, ok := c.blocks.Peek(key); ok {
		*cached = version
	} else {
		c.blocks.Add(key, new(version))
	}
}

// recordUse counts a read of the blocks first to end-1 as a use of those that are cached.
func (f *file) recordUse(first, end uint64) {
	for index := first; index < min(end, first+maxCachedBlocks); index++ {
		f.engine.blocks.useBlock(f.getBlockKey(index))
	}
}

// cacheCommit remembers what a commit wrote, so that the next mutation needs no lookup or fetch.
func (f *file) cacheCommit(d *draft, extents []*wire.Extent, committed *wire.FileState) {
	state := *d.base.state
	if d.hasEdge {
		state.Size, state.BlockCount = d.length, format.GetBlockCount(d.length)
		state.edgeWriteID, state.edgeKeyEpoch = getLastWriteID(extents), extents[len(extents)-1].KeyEpoch
	}
	state.Generation, state.CommitTime = committed.GetGeneration(), time.Unix(0, committed.GetCommitTimeNs())
	state.StoredBlockCount, state.ResealCount = committed.GetStoredBlockCount(), 0
	state.writerSession, state.previousWriterGeneration = committed.GetWriterSession(), committed.GetPreviousWriterGeneration()
	f.lastState.Store(&state)
	f.cacheCommittedMap(d, extents, state.Generation)

	for _, written := range extents {
		end := written.FirstBlock + uint64(written.BlockCount)
		for index := end - min(uint64(written.BlockCount), maxCachedBlocks); index < end; index++ {
			if plaintext, ok := d.blocks[index]; ok {
				if d.aliasesData {
					plaintext = slices.Clone(plaintext)
				}
				f.engine.blocks.setBlock(f.getBlockKey(index), block{writeID: format.WriteID(written.WriteId), plaintext: plaintext})
			}
		}
	}
}
