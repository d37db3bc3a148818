package content

import (
	"bytes"
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// A feed record is the total size of all earlier records (8 bytes), followed by changes:
//
//	kind, with flagNewFile (1) | file key (24), if flagNewFile | write ID (16) | first block (varint) | block count - 1 (1)
const (
	feedHeaderSize = 8
	flagNewFile    = 0x80
	// maxRecordChanges splits the changes of a huge commit, so that a record fits in a response.
	maxRecordChanges = 4096
)

// change is a wire.Change without pointers.
type change struct {
	kind       wire.Change_Kind
	file       FileKey
	writeID    format.WriteID
	first, end uint64
}

// extend appends next to c, and reports whether that is possible: they must be adjacent parts of
// one fragment.
func (c *change) extend(next change) bool {
	if c.end != next.first || next.first%format.FragmentBlocks == 0 ||
		c.kind != next.kind || c.writeID != next.writeID || c.file != next.file {
		return false
	}
	c.end = next.end
	return true
}

func (c change) makeRange() *wire.FragmentRange { return c.fillRange(new(wire.FragmentRange)) }

// fillRange returns destination, which then aliases c.
func (c *change) fillRange(destination *wire.FragmentRange) *wire.FragmentRange {
	destination.Volume, destination.File, destination.WriteId = uint64(c.file.Volume), c.file.File[:], c.writeID[:]
	destination.FirstBlock, destination.BlockCount = c.first, uint32(c.end-c.first)
	return destination
}

// convertChanges returns messages that alias changes, in two allocations.
func convertChanges(changes []change) []*wire.Change {
	if len(changes) == 0 {
		return nil
	}
	converted, messages := make([]*wire.Change, len(changes)), make([]struct {
		change wire.Change
		blocks wire.FragmentRange
	}, len(changes))
	for index := range messages {
		m := &messages[index]
		m.change.Kind, m.change.Range = changes[index].kind, changes[index].fillRange(&m.blocks)
		converted[index] = &m.change
	}
	return converted
}

// addChange records that an extent within one window became referenced or ceased to be.
func (b *Batch) addChange(kind wire.Change_Kind, file FileKey, e extent) {
	if count := int64(e.end - e.first); kind == wire.Change_ADDED {
		b.referencedDelta += count
	} else {
		b.referencedDelta -= count
	}
	b.feed.appendChange(change{kind: kind, file: file, writeID: e.writeID, first: e.first, end: e.end})
	if b.feed.changeCount == maxRecordChanges {
		b.Flush()
	}
}

// feedEncoder builds one feed record.
type feedEncoder struct {
	record      []byte
	last        change
	changeCount int
}

func (encoder *feedEncoder) appendChange(next change) {
	isFirst := encoder.changeCount == 0
	if isFirst {
		encoder.record = append(encoder.record[:0], make([]byte, feedHeaderSize)...)
	} else if encoder.last.extend(next) {
		encoder.record[len(encoder.record)-1] += byte(next.end - next.first)
		return
	}
	record := encoder.record
	if isFirst || next.file != encoder.last.file {
		record = next.file.appendTo(append(record, byte(next.kind)|flagNewFile))
	} else {
		record = append(record, byte(next.kind))
	}
	record = binary.AppendUvarint(append(record, next.writeID[:]...), next.first)
	record = append(record, byte(next.end-next.first-1))
	encoder.record, encoder.last = record, next
	encoder.changeCount++
}

// finishRecord returns the record, which follows earlierBytes of other records, and resets encoder.
func (encoder *feedEncoder) finishRecord(earlierBytes uint64) []byte {
	record := bytes.Clone(encoder.record)
	binary.BigEndian.PutUint64(record, earlierBytes)
	*encoder = feedEncoder{record: encoder.record}
	return record
}

// visitChanges decodes a record that feedEncoder built.
func visitChanges(record []byte, visit func(change)) {
	var current change
	for rest := record[feedHeaderSize:]; len(rest) > 0; {
		flags := rest[0]
		rest = rest[1:]
		if flags&flagNewFile != 0 {
			current.file, rest = decodeFileKey(rest), rest[fileKeySize:]
		}
		current.kind, current.writeID = wire.Change_Kind(flags&^flagNewFile), format.WriteID(rest)
		first, size := binary.Uvarint(rest[format.IDSize:])
		rest = rest[format.IDSize+size:]
		current.first, current.end = first, first+uint64(rest[0])+1
		rest = rest[1:]
		visit(current)
	}
}
