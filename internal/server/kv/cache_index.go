package kv

const (
	// indexTableCount keeps each table short, because its growth holds the lock of its partition.
	indexTableCount = 32
	minIndexSlots   = 4
)

// cacheIndex maps the hash of an owner and a key to a record. A colliding key replaces it. A lookup costs one miss of the CPU's
// cache, where that of a Go map of this size costs three (journal/creation-cost.md).
type cacheIndex [indexTableCount]indexTable

// indexTable is a hash table with linear probing. Its length is 0 or a power of two, and at most 3/4 of it is used.
type indexTable struct {
	slots     []location
	usedCount int
}

// location is an index slot. It is free if owner is 0.
type location struct {
	hash, owner            uint64
	chunk, offset, keySize int32
	valueSize              int32 // -1 for an absent key
}

// getTable uses the bits above those that select the partition.
func (x *cacheIndex) getTable(hash uint64) *indexTable {
	return &x[hash/cachePartitionCount%indexTableCount]
}

// find returns nil if hash has no record.
func (x *cacheIndex) find(hash uint64) *location {
	if table := x.getTable(hash); table.usedCount > 0 {
		if found := table.findSlot(hash); found.owner != 0 {
			return found
		}
	}
	return nil
}

func (x *cacheIndex) put(added location) {
	table := x.getTable(added.hash)
	if 4*(table.usedCount+1) > 3*len(table.slots) {
		table.grow()
	}
	found := table.findSlot(added.hash)
	if found.owner == 0 {
		table.usedCount++
	}
	*found = added
}

// findSlot returns the slot of hash, or the free one in which it would be inserted.
func (t *indexTable) findSlot(hash uint64) *location {
	mask := uint64(len(t.slots) - 1)
	for index := hash >> 32; ; index++ {
		if found := &t.slots[index&mask]; found.owner == 0 || found.hash == hash {
			return found
		}
	}
}

func (t *indexTable) grow() {
	previous := t.slots
	t.slots = make([]location, max(2*len(previous), minIndexSlots))
	for _, moved := range previous {
		if moved.owner != 0 {
			*t.findSlot(moved.hash) = moved
		}
	}
}
