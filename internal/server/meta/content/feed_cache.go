package content

import (
	"cmp"
	"slices"

	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// maxReadChanges ends a cached response with the record that holds this many changes of all groups.
const maxReadChanges = 8192

// FeedCache indexes the newest records of a shard's change feed by placement group. Each record is
// decoded once for all storage servers, and outside the lock that blocks commits. Records are committed
// and immutable, so no entry is ever invalidated. It is safe for concurrent use.
type FeedCache struct {
	shard    Shard
	capacity int // in changes

	mutex failstop.Mutex
	// changes holds every change of the records in (startCursor, endCursor], in feed order.
	changes                []cachedChange
	startCursor, endCursor uint64
	// positions lists the changes of each group in ascending order. A position is an index into changes
	// plus evictedCount.
	positions    map[uint32][]int
	evictedCount int
	// digests holds the groups that were asked for. Each is valid at its cursor or at endCursor, whichever is later.
	digests map[uint32]groupDigest
}

type cachedChange struct {
	change
	sequence uint64
}

// NewFeedCache returns an empty cache that retains at most capacity changes between calls.
func (s Shard) NewFeedCache(capacity int) *FeedCache {
	return &FeedCache{shard: s, capacity: capacity, positions: map[uint32][]int{}, digests: map[uint32]groupDigest{}}
}

// ReadChanges reads the change feed from a cursor.
func (c *FeedCache) ReadChanges(view ViewFunc, request *wire.ReadChangesRequest) (*wire.ReadChangesResponse, error) {
	groups := slices.Compact(slices.Sorted(slices.Values(request.Groups)))
	for _, group := range groups {
		if err := c.shard.validateGroup(group); err != nil {
			return nil, err
		}
	}
	response := &wire.ReadChangesResponse{Cursor: request.Cursor}
	err := view(func(reader kv.Reader) error {
		totals := loadSummary(reader)
		response.NewestIndex, response.Trimmed = totals.newestSequence, request.Cursor < totals.trimmedSequence
		return nil
	})
	if err != nil {
		return nil, err
	}
	if response.Trimmed {
		// Reconciliation covers every earlier record, and a recent cursor is not trimmed again soon.
		response.Cursor = response.NewestIndex
	}
	if response.Cursor >= response.NewestIndex {
		return response, nil
	}

	changes, nextCursor, err := c.readCached(view, request.Cursor, groups)
	if err == nil && nextCursor == request.Cursor {
		changes, nextCursor, err = c.shard.scanChanges(view, request.Cursor, groups)
	}
	if err != nil {
		return nil, err
	}
	response.Changes = convertChanges(changes)
	// If a trim has just passed the cursor, it has not advanced, and the next call reports Trimmed.
	response.Cursor, response.More = nextCursor, nextCursor < response.NewestIndex
	response.NewestIndex = max(response.NewestIndex, nextCursor)
	return response, nil
}

// readCached returns the changes of groups in (cursor, nextCursor]. On a miss, nextCursor equals cursor.
func (c *FeedCache) readCached(view ViewFunc, cursor uint64, groups []uint32) (changes []change, nextCursor uint64, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cursor < c.startCursor {
		return nil, cursor, nil
	}
	defer c.evictChanges(c.capacity)
	if err := c.loadRecords(view); err != nil {
		return nil, cursor, err
	}
	if cursor >= c.endCursor {
		// The cache is more than one scan behind, as on a new leader, or a trim has passed its end.
		c.evictChanges(0)
		c.dropDigests(cursor)
		c.startCursor, c.endCursor = cursor, cursor
		return nil, cursor, nil
	}

	first := c.countChangesThrough(cursor)
	nextCursor = c.changes[min(first+maxReadChanges, len(c.changes))-1].sequence
	end := c.countChangesThrough(nextCursor)
	var selected []int
	for _, group := range groups {
		positions := c.positions[group]
		lower, _ := slices.BinarySearch(positions, c.evictedCount+first)
		upper, _ := slices.BinarySearch(positions, c.evictedCount+end)
		selected = append(selected, positions[lower:upper]...)
	}
	slices.Sort(selected)
	changes = make([]change, len(selected))
	for index, position := range selected {
		changes[index] = c.changes[position-c.evictedCount].change
	}
	return changes, nextCursor, nil
}

// countChangesThrough returns the number of cached changes with sequences up to cursor.
func (c *FeedCache) countChangesThrough(cursor uint64) int {
	count, _ := slices.BinarySearchFunc(c.changes, cursor+1, func(cached cachedChange, sequence uint64) int {
		return cmp.Compare(cached.sequence, sequence)
	})
	return count
}

// loadRecords appends one scan of the records that follow endCursor.
func (c *FeedCache) loadRecords(view ViewFunc) error {
	records, err := loadFeedRecords(view, c.endCursor)
	if err != nil {
		return err
	}
	for _, record := range records {
		c.endCursor++
		visitChanges(record, func(decoded change) {
			group := c.shard.getChangeGroup(decoded)
			c.positions[group] = append(c.positions[group], c.evictedCount+len(c.changes))
			c.changes = append(c.changes, cachedChange{decoded, c.endCursor})
			c.updateDigest(group, decoded)
		})
	}
	return nil
}

// evictChanges removes the oldest records, until at most maxCount changes remain.
func (c *FeedCache) evictChanges(maxCount int) {
	if len(c.changes) <= maxCount {
		return
	}
	c.startCursor = c.changes[len(c.changes)-maxCount-1].sequence
	count := c.countChangesThrough(c.startCursor)
	for _, evicted := range c.changes[:count] {
		group := c.shard.getChangeGroup(evicted.change)
		if c.positions[group] = c.positions[group][1:]; len(c.positions[group]) == 0 {
			delete(c.positions, group)
		}
	}
	c.changes, c.evictedCount = c.changes[count:], c.evictedCount+count
}
