package kv

import (
	"cmp"
	"slices"
	"sync"

	"github.com/tidwall/btree"
)

// recordOverhead approximates the memory of a buffered record beyond its key and value.
const recordOverhead = 96

type record struct {
	key   string
	value []byte // nil for a deletion
}

// buffer holds the newest write to each key. A write costs one hash lookup. Keys are put in order
// only when a Scan needs them, and only those with the same first byte (journal/metadata-speed.md).
type buffer struct {
	records  map[string]*record
	sections [256]*bufferSection
	size     int64
}

// bufferSection holds the records whose keys start with one byte.
type bufferSection struct {
	// records is in the order of insertion.
	records []*record
	// mutex guards ordered, which holds a prefix of records, against concurrent Views.
	mutex   sync.Mutex
	ordered btree.Map[string, *record]
}

func newBuffer(expectedCount int) *buffer {
	return &buffer{records: make(map[string]*record, expectedCount)}
}

func getSectionIndex(key []byte) int {
	if len(key) == 0 {
		return 0
	}
	return int(key[0])
}

func (b *buffer) get(key []byte) (value []byte, ok bool) {
	if existing := b.records[string(key)]; existing != nil {
		return existing.value, true
	}
	return nil, false
}

func (b *buffer) put(key, value []byte) {
	if existing := b.records[string(key)]; existing != nil {
		b.size += int64(len(value) - len(existing.value))
		existing.value = value
		return
	}
	added, index := &record{string(key), value}, getSectionIndex(key)
	if b.sections[index] == nil {
		b.sections[index] = new(bufferSection)
	}
	b.records[added.key] = added
	b.sections[index].records = append(b.sections[index].records, added)
	b.size += int64(len(key) + len(value) + recordOverhead)
}

// listSorted returns the records in key order. It takes no lock, so it does not delay a Scan.
func (b *buffer) listSorted() []*record {
	sorted := make([]*record, 0, len(b.records))
	for _, section := range b.sections {
		if section != nil {
			sorted = append(sorted, section.records...)
			slices.SortFunc(sorted[len(sorted)-len(section.records):], func(a, b *record) int { return cmp.Compare(a.key, b.key) })
		}
	}
	return sorted
}

// newIterator completes the tree, which then stays unchanged until the next put.
func (section *bufferSection) newIterator() btree.MapIter[string, *record] {
	section.mutex.Lock()
	defer section.mutex.Unlock()
	for _, added := range section.records[section.ordered.Len():] {
		section.ordered.Set(added.key, added)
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
	var iterator btree.MapIter[string, *record]
	valid := false
	return func() (key, value []byte, err error) {
		for ; !valid && len(sections) > 0; sections = sections[1:] {
			if sections[0] != nil {
				iterator = sections[0].newIterator()
				valid = iterator.Seek(string(lower))
			}
		}
		if !valid || upper != nil && iterator.Key() >= string(upper) {
			return nil, nil, nil
		}
		current := iterator.Value()
		valid = iterator.Next()
		return append([]byte{}, current.key...), current.value, nil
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
