package kv

import "github.com/tidwall/btree"

// recordOverhead approximates the memory of a buffered record beyond its key and value.
const recordOverhead = 96

type record struct {
	key   string
	value []byte // nil for a deletion
}

// buffer holds the newest write to each key. Rewriting a key costs one hash lookup; only its first
// write touches the tree.
type buffer struct {
	records map[string]*record
	ordered *btree.Map[string, *record]
	size    int64
}

func newBuffer(expectedCount int) *buffer {
	return &buffer{records: make(map[string]*record, expectedCount), ordered: btree.NewMap[string, *record](16)}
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
	added := &record{string(key), value}
	b.records[added.key] = added
	b.ordered.Set(added.key, added)
	b.size += int64(len(key) + len(value) + recordOverhead)
}

func (b *buffer) newCursor(lower, upper []byte) cursor {
	iterator := b.ordered.Iter()
	valid := iterator.Seek(string(lower))
	return func() (key, value []byte, err error) {
		if !valid || upper != nil && iterator.Key() >= string(upper) {
			return nil, nil, nil
		}
		current := iterator.Value()
		valid = iterator.Next()
		return append([]byte{}, current.key...), current.value, nil
	}
}
