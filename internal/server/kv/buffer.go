package kv

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync"

	"github.com/tidwall/btree"
)

// recordOverhead approximates the memory of a buffered record beyond its key and value.
const recordOverhead = 96

var hashSeed = maphash.MakeSeed()

// hashKey returns the hash under which the buffers and the cache index key.
func hashKey(key []byte) uint64 { return maphash.Bytes(hashSeed, key) }

type record struct {
	value []byte // nil for a deletion
	key   []byte
	// keyStorage holds a short key, so that comparing it costs no further miss of the CPU's cache.
	keyStorage [48]byte
}

func compareRecords(a, b *record) int { return bytes.Compare(a.key, b.key) }

// buffer holds the newest write to each key. A write costs one hash lookup. Keys are put in order
// only when a Scan needs them, and only those with the same first byte (journal/metadata-speed.md).
type buffer struct {
	// slots is a hash table with linear probing. Its length is a power of two, and at most half of it is used.
	slots       []slot
	recordCount int
	sections    [256]*bufferSection
	size        int64
}

type slot struct {
	hash   uint64
	record *record // nil if the slot is free
}

// bufferSection holds the records whose keys start with one byte.
type bufferSection struct {
	// records is in the order of insertion.
	records []*record
	// mutex guards ordered, which holds a prefix of records, against concurrent Views.
	mutex   sync.Mutex
	ordered *btree.BTreeG[*record]
}

func newBuffer(expectedCount int) *buffer {
	return &buffer{slots: make([]slot, 2<<bits.Len(uint(expectedCount)))}
}

func getSectionIndex(key []byte) int {
	if len(key) == 0 {
		return 0
	}
	return int(key[0])
}

// findSlot returns the slot of key, or the free one in which it would be inserted.
func (b *buffer) findSlot(hash uint64, key []byte) *slot {
	mask := uint64(len(b.slots) - 1)
	for index := hash; ; index++ {
		if s := &b.slots[index&mask]; s.record == nil || s.hash == hash && bytes.Equal(s.record.key, key) {
			return s
		}
	}
}

func (b *buffer) get(hash uint64, key []byte) (value []byte, ok bool) {
	if b.recordCount == 0 {
		return nil, false
	}
	if existing := b.findSlot(hash, key).record; existing != nil {
		return existing.value, true
	}
	return nil, false
}

// undoRecord describes the state of a record before a put.
type undoRecord struct {
	record *record
	value  []byte
	isNew  bool
}

func (b *buffer) put(key, value []byte) undoRecord {
	b.growIfFull()
	hash := hashKey(key)
	found := b.findSlot(hash, key)
	if existing := found.record; existing != nil {
		previous := existing.value
		b.size += int64(len(value) - len(previous))
		existing.value = value
		return undoRecord{record: existing, value: previous}
	}
	added, index := &record{value: value}, getSectionIndex(key)
	added.key = append(added.keyStorage[:0], key...)
	if b.sections[index] == nil {
		b.sections[index] = new(bufferSection)
	}
	*found = slot{hash, added}
	b.recordCount++
	b.sections[index].records = append(b.sections[index].records, added)
	b.size += int64(len(key) + len(value) + recordOverhead)
	return undoRecord{record: added, isNew: true}
}

// undoPut reverts the last put that has not been reverted. No Scan may have followed that put.
func (b *buffer) undoPut(undo undoRecord) {
	changed := undo.record
	if !undo.isNew {
		b.size += int64(len(undo.value) - len(changed.value))
		changed.value = undo.value
		return
	}
	section := b.sections[getSectionIndex(changed.key)]
	section.records = section.records[:len(section.records)-1]
	b.recordCount--
	b.size -= int64(len(changed.key) + len(changed.value) + recordOverhead)

	// The records that follow in the same run may have probed past the freed slot, so they are inserted again.
	mask := uint64(len(b.slots) - 1)
	for index := hashKey(changed.key); b.slots[index&mask].record != nil; index++ {
		moved := b.slots[index&mask]
		if b.slots[index&mask] = (slot{}); moved.record != changed {
			b.insertSlot(moved)
		}
	}
}

// growIfFull makes room for one more record.
func (b *buffer) growIfFull() {
	if 2*b.recordCount < len(b.slots) {
		return
	}
	previous := b.slots
	b.slots = make([]slot, 2*len(previous))
	for _, moved := range previous {
		if moved.record != nil {
			b.insertSlot(moved)
		}
	}
}

// insertSlot adds a record whose key the table does not have.
func (b *buffer) insertSlot(added slot) {
	mask, index := uint64(len(b.slots)-1), added.hash
	for b.slots[index&mask].record != nil {
		index++
	}
	b.slots[index&mask] = added
}

// listSorted returns the records in key order. It takes no lock, so it does not delay a Scan.
func (b *buffer) listSorted() []*record {
	sorted := make([]*record, 0, b.recordCount)
	for _, section := range b.sections {
		if section != nil {
			sorted = append(sorted, section.records...)
			slices.SortFunc(sorted[len(sorted)-len(section.records):], compareRecords)
		}
	}
	return sorted
}

// newIterator completes the tree, which then stays unchanged until the next put.
func (section *bufferSection) newIterator() btree.IterG[*record] {
	section.mutex.Lock()
	defer section.mutex.Unlock()
	if section.ordered == nil {
		section.ordered = btree.NewBTreeGOptions(func(a, b *record) bool { return compareRecords(a, b) < 0 }, btree.Options{NoLocks: true})
	}
	for _, added := range section.records[section.ordered.Len():] {
		section.ordered.Load(added)
	}
	return section.ordered.Iter()
}

// newCursor requires upper to be nil or above lower.
func (b *buffer) newCursor(lower, upper []byte) cursor {
	end := len(b.sections)
	if upper != nil {
		if end = int(upper[0]); len(upper) > 1 || end == 0 {
			end++
		}
	}
	sections := b.sections[getSectionIndex(lower):end]
	var iterator btree.IterG[*record]
	valid := false
	return func() (key, value []byte, err error) {
		for ; !valid && len(sections) > 0; sections = sections[1:] {
			if sections[0] != nil {
				iterator = sections[0].newIterator()
				valid = iterator.Seek(&record{key: lower})
			}
		}
		if !valid || upper != nil && bytes.Compare(iterator.Item().key, upper) >= 0 {
			return nil, nil, nil
		}
		current := iterator.Item()
		valid = iterator.Next()
		return slices.Clip(current.key), current.value, nil
	}
}

// copyRange is like newCursor, but later puts do not affect the result.
func (b *buffer) copyRange(lower, upper []byte) cursor {
	var keys, values [][]byte
	next := b.newCursor(lower, upper)
	for key, value, _ := next(); key != nil; key, value, _ = next() {
		keys, values = append(keys, key), append(values, value)
	}
	return func() (key, value []byte, err error) {
		if len(keys) > 0 {
			key, value, keys, values = keys[0], values[0], keys[1:], values[1:]
		}
		return key, value, nil
	}
}
