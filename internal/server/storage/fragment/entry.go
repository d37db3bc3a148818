package fragment

import (
	"encoding/binary"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

// Info is the state of a fragment. Its bitmaps are empty if the fragment is not stored.
type Info struct {
	Key Key
	// Live holds the readable blocks.
	Live Bitmap
	// Unconfirmed holds the live or damaged blocks that are not yet known to be referenced.
	Unconfirmed Bitmap
	// Damaged holds the blocks that were live until they failed verification. Their bytes stay on the disk.
	Damaged Bitmap
	// Operation and PutTime are set while Unconfirmed is not empty.
	Operation Operation
	PutTime   time.Time
}

// location is a log record that holds live or damaged blocks of a fragment.
type location struct {
	position segmentlog.Position
	stored   Bitmap // the blocks that the record has slots for
	live     Bitmap // a non-empty subset of stored: the blocks, live or damaged, whose current copy is here
}

// getSlotOffset returns the offset of a block's slot in the record's payload.
func (l location) getSlotOffset(index int) int {
	return recordHeaderSize + l.stored.And(NewBitmap(0, index)).Count()*slotSize
}

// entry is the index value of a fragment. The zero value is an absent fragment.
type entry struct {
	locations   []location // with disjoint live blocks
	unconfirmed Bitmap
	damaged     Bitmap // a flag: the block keeps its location, unless MarkDamaged has discarded it
	operation   Operation
	putTime     int64 // Unix nanoseconds
}

// entryFlags tell which index keys an entry has.
type entryFlags byte

const (
	isPresent entryFlags = 1 << iota
	hasUnconfirmed
	hasDamaged
)

func (e *entry) getFlags() (flags entryFlags) {
	if len(e.locations) > 0 {
		flags |= isPresent
	}
	if !e.unconfirmed.IsEmpty() {
		flags |= hasUnconfirmed
	}
	if !e.damaged.IsEmpty() {
		flags |= isPresent | hasDamaged
	}
	return flags
}

// getLocated returns the blocks that have a location.
func (e *entry) getLocated() (located Bitmap) {
	for index := range e.locations {
		located = located.Or(e.locations[index].live)
	}
	return located
}

func (e *entry) getLive() Bitmap { return e.getLocated().AndNot(e.damaged) }

// getLiveAt returns the blocks whose current copy is in the record at position.
func (e *entry) getLiveAt(position segmentlog.Position) Bitmap {
	for index := range e.locations {
		if l := &e.locations[index]; l.position == position {
			return l.live
		}
	}
	return Bitmap{}
}

func (e *entry) getInfo(key Key) Info {
	info := Info{Key: key, Live: e.getLive(), Unconfirmed: e.unconfirmed, Damaged: e.damaged}
	if !e.unconfirmed.IsEmpty() {
		info.Operation, info.PutTime = e.operation, time.Unix(0, e.putTime)
	}
	return info
}

// dropLocations removes blocks from the locations.
func (e *entry) dropLocations(blocks Bitmap) {
	kept := e.locations[:0]
	for _, l := range e.locations {
		if l.live = l.live.AndNot(blocks); !l.live.IsEmpty() {
			kept = append(kept, l)
		}
	}
	e.locations = kept
}

// addLocation makes added the location of its live blocks.
func (e *entry) addLocation(added location) {
	e.dropLocations(added.live)
	e.locations = append(e.locations, added)
}

// removeBlocks removes every trace of blocks.
func (e *entry) removeBlocks(blocks Bitmap) {
	e.dropLocations(blocks)
	e.unconfirmed, e.damaged = e.unconfirmed.AndNot(blocks), e.damaged.AndNot(blocks)
}

// In an encoded entry, a bitmap is a run count and that many (first index, length - 1) byte pairs.
func appendRuns(data []byte, b Bitmap) []byte {
	countIndex := len(data)
	data = append(data, 0)
	for first, count := range b.Runs() {
		data = append(data, byte(first), byte(count-1))
		data[countIndex]++
	}
	return data
}

// appendEntry encodes, in order:
//
//  1. the damaged blocks, and then the unconfirmed blocks;
//  2. if there are unconfirmed blocks, the operation (28 bytes) and the put time (8 bytes, Unix nanoseconds);
//  3. for each record with live or damaged blocks: its segment and offset, the blocks that it stores, and those whose
//     current copy it holds.
func appendEntry(data []byte, e *entry) []byte {
	data = appendRuns(appendRuns(data, e.damaged), e.unconfirmed)
	if !e.unconfirmed.IsEmpty() {
		data = binary.LittleEndian.AppendUint64(appendOperation(data, e.operation), uint64(e.putTime))
	}
	for _, l := range e.locations {
		data = binary.AppendUvarint(data, l.position.Segment)
		data = binary.AppendUvarint(data, uint64(l.position.Offset))
		data = appendRuns(appendRuns(data, l.stored), l.live)
	}
	return data
}

func decodeEntry(data []byte) (e entry, err error) {
	d := decoder{data: data}
	e.damaged, e.unconfirmed = d.readRuns(), d.readRuns()
	if !e.unconfirmed.IsEmpty() {
		e.operation = decodeOperation(d.readBytes(operationSize))
		e.putTime = int64(binary.LittleEndian.Uint64(d.readBytes(8)))
	}
	for seen := (Bitmap{}); len(d.data) > 0 && !d.failed; {
		l := location{position: d.readPosition(), stored: d.readRuns(), live: d.readRuns()}
		if l.live.IsEmpty() || l.live.And(l.stored).AndNot(seen) != l.live {
			d.failed = true
		}
		seen = seen.Or(l.live)
		e.locations = append(e.locations, l)
	}
	return e, d.finish("entry")
}

// decoder reads an index value. Past the end of data it sets failed and returns zeros.
type decoder struct {
	data   []byte
	failed bool
}

func (d *decoder) readBytes(length int) []byte {
	if length > len(d.data) {
		d.failed = true
		return make([]byte, length)
	}
	field := d.data[:length]
	d.data = d.data[length:]
	return field
}

func (d *decoder) readUvarint() uint64 {
	value, length := binary.Uvarint(d.data)
	if length <= 0 {
		d.failed = true
		return 0
	}
	d.data = d.data[length:]
	return value
}

func (d *decoder) readInt() int64 { return int64(d.readUvarint()) }

func (d *decoder) readPosition() segmentlog.Position {
	return segmentlog.Position{Segment: d.readUvarint(), Offset: uint32(d.readUvarint())}
}

func (d *decoder) readRuns() (b Bitmap) {
	for range d.readBytes(1)[0] {
		run := d.readBytes(2)
		b = b.Or(NewBitmap(int(run[0]), int(run[1])+1))
	}
	return b
}

func (d *decoder) finish(valueName string) error {
	if d.failed || len(d.data) > 0 {
		return errcode.New(errcode.Corrupt, "fragment index has a malformed %s", valueName)
	}
	return nil
}

func encodeIntegers(values ...int64) (data []byte) {
	for _, value := range values {
		data = binary.AppendUvarint(data, uint64(value))
	}
	return data
}
