package fragment

import (
	"encoding/binary"
	"iter"
	"math/bits"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

const bitmapSize = format.FragmentBlocks / 8

// Bitmap is a set of blocks of one window. Bit i stands for the block Window*FragmentBlocks + i.
type Bitmap [format.FragmentBlocks / 64]uint64

// NewBitmap returns the set of count bits from first on.
func NewBitmap(first, count int) (b Bitmap) {
	if low := uint(first) % 64; uint(first) < format.FragmentBlocks && uint(count) <= 64-low {
		b[first/64] = (1<<uint(count) - 1) << low
		return b
	}
	for word := range b {
		low, high := max(first-64*word, 0), min(first+count-64*word, 64)
		if low < high {
			b[word] = (1<<(high-low) - 1) << low
		}
	}
	return b
}

// Has reports whether bit index is set.
func (b Bitmap) Has(index int) bool { return b[index/64]&(1<<(index%64)) != 0 }

// Set sets bit index.
func (b *Bitmap) Set(index int) { b[index/64] |= 1 << (index % 64) }

// IsEmpty reports whether no bit is set.
func (b Bitmap) IsEmpty() bool { return b[0]|b[1]|b[2]|b[3] == 0 }

// Count returns the number of set bits.
func (b Bitmap) Count() (count int) {
	for _, word := range b {
		count += bits.OnesCount64(word)
	}
	return count
}

// And returns the intersection.
func (b Bitmap) And(other Bitmap) Bitmap {
	return Bitmap{b[0] & other[0], b[1] & other[1], b[2] & other[2], b[3] & other[3]}
}

// Or returns the union.
func (b Bitmap) Or(other Bitmap) Bitmap {
	return Bitmap{b[0] | other[0], b[1] | other[1], b[2] | other[2], b[3] | other[3]}
}

// AndNot returns the difference.
func (b Bitmap) AndNot(other Bitmap) Bitmap {
	return Bitmap{b[0] &^ other[0], b[1] &^ other[1], b[2] &^ other[2], b[3] &^ other[3]}
}

// Runs yields the first index and the length of each run of set bits.
func (b Bitmap) Runs() iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for remaining := b; !remaining.IsEmpty(); {
			first := remaining.findFirst()
			end := NewBitmap(first, format.FragmentBlocks).AndNot(remaining).findFirst()
			if !yield(first, end-first) {
				return
			}
			remaining = remaining.AndNot(NewBitmap(first, end-first))
		}
	}
}

// iterateIndices yields the index of each set bit.
func (b Bitmap) iterateIndices() iter.Seq[int] {
	return func(yield func(int) bool) {
		for word, value := range b {
			for ; value != 0; value &= value - 1 {
				if !yield(64*word + bits.TrailingZeros64(value)) {
					return
				}
			}
		}
	}
}

// findFirst returns the index of the first set bit, or FragmentBlocks.
func (b Bitmap) findFirst() int {
	for word, value := range b {
		if value != 0 {
			return 64*word + bits.TrailingZeros64(value)
		}
	}
	return format.FragmentBlocks
}

func appendBitmap(data []byte, b Bitmap) []byte {
	for _, word := range b {
		data = binary.LittleEndian.AppendUint64(data, word)
	}
	return data
}

func decodeBitmap(data []byte) (b Bitmap) {
	for word := range b {
		b[word] = binary.LittleEndian.Uint64(data[8*word:])
	}
	return b
}
