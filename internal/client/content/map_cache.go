package content

import (
	"math"
	"slices"
	"sort"
	"sync"
	"unsafe"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// regionBlocks is the unit in which maps are cached. A shard reads a stripe's map with one scan.
	regionBlocks = format.StripeBlocks
	// regionBytes is the memory of a region without extents, its LRU entry included.
	regionBytes = 256
	extentBytes = int64(unsafe.Sizeof(extent{}))
	// minMapCacheBytes holds one region with an extent per block. A smaller cache would load and evict it in a loop.
	minMapCacheBytes = regionBytes + 2*regionBlocks*extentBytes
	// requiredConfirmations is the number of consecutive lookups that must agree with a region after a
	// misprediction. A conflict costs about as much as that many lookups.
	requiredConfirmations = 4
)

// mapCache predicts block maps from those that the client has seen or committed. A prediction may be
// stale, so a lookup or the commit check validates every use.
type mapCache struct {
	mutex                    sync.Mutex
	regions                  *simplelru.LRU[blockKey, *mapRegion]
	usedBytes, capacityBytes int64
}

type mapRegion struct {
	// extents is ascending and disjoint. If isComplete is set, it is the map of the whole region, so its gaps are
	// holes. Otherwise it has only the extents that this client committed, and its gaps are unknown.
	extents    []extent
	isComplete bool
	// generation is that of the newest update.
	generation uint64
	// missCount counts the failed predictions of an incomplete region.
	missCount int
	// missingConfirmations is the number of lookups that must agree with the region before it predicts again.
	missingConfirmations int
}

// mapUpdate is the map of the blocks first to end-1 at a generation.
type mapUpdate struct {
	first, end uint64
	extents    []extent
	generation uint64
	// isObserved is set for the result of a lookup, which tests the prediction that it replaces.
	isObserved bool
}

func newMapCache(capacityBytes int64) *mapCache {
	c := &mapCache{capacityBytes: capacityBytes}
	// It fails only for a size below 1.
	c.regions, _ = simplelru.NewLRU(math.MaxInt, func(_ blockKey, region *mapRegion) { c.usedBytes -= region.getSize() })
	return c
}

// predictExtents returns the extents of the blocks first to end-1. If it has no prediction, it may name a
// region that is worth loading: one that has missed before, so that a single access loads nothing.
func (c *mapCache) predictExtents(f *file, first, end uint64) (extents []extent, isPredicted bool, regionsToLoad []uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.evictRegions(c.capacityBytes)
	isPredicted = true
	for start, count := range format.SplitRange(first, end-first, regionBlocks) {
		region := c.getRegion(f, start)
		isPredicted = isPredicted && region.isComplete && region.missingConfirmations == 0
		extents = appendClipped(extents, region.extents, start, start+count)
		if !region.isComplete {
			if region.missCount++; region.missCount%2 == 0 {
				regionsToLoad = append(regionsToLoad, start/regionBlocks)
			}
		}
	}
	return extents, isPredicted, regionsToLoad
}

// peekVersion returns the cached extent of one block, or the zero value. It ignores missingConfirmations.
func (c *mapCache) peekVersion(f *file, index uint64) extent {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if region, ok := c.regions.Peek(f.getBlockKey(index / regionBlocks)); ok {
		return findVersion(region.extents, index)
	}
	return extent{}
}

// applyUpdate completes the regions that an update covers, and changes the complete ones that it overlaps.
func (c *mapCache) applyUpdate(f *file, update mapUpdate) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.evictRegions(c.capacityBytes)
	for start, count := range format.SplitRange(update.first, update.end-update.first, regionBlocks) {
		// A commit can make a hole of hundreds of regions. Adding them all would evict regions that are in use.
		isInsideHole := !update.isObserved && len(update.extents) == 0 && update.first < start && start+count < update.end
		if isInsideHole && !c.regions.Contains(f.getBlockKey(start/regionBlocks)) {
			continue
		}
		region := c.getRegion(f, start)
		c.usedBytes -= region.getSize()
		region.applyUpdate(update, start, start+count)
		c.usedBytes += region.getSize()
	}
}

// recordMisprediction suspends the predictions for the regions of some blocks.
func (c *mapCache) recordMisprediction(f *file, indices []uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, index := range indices {
		if region, ok := c.regions.Peek(f.getBlockKey(index / regionBlocks)); ok {
			region.missingConfirmations = requiredConfirmations
		}
	}
}

// trim evicts all but the most recently used keptBytes.
func (c *mapCache) trim(keptBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.evictRegions(keptBytes)
}

// getRegion returns the region of a block, and adds an incomplete one if there is none.
func (c *mapCache) getRegion(f *file, index uint64) *mapRegion {
	key := f.getBlockKey(index / regionBlocks)
	region, ok := c.regions.Get(key)
	if !ok {
		region = new(mapRegion)
		c.regions.Add(key, region)
		c.usedBytes += region.getSize()
	}
	return region
}

func (c *mapCache) evictRegions(keptBytes int64) {
	for c.usedBytes > max(keptBytes, 0) {
		c.regions.RemoveOldest()
	}
}

// applyUpdate applies the part of an update that lies in the region: the blocks first to end-1.
func (r *mapRegion) applyUpdate(update mapUpdate, first, end uint64) {
	var updated, cached [4]extent
	extents, isWhole := appendClipped(updated[:0], update.extents, first, end), end-first == regionBlocks
	isOvertaken := update.generation < r.generation
	switch {
	case !update.isObserved:
		// A commit of this client always applies.
	case r.isComplete && isOvertaken, !r.isComplete && !isWhole:
		return // The lookup is older than the region, or too small to complete it.
	case r.isComplete && slices.Equal(extents, appendClipped(cached[:0], r.extents, first, end)):
		r.missingConfirmations = max(r.missingConfirmations-1, 0)
		return
	case r.isComplete:
		r.missingConfirmations = requiredConfirmations
	case isOvertaken:
		// This client committed while the lookup was in flight. A busy writer always does, so dropping the
		// result would leave its regions incomplete. The commits are applied on top instead.
		for _, committed := range r.extents {
			extents = replaceExtents(extents, committed.first, committed.end, []extent{committed})
		}
	}
	r.extents = replaceExtents(r.extents, first, end, extents)
	r.generation, r.isComplete = max(r.generation, update.generation), r.isComplete || isWhole
}

func (r *mapRegion) getSize() int64 { return regionBytes + int64(cap(r.extents))*extentBytes }

// replaceExtents replaces the blocks first to end-1 of ascending extents, in place.
func replaceExtents(extents []extent, first, end uint64, inserted []extent) []extent {
	low := sort.Search(len(extents), func(position int) bool { return extents[position].end >= first })
	high := sort.Search(len(extents), func(position int) bool { return extents[position].first > end })
	// Adjacent extents are included, so that the pieces of one write merge as they do in a lookup.
	var storage [4]extent
	merged := appendClipped(storage[:0], extents[low:high], 0, first)
	merged = appendClipped(merged, inserted, first, end)
	merged = appendClipped(merged, extents[low:high], end, math.MaxUint64)
	return slices.Replace(extents, low, high, merged...)
}
