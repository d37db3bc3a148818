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
}

func (s *Store) newCompactor(usesReserveFiles bool) *compactor {
	return &compactor{store: s, usesReserveFiles: usesReserveFiles, remainingBytes: minCompactionWindow, putBytes: s.getSpace().putBytes}
}

// emptySegment leaves a sealed segment without live blocks.
func (c *compactor) emptySegment(ctx context.Context, segment uint64) error {
	s := c.store
	isEmpty := func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.counters.segments[segment].usedBytes == 0
	}
	if isEmpty() {
		return nil
	}
	if c.buffer == nil {
		c.buffer = make([]byte, windowBytes)
	}
	err := s.log.ScanSegment(segmentlog.Position{Segment: segment}, recordHeaderSize, func(position segmentlog.Position, prefix []byte) error {
		h, ok := decodeRecordHeader(prefix)
		s.mutex.Lock()
		isDead := s.deadRecords.hasRecord(position)
		s.mutex.Unlock()
		if !ok || isDead {
			return nil
		}
		return c.moveRecord(ctx, h.key, position)
	})
	if err != nil && !isDataLoss(err) {
		return err
	}
	if err := c.finishWindow(); err != nil || isEmpty() {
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
	if err := c.finishWindow(); err != nil || isEmpty() {
		return err
	}
	return errcode.New(errcode.Internal, "segment %d has a non-zero usage counter, but no live block", segment)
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
	_, err = s.log.Append(func(position segmentlog.Position, err error) {
		// finishWindow reports either error.
		if err == nil {
			err = s.applyMove(h, source, position)
		}
		c.appendErr = cmp.Or(c.appendErr, err)
	}, h.encode(c.buffer, 0)...)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	s.chargeSpace(size)
	s.mutex.Unlock()
	c.movedBytes += size
	if c.remainingBytes -= size; c.remainingBytes > 0 {
		return nil
	}
	return cmp.Or(c.finishWindow(), ctx.Err())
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
// source.
func (s *Store) applyMove(h recordHeader, source, position segmentlog.Position) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, err := s.loadEntry(h.key)
	if err != nil {
		return err
	}
	moved := previous.getLiveAt(source).And(h.blocks)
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

	next := previous
	next.addLocation(location{position: position, stored: h.blocks, live: moved})
	s.setEntry(h.key, &previous, &next)
	return nil
}
