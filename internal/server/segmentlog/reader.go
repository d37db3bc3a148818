package segmentlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/disk"
)

// scanWindowSize is the size of a sequential scan's reads.
const scanWindowSize = 64 << 10

// Replay calls visit with every durable record at or after from, in order. The payload is valid
// only during the call. A damaged record ends the replay with errcode.Corrupt.
func (l *Log) Replay(from Position, visit func(Position, []byte) error) error {
	for _, segment := range l.ListSegments() {
		if segment.Number < from.Segment {
			continue
		}
		err := l.useReader(segment.Number, scanWindowSize, func(r *segmentReader) error {
			for offset := int64(0); offset < r.size; {
				payload, err := r.readRecord(offset)
				if err != nil {
					return err
				}
				if position := r.getPosition(offset); position.Compare(from) >= 0 {
					if err := visit(position, payload); err != nil {
						return err
					}
				}
				offset += HeaderSize + int64(len(payload))
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// ReadRecord returns the verified payload of a durable record.
func (l *Log) ReadRecord(position Position) (payload []byte, err error) {
	err = l.useReader(position.Segment, 0, func(r *segmentReader) error {
		payload, err = r.readRecord(int64(position.Offset))
		return err
	})
	return payload, err
}

// ScanSegment calls visit with the first prefixSize bytes of each durable record of the segment
// from.Segment, starting at from.Offset. It is for payloads that have checksums of their own: it does
// not verify them, and it skips records whose header is damaged.
func (l *Log) ScanSegment(from Position, prefixSize int, visit func(position Position, prefix []byte) error) error {
	return l.useReader(from.Segment, scanWindowSize, func(r *segmentReader) error {
		return r.scanHeaders(int64(from.Offset), func(offset int64, h header) error {
			prefix, err := r.readBytes(offset+HeaderSize, min(prefixSize, int(h.length)))
			if err != nil {
				return err
			}
			return visit(r.getPosition(offset), prefix)
		})
	})
}

// ReadAt fills destination from offset of the payload of the record at position, without
// verification. If the segment is removed during the call, the bytes can be those of another record.
func (l *Log) ReadAt(position Position, offset int, destination []byte) error {
	_, h, err := l.acquireHandle(position.Segment)
	if err != nil {
		return err
	}
	_, err = h.file.ReadAt(destination, position.GetPayloadRange(offset, len(destination)).Offset)
	return errors.Join(err, h.release())
}

// TryReadAt is like ReadAt, but never waits for the disk. It reports whether it has filled destination.
func (l *Log) TryReadAt(position Position, offset int, destination []byte) bool {
	_, h, _ := l.acquireOpenHandle(position.Segment)
	if h == nil {
		return false
	}
	isComplete := disk.ReadCached(h.file, destination, position.GetPayloadRange(offset, len(destination)).Offset)
	return h.release() == nil && isComplete
}

func (l *Log) useReader(number uint64, windowSize int, use func(*segmentReader) error) error {
	segment, h, err := l.acquireHandle(number)
	if err != nil {
		return err
	}
	if err := use(&segmentReader{file: h.file, segment: segment, size: segment.Size, windowSize: windowSize}); err != nil {
		_ = h.release() // The first error is the one to report.
		return err
	}
	return h.release()
}

// segmentReader parses the first size bytes of a segment file.
type segmentReader struct {
	file         io.ReaderAt
	pages        *pageReader // nil unless it is file
	segment      Segment
	size         int64
	windowSize   int // the least number of bytes to read at once
	window       []byte
	windowOffset int64
}

func (r *segmentReader) getPosition(offset int64) Position {
	return Position{Segment: r.segment.Number, Offset: uint32(offset)}
}

// readBytes returns length bytes, or fewer at the end. They are valid until the next call.
func (r *segmentReader) readBytes(offset int64, length int) ([]byte, error) {
	remaining := max(r.size-offset, 0)
	length = int(min(int64(length), remaining))
	if offset < r.windowOffset || offset+int64(length) > r.windowOffset+int64(len(r.window)) {
		readSize := int(min(int64(max(length, r.windowSize)), remaining))
		r.window = slices.Grow(r.window[:0], readSize)[:readSize]
		count, err := r.file.ReadAt(r.window, offset)
		r.window, r.windowOffset = r.window[:count], offset
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
	}
	data := r.window[offset-r.windowOffset:]
	return data[:min(length, len(data))], nil
}

func (r *segmentReader) readHeader(offset int64) (header, error) {
	data, err := r.readBytes(offset, HeaderSize)
	if err != nil {
		return header{}, err
	}
	h, ok := decodeHeader(data, r.segment.salt, uint32(offset))
	if !ok {
		return header{}, errcode.New(errcode.Corrupt, "invalid record header at offset %d of %s", offset, r.segment.getName())
	}
	if h.version != format.Version {
		return header{}, errcode.New(errcode.UnsupportedVersion, "record at offset %d of %s has version %d, expected %d",
			offset, r.segment.getName(), h.version, format.Version)
	}
	return h, nil
}

func (r *segmentReader) readRecord(offset int64) ([]byte, error) {
	h, err := r.readHeader(offset)
	if err != nil {
		return nil, err
	}
	payload, err := r.readBytes(offset+HeaderSize, int(h.length))
	if err != nil {
		return nil, err
	}
	if len(payload) != int(h.length) || crc32.Checksum(payload, castagnoli) != h.payloadChecksum {
		return nil, errcode.New(errcode.Corrupt, "checksum mismatch in the record at offset %d of %s", offset, r.segment.getName())
	}
	return payload, nil
}

// scanHeaders calls visit with each valid header from offset on. After invalid bytes it continues at
// the next occurrence of the salt.
func (r *segmentReader) scanHeaders(offset int64, visit func(offset int64, h header) error) error {
	for offset+HeaderSize <= r.size {
		h, err := r.readHeader(offset)
		switch {
		case err == nil:
			err = visit(offset, h)
			offset += h.getRecordSize()
		case errors.Is(err, errcode.Corrupt):
			offset, err = r.findSalt(offset + 1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findSalt returns the offset of the next occurrence of the salt, or r.size.
func (r *segmentReader) findSalt(offset int64) (int64, error) {
	salt := binary.LittleEndian.AppendUint32(nil, r.segment.salt)
	for {
		data, err := r.readBytes(offset, scanWindowSize)
		if err != nil || len(data) < HeaderSize {
			return r.size, err
		}
		if index := bytes.Index(data, salt); index >= 0 {
			return offset + int64(index), nil
		}
		offset += int64(len(data) - len(salt) + 1)
	}
}
