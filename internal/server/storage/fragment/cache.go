package fragment

import (
	"slices"
	"sync"
	"time"

	"github.com/bits-and-blooms/bitset"
)

const (
	// cachedEntrySize is the memory of a slot, with its share of the cells and of a commit.
	cachedEntrySize = 192
	// largeEntryWeight is the additional memory of a typical large entry, in slots.
	largeEntryWeight = 2
	// maxSecondChances bounds the referenced slots that one eviction passes over.
	maxSecondChances = 8
	// scanStepSize is the number of slots that background work visits while it holds the mutex.
	scanStepSize = 64
)

// cache holds recent index entries, and all changes since the last commit to Pebble. A fragment that is put, confirmed
// and deleted between two commits never reaches Pebble. The store's mutex guards it.
//
// A slot stays while it is changed, pinned or part of the running commit. So Pebble is current for every key without one.
type cache struct {
	slotTable
	largeEntries map[slotIndex]*entry // immutable entries
	maxSlotCount int
	evictionHand uint
	onEvict      func(Key)

	changes
	maxChangeCount int
	// unconfirmed has the slots with unconfirmed blocks.
	unconfirmed bitset.BitSet

	// commitCount counts the commits that have begun. commitBegun is signaled by each.
	commitCount uint64
	commitBegun sync.Cond
	// committing has the slots of the running commit, and uncopied those that it has yet to read. A slot that changes
	// before then is first added to copies.
	committing, uncopied bitset.BitSet
	copies               []slotCopy
	// omissionTime is the start of the running commit if that omits superseded entries, and otherwise zero.
	omissionTime time.Time
}

// changes is what the next commit writes.
type changes struct {
	changed      bitset.BitSet // of slots
	changedCount int
	// values holds the changes to the other tables by index key. A nil value is a deletion.
	values       map[string][]byte
	hasNewDamage bool
}

// slotCopy is a slot as of the start of a commit.
type slotCopy struct {
	slot
	index     slotIndex
	large     *entry
	isOmitted bool
}

func (c *cache) initialize(mutex sync.Locker, sizeBytes int64, onEvict func(Key)) {
	c.commitBegun.L, c.onEvict = mutex, onEvict
	c.maxSlotCount = int(min(max(sizeBytes/cachedEntrySize, 64), 1<<30))
	// The changes and the running commit leave half of the slots to be evicted.
	c.maxChangeCount = c.maxSlotCount / 4
	c.cells, c.largeEntries, c.values = make([]uint64, minCellCount), map[slotIndex]*entry{}, map[string][]byte{}
}

// isFull reports whether further changes must wait for a commit.
func (c *cache) isFull() bool { return c.changedCount+len(c.values) >= c.maxChangeCount }

func (c *cache) setValue(key, value []byte) { c.values[string(key)] = value }

// getEntry appends the locations of the entry to buffer.
func (c *cache) getEntry(index slotIndex, buffer []location) entry {
	s := c.getSlot(index)
	s.isReferenced = true
	if s.form != formLarge {
		return s.unpackEntry(buffer)
	}
	large := c.largeEntries[index]
	return entry{append(buffer, large.locations...), large.unconfirmed, large.damaged, large.operation, large.putTime}
}

// addEntry gives a slot to a key that has none, and whose entry in Pebble is e.
func (c *cache) addEntry(hash keyHash, key *Key, e *entry) slotIndex {
	for c.slotCount+largeEntryWeight*len(c.largeEntries) >= c.maxSlotCount {
		if !c.evictSlot() {
			break
		}
	}
	index := c.insertSlot(hash, key)
	c.storeEntry(index, e)
	c.getSlot(index).committedFlags = e.getFlags()
	return index
}

func (c *cache) storeEntry(index slotIndex, e *entry) {
	s := c.getSlot(index)
	if s.form == formLarge {
		delete(c.largeEntries, index)
	}
	stored := s.stored
	if s.packEntry(e); s.form == formLarge {
		c.largeEntries[index] = &entry{slices.Clone(e.locations), e.unconfirmed, e.damaged, e.operation, e.putTime}
	}
	if s.stored != stored || !s.canBeOmitted() {
		s.supersededMask = 0
	}
	c.unconfirmed.SetTo(uint(index), s.flags&hasUnconfirmed != 0)
}

// setEntry changes the entry of a slot, which it may free.
func (c *cache) setEntry(index slotIndex, e *entry) {
	if c.uncopied.Test(uint(index)) {
		c.copies = append(c.copies, c.copySlot(index))
	}
	c.storeEntry(index, e)
	s := c.getSlot(index)
	c.setChanged(index, s.flags|s.committedFlags != 0)
	c.hasNewDamage = c.hasNewDamage || s.flags&^s.committedFlags&hasDamaged != 0
	c.freeIfAbsent(index)
}

func (c *cache) setChanged(index slotIndex, isChanged bool) {
	if c.changed.Test(uint(index)) == isChanged {
		return
	}
	if c.changed.SetTo(uint(index), isChanged); isChanged {
		c.changedCount++
	} else {
		c.changedCount--
	}
}

func (c *cache) unpinSlot(index slotIndex) {
	c.getSlot(index).pinCount--
	c.freeIfAbsent(index)
}

func (c *cache) isEvictable(index slotIndex) bool {
	if c.changed.Test(uint(index)) || c.committing.Test(uint(index)) {
		return false
	}
	s := c.getSlot(index)
	return s.form != formFree && s.pinCount == 0
}

func (c *cache) freeIfAbsent(index slotIndex) {
	if c.getSlot(index).form == formAbsent && c.isEvictable(index) {
		c.removeSlot(index)
	}
}

// evictSlot frees a slot by the CLOCK algorithm, and reports whether any could be freed.
func (c *cache) evictSlot() bool {
	indexCount, chanceCount := uint(len(c.chunks)*slotsPerChunk), 0
	for range 2 * indexCount {
		c.evictionHand = (c.evictionHand + 1) % indexCount
		index := slotIndex(c.evictionHand)
		if !c.isEvictable(index) {
			continue
		}
		s := c.getSlot(index)
		if s.isReferenced && chanceCount < maxSecondChances {
			s.isReferenced, chanceCount = false, chanceCount+1
			continue
		}
		if s.form != formAbsent {
			c.onEvict(s.key)
		}
		c.storeEntry(index, &entry{})
		c.removeSlot(index)
		return true
	}
	return false
}

// beginCommit takes the changes. The caller reads their slots with copyCommitted, writes them, and calls finishCommit.
func (c *cache) beginCommit(omissionTime time.Time) (values map[string][]byte) {
	values, c.uncopied, c.omissionTime = c.values, c.changed, omissionTime
	c.uncopied.CopyFull(&c.committing)
	c.changes = changes{values: map[string][]byte{}}
	c.commitCount++
	c.commitBegun.Broadcast()
	return values
}

func (c *cache) copySlot(index slotIndex) slotCopy {
	s := c.getSlot(index)
	copied := slotCopy{slot: *s, index: index}
	if s.form == formLarge {
		copied.large = c.largeEntries[index]
	}
	if copied.isOmitted = !c.omissionTime.IsZero() && s.isSuperseded(c.omissionTime); copied.isOmitted {
		c.setChanged(index, true)
	} else {
		s.committedFlags, s.supersededMask = s.flags, 0
	}
	c.uncopied.Clear(uint(index))
	return copied
}

// copyCommitted appends more slots of the running commit to page, and none at the end. cursor starts at 0.
func (c *cache) copyCommitted(page []slotCopy, cursor *uint) []slotCopy {
	page, c.copies = append(page, c.copies...), nil
	for len(page) < scanStepSize {
		index, found := c.uncopied.NextSet(*cursor)
		if !found {
			break
		}
		page, *cursor = append(page, c.copySlot(slotIndex(index))), index
	}
	return page
}

// finishCommit lets the slots of the commit be evicted. Those of deleted entries await freeIfAbsent.
func (c *cache) finishCommit() { c.committing.ClearAll() }
