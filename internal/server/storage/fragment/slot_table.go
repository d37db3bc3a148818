package fragment

import "math/bits"

const (
	slotsPerChunk = 256
	minCellCount  = 64
)

// slotIndex identifies a slot for as long as it has one key.
type slotIndex uint32

const noSlot = ^slotIndex(0)

// slotTable is a hash table of slots with linear probing. Unlike a map it holds no pointers for the garbage
// collector to scan, its slots keep their indices, and the cache misses of several lookups can overlap.
type slotTable struct {
	chunks []*[slotsPerChunk]slot
	// A cell is 0, or has the hash in its high half and the slot's index plus 1 in its low half.
	cells       []uint64
	freeIndices []slotIndex
	slotCount   int // in use
}

func (t *slotTable) getSlot(index slotIndex) *slot {
	return &t.chunks[index/slotsPerChunk][index%slotsPerChunk]
}

func (t *slotTable) getHomeCell(hash uint32) int {
	return int(hash >> (32 - bits.TrailingZeros(uint(len(t.cells)))))
}

func (t *slotTable) getNextCell(cell int) int { return (cell + 1) & (len(t.cells) - 1) }

func (t *slotTable) findSlot(hash keyHash, key *Key) slotIndex {
	for cell := t.getHomeCell(uint32(hash)); t.cells[cell] != 0; cell = t.getNextCell(cell) {
		if index := slotIndex(t.cells[cell]) - 1; uint32(t.cells[cell]>>32) == uint32(hash) && t.getSlot(index).key == *key {
			return index
		}
	}
	return noSlot
}

// prefetchSlots loads the cells of hashes and then their slots. The result only keeps the loads from being omitted.
func (t *slotTable) prefetchSlots(hashes []keyHash) (sum uint64) {
	for _, hash := range hashes {
		sum += t.cells[t.getHomeCell(uint32(hash))]
	}
	for _, hash := range hashes {
		for cell := t.getHomeCell(uint32(hash)); t.cells[cell] != 0; cell = t.getNextCell(cell) {
			if uint32(t.cells[cell]>>32) == uint32(hash) {
				s := t.getSlot(slotIndex(t.cells[cell]) - 1)
				sum += uint64(s.key.Group) + uint64(s.form)
				break
			}
		}
	}
	return sum
}

// insertSlot adds an absent entry for a key that has no slot.
func (t *slotTable) insertSlot(hash keyHash, key *Key) slotIndex {
	if t.slotCount++; 2*t.slotCount > len(t.cells) {
		previous := t.cells
		t.cells = make([]uint64, 2*len(previous))
		for _, value := range previous {
			if value != 0 {
				t.insertCell(value)
			}
		}
	}
	if len(t.freeIndices) == 0 {
		t.chunks = append(t.chunks, new([slotsPerChunk]slot))
		for offset := range slotsPerChunk {
			t.freeIndices = append(t.freeIndices, slotIndex(len(t.chunks)*slotsPerChunk-1-offset))
		}
	}
	index := t.freeIndices[len(t.freeIndices)-1]
	t.freeIndices = t.freeIndices[:len(t.freeIndices)-1]
	*t.getSlot(index) = slot{key: *key, hash: uint32(hash), form: formAbsent}
	t.insertCell(uint64(uint32(hash))<<32 | uint64(index+1))
	return index
}

func (t *slotTable) insertCell(value uint64) {
	cell := t.getHomeCell(uint32(value >> 32))
	for t.cells[cell] != 0 {
		cell = t.getNextCell(cell)
	}
	t.cells[cell] = value
}

func (t *slotTable) removeSlot(index slotIndex) {
	s := t.getSlot(index)
	gap := t.getHomeCell(s.hash)
	for slotIndex(t.cells[gap]) != index+1 {
		gap = t.getNextCell(gap)
	}
	// A later cell moves into the gap unless its home lies between them, so that no search ends early.
	for cell, mask := t.getNextCell(gap), len(t.cells)-1; t.cells[cell] != 0; cell = t.getNextCell(cell) {
		if (cell-t.getHomeCell(uint32(t.cells[cell]>>32)))&mask >= (cell-gap)&mask {
			t.cells[gap], gap = t.cells[cell], cell
		}
	}
	t.cells[gap], s.form = 0, formFree
	t.freeIndices = append(t.freeIndices, index)
	t.slotCount--
}
