package fragment

import (
	"cmp"
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

// erasedGarbageTime plus a segment's usedBytes is its garbageTime while all its dead blocks are erased. Any
// further deletion lowers usedBytes, which leaves a time in the future, and that restarts the age.
const erasedGarbageTime = 1 << 62

// erasureDivisor sets the most garbage that is erased in place, as a fraction of its segment's used bytes.
const erasureDivisor = 4

// isCheaperToErase reports whether an expired segment's dead blocks should be overwritten in place. That
// writes about two pages for each and frees nothing, whereas compaction writes every live block.
func (c candidate) isCheaperToErase() bool {
	return c.isExpired && !c.isInterrupted && c.getGarbageBytes() < c.usedBytes/erasureDivisor
}

// queueDeadBlocks adds the dead blocks of a sealed segment to the erasure queue. It reports false if damaged
// record headers may hide some.
func (s *Store) queueDeadBlocks(ctx context.Context, c candidate) (isQueued bool, err error) {
	// A record that the index does not reflect yet would look dead.
	if err := s.log.Sync(); err != nil {
		return false, err
	}
	var scannedBytes int64
	err = s.log.ScanSegment(segmentlog.Position{Segment: c.Number}, recordHeaderSize, func(position segmentlog.Position, prefix []byte) error {
		h, ok := decodeRecordHeader(prefix)
		if !ok {
			return nil
		}
		scannedBytes += getRecordSize(h.blocks)
		e, err := s.getEntry(h.key)
		if err != nil {
			return err
		}
		s.mutex.Lock()
		s.queueErasure([]location{{position: position, stored: h.blocks, live: h.blocks}}, h.blocks.AndNot(e.getLiveAt(position)))
		s.mutex.Unlock()
		return cmp.Or(s.checkpointIfFull(), ctx.Err())
	})
	if err != nil && !isDataLoss(err) {
		return false, err
	}
	if scannedBytes != c.Size {
		return false, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.markGarbageErased(c.Number, c.usedBytes)
	return true, nil
}

// markGarbageErased records that the garbage which a segment had at usedBytes is queued. The caller holds the mutex.
func (s *Store) markGarbageErased(segment uint64, usedBytes int64) {
	usage := s.counters.segments[segment]
	usage.garbageTime = erasedGarbageTime + usedBytes
	s.counters.setSegment(segment, usage)
}

// queueAllExcept adds a sealed segment to the erasure queue, except for the headers and blocks of retained, which
// take usedBytes. It reads nothing, so it works where the segment is unreadable.
func (s *Store) queueAllExcept(segment segmentlog.Segment, retained []location, usedBytes int64) {
	slices.SortFunc(retained, func(a, b location) int { return a.position.Compare(b.position) })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var start int64
	queueUntil := func(end int64) {
		if end > start {
			s.cache.setValue(encodeErasureKey(segment.Number, segmentlog.ByteRange{Offset: start}), encodeIntegers(end-start))
		}
	}
	for _, l := range retained {
		queueUntil(int64(l.position.Offset))
		start = int64(l.position.Offset) + getRecordSize(l.stored)
		s.queueErasure([]location{{position: l.position, stored: l.stored, live: l.stored}}, l.stored.AndNot(l.live))
	}
	queueUntil(segment.Size)
	s.markGarbageErased(segment.Number, usedBytes)
}
