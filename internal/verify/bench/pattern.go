package bench

import (
	"encoding/binary"
	"math/bits"
)

// pattern is the seed of an endless pseudorandom byte sequence with random access. The sequence has
// no zero byte, so data is never mistaken for a hole.
type pattern uint64

// zeros is the pattern of a hole.
const zeros pattern = 0

// getWord returns the 8 bytes at offset 8*index.
func (p pattern) getWord(index int64) uint64 {
	state := uint64(p) + uint64(index)*0x9e3779b97f4a7c15
	high, low := bits.Mul64(state, state^0xd1b54a32d192ed03)
	return (high ^ low) | 0x0101010101010101
}

// fill sets buffer to the bytes of the sequence at offset, and returns it.
func (p pattern) fill(buffer []byte, offset int64) []byte {
	if p == zeros {
		clear(buffer)
		return buffer
	}
	var word [8]byte
	index, rest := offset/8, buffer
	binary.LittleEndian.PutUint64(word[:], p.getWord(index))
	rest = rest[copy(rest, word[offset%8:]):]
	for index++; len(rest) >= 8; index, rest = index+1, rest[8:] {
		binary.LittleEndian.PutUint64(rest, p.getWord(index))
	}
	binary.LittleEndian.PutUint64(word[:], p.getWord(index))
	copy(rest, word[:])
	return buffer
}

// countMatching returns the length of the longest prefix of data that equals the sequence at offset.
func (p pattern) countMatching(data []byte, offset int64) int {
	var buffer [512]byte
	for start := 0; start < len(data); start += len(buffer) {
		actual := data[start:min(start+len(buffer), len(data))]
		expected := p.fill(buffer[:len(actual)], offset+int64(start))
		if string(actual) == string(expected) {
			continue
		}
		for index := range actual {
			if actual[index] != expected[index] {
				return start + index
			}
		}
	}
	return len(data)
}
