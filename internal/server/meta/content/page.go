package content

import (
	"encoding/binary"
	"sort"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// pageBlocks is the number of blocks in a page. It divides format.FragmentBlocks, so that a stored
// extent never crosses a window. journal/block-maps.md compares other values.
const pageBlocks = 64

// extent maps the blocks [first, end) of one page to a write ID.
type extent struct {
	first, end uint64
	// born is the generation that wrote the blocks.
	born     uint64
	keyEpoch uint32
	writeID  format.WriteID
}

// encodedExtentSize covers the offsets of the first and last block in the page (1 byte each), born
// (8), keyEpoch (4) and writeID.
const encodedExtentSize = 1 + 1 + 8 + 4 + format.IDSize

// clip returns the part of e within [first, end), which can be empty.
func (e extent) clip(first, end uint64) extent {
	e.first, e.end = max(e.first, first), min(e.end, end)
	return e
}

func (e extent) isEmpty() bool { return e.first >= e.end }

// getMask has a bit for each block of e, by its offset in the page.
func (e extent) getMask() uint64 { return (1<<(e.end-e.first) - 1) << (e.first % pageBlocks) }

// appendTo encodes e, unless it is empty.
func (e extent) appendTo(buffer []byte) []byte {
	if e.isEmpty() {
		return buffer
	}
	buffer = append(buffer, byte(e.first%pageBlocks), byte((e.end-1)%pageBlocks))
	buffer = binary.BigEndian.AppendUint64(buffer, e.born)
	buffer = binary.BigEndian.AppendUint32(buffer, e.keyEpoch)
	return append(buffer, e.writeID[:]...)
}

// page is an immutable array of encoded extents, ascending and disjoint.
type page struct {
	firstBlock uint64
	data       []byte
}

func getPageStart(block uint64) uint64 { return block - block%pageBlocks }

func (p page) getCount() int { return len(p.data) / encodedExtentSize }

func (p page) getExtent(index int) extent {
	encoded := p.data[index*encodedExtentSize:][:encodedExtentSize]
	return extent{
		first:    p.firstBlock + uint64(encoded[0]),
		end:      p.firstBlock + uint64(encoded[1]) + 1,
		born:     binary.BigEndian.Uint64(encoded[2:]),
		keyEpoch: binary.BigEndian.Uint32(encoded[10:]),
		writeID:  format.WriteID(encoded[14:]),
	}
}

// findOverlap returns the indices [low, high) of the extents that overlap the blocks [first, end).
func (p page) findOverlap(first, end uint64) (low, high int) {
	low = sort.Search(p.getCount(), func(i int) bool { return p.firstBlock+uint64(p.data[i*encodedExtentSize+1]) >= first })
	for high = low; high < p.getCount() && p.firstBlock+uint64(p.data[high*encodedExtentSize]) < end; {
		high++
	}
	return low, high
}

// visitOverlap visits, in ascending order, the parts of extents within the blocks [first, end).
func (p page) visitOverlap(first, end uint64, visit func(extent)) {
	for low, high := p.findOverlap(first, end); low < high; low++ {
		visit(p.getExtent(low).clip(first, end))
	}
}

// replace returns a page in which the blocks [first, end) hold only inserted, which can be empty.
func (p page) replace(first, end uint64, inserted extent) page {
	low, high := p.findOverlap(first, end)
	var left, right extent
	if low < high {
		left = p.getExtent(low).clip(0, first)
		right = p.getExtent(high-1).clip(end, format.MaxBlockCount)
	}
	var buffer [3 * encodedExtentSize]byte
	middle := right.appendTo(inserted.appendTo(left.appendTo(buffer[:0])))
	before, after := p.data[:low*encodedExtentSize], p.data[high*encodedExtentSize:]
	data := make([]byte, len(before)+len(middle)+len(after))
	copy(data, before)
	copy(data[len(before):], middle)
	copy(data[len(before)+len(middle):], after)
	return page{firstBlock: p.firstBlock, data: data}
}
