package segmentlog

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// HeaderSize is the number of bytes that the log adds to each record.
const HeaderSize = 21

const headerChecksumOffset = HeaderSize - 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// header precedes each payload. It has a checksum of its own, so a scan can find the next record
// after damaged bytes and can skip payloads without reading them.
type header struct {
	version byte
	length  uint32
	// durableSize is the size of the segment that was synced before this record was written.
	durableSize     uint32
	payloadChecksum uint32
}

// encode writes the header of the record at offset of the segment with the given salt.
func (h header) encode(destination []byte, salt, offset uint32) {
	binary.LittleEndian.PutUint32(destination, salt)
	destination[4] = format.Version
	binary.LittleEndian.PutUint32(destination[5:], h.length)
	binary.LittleEndian.PutUint32(destination[9:], h.durableSize)
	binary.LittleEndian.PutUint32(destination[13:], h.payloadChecksum)
	checksum := crc32.Update(offset, castagnoli, destination[:headerChecksumOffset])
	binary.LittleEndian.PutUint32(destination[headerChecksumOffset:], checksum)
}

// decodeHeader reports whether data starts with a header that was written for salt and offset.
func decodeHeader(data []byte, salt, offset uint32) (header, bool) {
	if len(data) < HeaderSize || binary.LittleEndian.Uint32(data) != salt ||
		binary.LittleEndian.Uint32(data[headerChecksumOffset:]) != crc32.Update(offset, castagnoli, data[:headerChecksumOffset]) {
		return header{}, false
	}
	h := header{
		version:         data[4],
		length:          binary.LittleEndian.Uint32(data[5:]),
		durableSize:     binary.LittleEndian.Uint32(data[9:]),
		payloadChecksum: binary.LittleEndian.Uint32(data[13:]),
	}
	return h, h.length <= MaxRecordSize && h.durableSize <= offset
}

// getRecordSize returns the size of the header and its payload.
func (h header) getRecordSize() int64 { return HeaderSize + int64(h.length) }
