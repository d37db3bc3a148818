package content

import (
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxCachedBlocks is the most blocks that one call adds to the cache. Larger calls are sequential
// transfers, which would only evict the blocks that small writes need.
const maxCachedBlocks = 32

type blockKey struct {
	volume format.VolumeID
	file   format.FileID
	index  uint64
}

// The queues of the 2Q policy. queueEvicted has the keys that have left queueRecent, without their plaintext.
const (
	queueRecent = iota
	queueFrequent
	queueEvicted
	queueCount
)

// blockCache holds the version of each block that this client saw last, which may be stale. It prefers
// blocks that several operations have used, so one-time accesses do not evict those that small writes need.
// An operation accesses a block several times, and only useBlock counts.
//
// Plaintext is copied in and out, so a full cache reuses its memory and allocates nothing.
type blockCache struct {
	capacity int

	mutex   sync.Mutex
	entries cacheIndex
	// queues has the sentinel of each circular list. Its next is the newest entry.
	queues  [queueCount]cacheEntry
	lengths [queueCount]int
}

type cacheEntry struct {
	key          blockKey
	nextInBucket *cacheEntry
	// plaintext is nil in queueEvicted.
	plaintext *[format.BlockSize]byte
	writeID   format.WriteID

	hash           uint64
	previous, next *cacheEntry
	queue          int
}

func newBlockCache(capacityBytes int64) *blockCache {
	c := &blockCache{capacity: max(int(capacityBytes/format.BlockSize), 1)}
	for queue := range c.queues {
		sentinel := &c.queues[queue]
		sentinel.previous, sentinel.next = sentinel, sentinel
	}
	return c
}

// useBlock counts as a repeated use, and copies the block to destination, which may be nil. An operation calls it
// before it adds the block.
func (c *blockCache) useBlock(key blockKey, destination []byte) (_ format.WriteID, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.findLocked(key)
	if entry == nil {
		return format.WriteID{}, false
	}
	c.unlinkLocked(entry)
	c.linkLocked(entry, queueFrequent)
	copy(destination, entry.plaintext[:])
	return entry.writeID, true
}

func (c *blockCache) peekVersion(key blockKey) (_ format.WriteID, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.findLocked(key); entry != nil {
		return entry.writeID, true
	}
	return format.WriteID{}, false
}

// copyVersion copies the block to destination, which may be nil, if the cached version is writeID.
func (c *blockCache) copyVersion(key blockKey, writeID format.WriteID, destination []byte) (isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.findLocked(key)
	if isCached = entry != nil && entry.writeID == writeID; isCached {
		copy(destination, entry.plaintext[:])
	}
	return isCached
}

// setBlock copies the format.BlockSize bytes of plaintext.
func (c *blockCache) setBlock(key blockKey, writeID format.WriteID, plaintext []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.entries.findEntry(key)
	if entry == nil || entry.plaintext == nil {
		entry = c.addLocked(key, entry)
	}
	entry.writeID = writeID
	copy(entry.plaintext[:], plaintext[:format.BlockSize])
}

// trim evicts all but keptCount blocks.
func (c *blockCache) trim(keptCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.countBlocksLocked() > keptCount {
		c.evictLocked(keptCount, true)
	}
	for c.lengths[queueEvicted] > keptCount {
		c.removeOldestLocked(queueEvicted)
	}
}

func (c *blockCache) findLocked(key blockKey) *cacheEntry {
	if entry := c.entries.findEntry(key); entry != nil && entry.plaintext != nil {
		return entry
	}
	return nil
}

func (c *blockCache) countBlocksLocked() int {
	return c.lengths[queueRecent] + c.lengths[queueFrequent]
}

// addLocked takes the key's entry in queueEvicted, or nil.
func (c *blockCache) addLocked(key blockKey, entry *cacheEntry) *cacheEntry {
	queue := queueRecent
	if entry != nil {
		queue = queueFrequent
		c.unlinkLocked(entry)
	}
	var plaintext *[format.BlockSize]byte
	var spare *cacheEntry
	if c.countBlocksLocked() < c.capacity {
		plaintext = new([format.BlockSize]byte)
	} else {
		plaintext, spare = c.evictLocked(c.capacity, entry != nil)
	}
	if entry == nil {
		if entry = spare; entry == nil {
			entry = new(cacheEntry)
		}
		entry.key = key
		c.entries.addEntry(entry)
	}
	entry.plaintext = plaintext
	c.linkLocked(entry, queue)
	return entry
}

// evictLocked returns the memory of one block, and an unused entry or nil. queueRecent keeps a quarter of capacity. With as
// many evicted keys as blocks, any working set that fits replaces the previous one.
func (c *blockCache) evictLocked(capacity int, isForFrequent bool) (plaintext *[format.BlockSize]byte, spare *cacheEntry) {
	recentCount, recentLimit := c.lengths[queueRecent], capacity/4
	if recentCount == 0 || recentCount < recentLimit || recentCount == recentLimit && isForFrequent {
		spare = c.removeOldestLocked(queueFrequent)
		return spare.plaintext, spare
	}
	oldest := c.queues[queueRecent].previous
	plaintext, oldest.plaintext = oldest.plaintext, nil
	c.unlinkLocked(oldest)
	if c.linkLocked(oldest, queueEvicted); c.lengths[queueEvicted] > c.capacity {
		spare = c.removeOldestLocked(queueEvicted)
	}
	return plaintext, spare
}

func (c *blockCache) removeOldestLocked(queue int) *cacheEntry {
	oldest := c.queues[queue].previous
	c.unlinkLocked(oldest)
	c.entries.removeEntry(oldest)
	return oldest
}

func (c *blockCache) linkLocked(entry *cacheEntry, queue int) {
	sentinel := &c.queues[queue]
	entry.queue, entry.previous, entry.next = queue, sentinel, sentinel.next
	entry.next.previous, sentinel.next = entry, entry
	c.lengths[queue]++
}

func (c *blockCache) unlinkLocked(entry *cacheEntry) {
	entry.previous.next, entry.next.previous = entry.next, entry.previous
	c.lengths[entry.queue]--
}

// recordUse counts a read of the blocks first to end-1 as a use of those that are cached.
func (f *file) recordUse(first, end uint64) {
	for index := first; index < min(end, first+maxCachedBlocks); index++ {
		f.engine.blocks.useBlock(f.getBlockKey(index), nil)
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
	if previous := f.lastState.Swap(&state); previous != nil {
		f.detectForeignChange(previous, &state)
	}
	f.cacheCommittedMap(d, extents, state.Generation)

	for _, written := range extents {
		end := written.FirstBlock + uint64(written.BlockCount)
		for _, cached := range d.blocks.getRange(end-min(uint64(written.BlockCount), maxCachedBlocks), end) {
			f.engine.blocks.setBlock(f.getBlockKey(cached.index), format.WriteID(written.WriteId), cached.plaintext)
		}
	}
}
