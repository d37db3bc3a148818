package fragment

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

// A log record is a header followed by one slot per block. A slot is a checksum and a sealed block,
// so a block is read and verified with one I/O, and is erased without affecting its neighbors.
const (
	checksumSize     = 4
	recordHeaderSize = 1 + keySize + bitmapSize + operationSize + checksumSize
	slotSize         = checksumSize + format.SealedBlockSize
	maxRecordSize    = segmentlog.HeaderSize + recordHeaderSize + format.FragmentBlocks*slotSize
)

type recordKind byte

const (
	putRecord  recordKind = 1
	moveRecord recordKind = 2 // written by compaction
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type recordHeader struct {
	kind      recordKind
	key       Key
	blocks    Bitmap
	operation Operation
}

// getRecordSize returns the log space of a record that holds blocks.
func getRecordSize(blocks Bitmap) int64 {
	return segmentlog.HeaderSize + recordHeaderSize + int64(blocks.Count())*slotSize
}

// encode returns the parts of the record. sealedBlocks starts with the block at firstIndex.
func (h recordHeader) encode(sealedBlocks []byte, firstIndex int) [][]byte {
	blockCount := h.blocks.Count()
	data := append(make([]byte, 0, recordHeaderSize+blockCount*checksumSize), byte(h.kind))
	data = appendOperation(appendBitmap(appendKey(data, h.key), h.blocks), h.operation)
	data = binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
	keyChecksum := crc32.Checksum(data[1:1+keySize], castagnoli)
	parts := append(make([][]byte, 0, 1+2*blockCount), data)
	for index := range h.blocks.iterateIndices() {
		block := getBlock(sealedBlocks, index-firstIndex)
		data = binary.LittleEndian.AppendUint32(data, computeBlockChecksum(keyChecksum, index, block))
		parts = append(parts, data[len(data)-checksumSize:], block)
	}
	return parts
}

func decodeRecordHeader(data []byte) (recordHeader, bool) {
	const checksumOffset = recordHeaderSize - checksumSize
	if len(data) < recordHeaderSize || binary.LittleEndian.Uint32(data[checksumOffset:]) != crc32.Checksum(data[:checksumOffset], castagnoli) {
		return recordHeader{}, false
	}
	h := recordHeader{
		kind:      recordKind(data[0]),
		key:       decodeKey(data[1:]),
		blocks:    decodeBitmap(data[1+keySize:]),
		operation: decodeOperation(data[1+keySize+bitmapSize:]),
	}
	return h, (h.kind == putRecord || h.kind == moveRecord) && !h.blocks.IsEmpty()
}

// decodeSlots copies the valid blocks of slots, which start with the block at firstIndex, to the same
// iterateIndices of destination, and returns them.
func decodeSlots(key Key, firstIndex int, slots, destination []byte) (valid Bitmap) {
	keyChecksum := crc32.Checksum(appendKey(make([]byte, 0, keySize), key), castagnoli)
	for offset := range len(slots) / slotSize {
		slot := slots[offset*slotSize:][:slotSize]
		if binary.LittleEndian.Uint32(slot) == computeBlockChecksum(keyChecksum, firstIndex+offset, slot[checksumSize:]) {
			copy(getBlock(destination, offset), slot[checksumSize:])
			valid.Set(firstIndex + offset)
		}
	}
	return valid
}

// computeBlockChecksum covers the block's identity too, so that another intact block, as found in a
// recycled segment, fails it.
func computeBlockChecksum(keyChecksum uint32, index int, block []byte) uint32 {
	return crc32.Update(keyChecksum+uint32(index), castagnoli, block)
}

func getBlock(sealedBlocks []byte, index int) []byte {
	return sealedBlocks[index*format.SealedBlockSize:][:format.SealedBlockSize]
}
