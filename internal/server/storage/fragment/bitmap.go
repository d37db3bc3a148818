package fragment

import (
	"encoding/binary"
	"iter"
	"math/bits"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

const bitmapSize = format.FragmentBlocks / 8

// Bitmap is a set of blocks of one window. Bit i stands for the block Window*FragmentBlocks + i. It is not an array,
// because the compiler keeps those in memory, where each copy waits for the stores before it.
type Bitmap struct{ word0, word1, word2, word3 uint64 }

// The four words must hold exactly one window.
var _ [format.FragmentBlocks]struct{} = [4 * 64]struct{}{}

func (b Bitmap) getWords() [4]uint64 { return [...]uint64{b.word0, b.word1, b.word2, b.word3} }

// getMaskBelow returns the bits of one word below index, which may be out of range.
func getMaskBelow(index int) uint64 { return 1<<uint(max(index, 0)) - 1 }

func newBitmapBelow(end int) Bitmap {
	return Bitmap{getMaskBelow(end), getMaskBelow(end - 64), getMaskBelow(end - 128), getMaskBelow(end - 192)}
}

// NewBitmap returns the set of count bits from first on.
func NewBitmap(first, count int) Bitmap {
	return newBitmapBelow(first + count).AndNot(newBitmapBelow(first))
}

// Has reports whether bit index is set.
func (b Bitmap) Has(index int) bool { return b.getWords()[index/64]&(1<<(index%64)) != 0 }

// Set sets bit index.
func (b *Bitmap) Set(index int) { *b = b.Or(NewBitmap(index, 1)) }

// IsEmpty reports whether no bit is set.
func (b Bitmap) IsEmpty() bool { return b.word0|b.word1|b.word2|b.word3 == 0 }

// Count returns the number of set bits.
func (b Bitmap) Count() int {
	return bits.OnesCount64(b.word0) + bits.OnesCount64(b.word1) + bits.OnesCount64(b.word2) + bits.OnesCount64(b.word3)
}

// And returns the intersection.
func (b Bitmap) And(other Bitmap) Bitmap {
	return Bitmap{b.word0 & other.word0, b.word1 & other.word1, b.word2 & other.word2, b.word3 & other.word3}
}

// Or returns the union.
func (b Bitmap) Or(other Bitmap) Bitmap {
	return Bitmap{b.word0 | other.word0, b.word1 | other.word1, b.word2 | other.word2, b.word3 | other.word3}
}

// AndNot returns the difference.
func (b Bitmap) AndNot(other Bitmap) Bitmap {
	return Bitmap{b.word0 &^ other.word0, b.word1 &^ other.word1, b.word2 &^ other.word2, b.word3 &^ other.word3}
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
			remaining = remaining.AndNot(newBitmapBelow(end))
		}
	}
}

// iterateIndices yields the index of each set bit.
func (b Bitmap) iterateIndices() iter.Seq[int] {
	return func(yield func(int) bool) {
		for word, value := range b.getWords() {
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
	switch {
	case b.word0 != 0:
		return bits.TrailingZeros64(b.word0)
	case b.word1 != 0:
		return 64 + bits.TrailingZeros64(b.word1)
	case b.word2 != 0:
		return 128 + bits.TrailingZeros64(b.word2)
	}
	return 192 + bits.TrailingZeros64(b.word3)
}

func appendBitmap(data []byte, b Bitmap) []byte {
	for _, word := range b.getWords() {
		data = binary.LittleEndian.AppendUint64(data, word)
	}
	return data
}

func decodeBitmap(data []byte) Bitmap {
	order := binary.LittleEndian
	return Bitmap{order.Uint64(data), order.Uint64(data[8:]), order.Uint64(data[16:]), order.Uint64(data[24:])}
}
