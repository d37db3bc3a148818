package fragment

import "github.com/blindfs/blindfs/internal/server/segmentlog"

// slot is a cached index entry in two cache lines, without pointers. Nearly every entry is packed: it has one
// location and no damage, and each of its bitmaps is one run of blocks.
type slot struct {
	key       Key
	segment   uint64
	operation Operation
	putTime   int64 // or, once the entry is confirmed, when supersededMask last grew
	offset    uint32
	hash      uint32
	// pinCount is the number of log records that will change the entry once they are durable.
	pinCount                  uint32
	stored, live, unconfirmed blockRun
	form                      slotForm
	// flags are those of the entry, and committedFlags those of the entry at the last commit.
	flags, committedFlags entryFlags
	isReferenced          bool // since the eviction last passed the slot
	// supersededMask has a bit for each stored block that is about to be deleted.
	supersededMask uint16
}

type slotForm uint8

const (
	formFree slotForm = iota
	formAbsent
	formPacked
	formLarge // the entry is in cache.largeEntries
)

// blockRun is the blocks from first through last.
type blockRun struct{ first, last uint8 }

func (r blockRun) getBitmap() Bitmap { return NewBitmap(int(r.first), int(r.last-r.first)+1) }

// packRun reports whether b is one run.
func packRun(b Bitmap) (blockRun, bool) {
	first := b.findFirst()
	r := blockRun{uint8(first), uint8(first + b.Count() - 1)}
	return r, r.getBitmap() == b
}

// packEntry stores e, except that it sets only the form of a large entry.
func (s *slot) packEntry(e *entry) {
	if s.flags, s.form = e.getFlags(), formLarge; s.flags == 0 {
		s.form = formAbsent
	}
	if len(e.locations) != 1 || s.flags&hasDamaged != 0 {
		return
	}
	var isStoredRun, isLiveRun, isUnconfirmedRun bool
	l := &e.locations[0]
	s.stored, isStoredRun = packRun(l.stored)
	s.live, isLiveRun = packRun(l.live)
	s.unconfirmed, isUnconfirmedRun = packRun(e.unconfirmed)
	if isStoredRun && isLiveRun && (isUnconfirmedRun || s.flags&hasUnconfirmed == 0) {
		s.form, s.segment, s.offset, s.operation, s.putTime = formPacked, l.position.Segment, l.position.Offset, e.operation, e.putTime
	}
}

// unpackEntry returns the entry of a slot that is not large. It appends the location to buffer.
func (s *slot) unpackEntry(buffer []location) entry {
	if s.form != formPacked {
		return entry{locations: buffer}
	}
	position := segmentlog.Position{Segment: s.segment, Offset: s.offset}
	e := entry{locations: append(buffer, location{position, s.stored.getBitmap(), s.live.getBitmap()}), operation: s.operation, putTime: s.putTime}
	if s.flags&hasUnconfirmed != 0 {
		e.unconfirmed = s.unconfirmed.getBitmap()
	}
	return e
}
