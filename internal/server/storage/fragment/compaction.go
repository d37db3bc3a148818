package fragment

import (
	"cmp"
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

// minCompactionWindow is the number of bytes that compaction adds to one group commit when there
// are few puts.
const minCompactionWindow = 512 << 10

// compactor copies the live blocks of segments to the end of the log.
//
// It waits for the log after each window of bytes, which bounds the delay that it adds to a put. The
// window grows with the bytes put meanwhile, so that it keeps up with any rate of overwrites.
type compactor struct {
	store            *Store
	buffer           []byte
	movedBytes       int64
	remainingBytes   int64 // of the window
	putBytes         int64 // space.putBytes at the start of the window
	appendErr        error // set by log callbacks; read after a successful Sync
	usesReserveFiles bool
	// damagedRecords are the records of the current segment that could not be copied entirely.
	damagedRecords map[segmentlog.Position]Key
}

func (s *Store) newCompactor(usesReserveFiles bool) *compactor {
	return &compactor{store: s, usesReserveFiles: usesReserveFiles, remainingBytes: minCompactionWindow, putBytes: s.getSpace().putBytes}
}

// emptySegment leaves a sealed segment without live blocks. Its damaged blocks stay, and keep it from being removed.
func (c *compactor) emptySegment(ctx context.Context, victim candidate) error {
	s, segment := c.store, victim.Number
	if s.getSegmentUsage(segment).usedBytes == 0 {
		return nil
	}
	c.damagedRecords = map[segmentlog.Position]Key{}
	if c.buffer == nil {
		c.buffer = make([]byte, windowBytes)
	}
	err := s.log.SalvageSegment(segmentlog.Position{Segment: segment}, victim.Size, recordHeaderSize, func(position segmentlog.Position, prefix []byte) error {
		h, ok := decodeRecordHeader(prefix)
		s.mutex.Lock()
		isDead := s.deadRecords.hasRecord(position)
		s.mutex.Unlock()
		if !ok || isDead {
			return nil
		}
		return c.moveRecord(ctx, h.key, position)
	}, func(segmentlog.ByteRange) error { return nil })
	if err != nil && !isDataLoss(err) {
		return err
	}
	if isFinished, err := c.finishSegment(victim); isFinished || err != nil {
		return err
	}

	s.options.Logger.Warn("scanning the index for the fragments of a segment with damaged record headers", "segment", segment)
	if err := s.publishChanges(isAlwaysNeeded); err != nil {
		return err
	}
	err = s.visitEntries(nil, func(key Key, e *entry) error {
		for _, l := range e.locations {
			if l.position.Segment == segment {
				if err := c.moveRecord(ctx, key, l.position); err != nil {
					return err
				}
			}
		}
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	if isFinished, err := c.finishSegment(victim); isFinished || err != nil {
		return err
	}
	return errcode.New(errcode.Internal, "segment %d has a usage counter above the size of its blocks", segment)
}

func (s *Store) getSegmentUsage(segment uint64) segmentUsage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.counters.segments[segment]
}

// finishSegment reports whether victim has nothing left but damagedRecords. If it has those, its garbage is
// erased in place when that is due.
func (c *compactor) finishSegment(victim candidate) (isFinished bool, err error) {
	s := c.store
	if err := c.finishWindow(); err != nil {
		return false, err
	}
	for {
		usage := s.getSegmentUsage(victim.Number)
		if usage.usedBytes == 0 {
			return true, nil
		}
		var retained []location
		var retainedBytes int64
		for position, key := range c.damagedRecords {
			e, err := s.getEntry(key)
			if err != nil {
				return false, err
			}
			if index := slices.IndexFunc(e.locations, func(l location) bool { return l.position == position }); index >= 0 {
				retained, retainedBytes = append(retained, e.locations[index]), retainedBytes+getRecordSize(e.locations[index].live)
			}
		}
		// The usage of a sealed segment only falls, so equal sums prove that retained is complete.
		if retainedBytes == usage.usedBytes {
			s.reclaimer.postponeCompaction(victim.Number)
			if victim.isExpired || usage.garbageTime == interruptedCompactionTime {
				s.queueAllExcept(victim.Segment, retained, retainedBytes)
			}
			return true, nil
		}
		if s.getSegmentUsage(victim.Number).usedBytes == usage.usedBytes {
			return false, nil
		}
	}
}

// moveRecord copies the live blocks of the record at source.
func (c *compactor) moveRecord(ctx context.Context, key Key, source segmentlog.Position) error {
	s := c.store
	e, err := s.getEntry(key)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(e.locations, func(l location) bool { return l.position == source })
	if index < 0 {
		return nil
	}
	valid, err := s.readLocation(key, e.locations[index], c.buffer, 0)
	if valid != e.locations[index].live {
		c.damagedRecords[source] = key
	}
	if err != nil || valid.IsEmpty() {
		return err
	}
	h, size := recordHeader{kind: moveRecord, key: key, blocks: valid}, getRecordSize(valid)
	if !e.unconfirmed.IsEmpty() {
		h.operation = e.operation
	}
	if c.usesReserveFiles {
		if err := s.log.UseReserveFile(size); err != nil {
			return err
		}
	}
	pinned, err := s.admitMove(key, size)
	if err != nil {
		return err
	}
	finish := func(position segmentlog.Position, err error) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		defer s.cache.unpinSlot(pinned)
		if err != nil {
			return err
		}
		return s.applyMove(h, source, position)
	}
	_, err = s.log.Append(func(position segmentlog.Position, err error) {
		c.appendErr = cmp.Or(c.appendErr, finish(position, err)) // finishWindow reports it.
	}, h.encode(c.buffer, 0)...)
	if err != nil {
		return finish(segmentlog.Position{}, err)
	}
	c.movedBytes += size
	if c.remainingBytes -= size; c.remainingBytes > 0 {
		return nil
	}
	return cmp.Or(c.finishWindow(), ctx.Err())
}

// admitMove charges the space of a copy, and pins its entry.
func (s *Store) admitMove(key Key, size int64) (slotIndex, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	e, err := s.beginEdit(&key, s.hashKey(key))
	if err != nil {
		return noSlot, err
	}
	s.chargeSpace(size)
	return s.pinEntry(e), nil
}

// finishWindow waits until the index reflects the copies, and starts a new window.
func (c *compactor) finishWindow() error {
	if err := c.store.log.Sync(); err != nil {
		return err
	}
	if c.appendErr != nil {
		return c.appendErr
	}
	putBytes := c.store.getSpace().putBytes
	c.remainingBytes, c.putBytes = max(minCompactionWindow, 2*(putBytes-c.putBytes)), putBytes
	return c.store.checkpointIfFull()
}

// applyMove makes the durable copy at position the location of those blocks that are still live at
// source. The caller holds the mutex.
func (s *Store) applyMove(h recordHeader, source, position segmentlog.Position) error {
	e, err := s.beginEdit(&h.key, s.hashKey(h.key))
	if err != nil {
		return err
	}
	moved := e.previous.getLiveAt(source).And(h.blocks)
	s.queueErasure([]location{{position: position, stored: h.blocks, live: h.blocks}}, h.blocks.AndNot(moved))
	s.applied = position
	if moved.IsEmpty() {
		return nil
	}
	// The source now holds a copy that an Erase change would miss, so if this compaction is
	// interrupted, the next round must finish it.
	usage := s.counters.segments[source.Segment]
	usage.garbageTime = interruptedCompactionTime
	s.counters.setSegment(source.Segment, usage)

	e.next.addLocation(location{position: position, stored: h.blocks, live: moved})
	s.finishEdit(e)
	return nil
}
