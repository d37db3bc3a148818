package fragment

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

// maxErasureBatch is the number of ranges that are overwritten per sync.
const maxErasureBatch = 4096

// queueErasure adds the live copies of blocks in locations to the erasure queue, which is a table of
// the index. The caller holds the mutex.
//
// An Erase change reaches only the live copy of a block. So every copy that stops being live while
// its block may still be, such as a duplicate or a replaced one, is queued at that time.
func (s *Store) queueErasure(locations []location, blocks Bitmap) {
	if blocks.IsEmpty() {
		return
	}
	for _, l := range locations {
		for first, count := range l.live.And(blocks).Runs() {
			r := l.position.GetPayloadRange(l.getSlotOffset(first), count*slotSize)
			s.cache.setValue(encodeErasureKey(l.position.Segment, r), encodeIntegers(r.Length))
			s.lastErasureSegment = max(s.lastErasureSegment, l.position.Segment)
		}
	}
}

func encodeErasureKey(segment uint64, r segmentlog.ByteRange) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{erasureTable}, segment), uint32(r.Offset))
}

// eraseQueuedRanges overwrites the committed ranges of the erasure queue that are in segments below
// activeSegment.
func (s *Store) eraseQueuedRanges(ctx context.Context, activeSegment uint64) error {
	for after := []byte(nil); ctx.Err() == nil; {
		var segment uint64
		var ranges []segmentlog.ByteRange
		err := s.scanIndex([]byte{erasureTable}, after, func(key, value []byte) (bool, error) {
			number := binary.BigEndian.Uint64(key[1:])
			if number >= activeSegment || len(ranges) > 0 && number != segment {
				return false, nil
			}
			d := decoder{data: value}
			segment, after = number, slices.Clone(key)
			ranges = append(ranges, segmentlog.ByteRange{Offset: int64(binary.BigEndian.Uint32(key[9:])), Length: d.readInt()})
			return len(ranges) < maxErasureBatch, d.finish("erasure range")
		})
		if err != nil || len(ranges) == 0 {
			return err
		}
		// A crash must not make the overwritten blocks live again.
		if err := s.persistChanges(isNeverNeeded, false); err != nil {
			return err
		}
		err = s.log.Erase(segment, ranges)
		var remaining []segmentlog.ByteRange
		unerased, isDamaged := errors.AsType[*segmentlog.UnerasedError](err)
		if isDamaged {
			remaining = unerased.Ranges
		}
		if truncated, ok := errors.AsType[*segmentlog.TruncatedError](err); ok {
			err = s.markTruncatedSegments(map[uint64]int64{segment: truncated.FileSize}, s.checkpointIfFull)
		} else if isDamaged {
			err = nil
		}
		if err != nil && !errors.Is(err, errcode.NotFound) {
			return err
		}
		if err := s.dequeueErasure(segment, ranges, remaining); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// dequeueErasure keeps the remaining parts of ranges, until their pages are readable or compaction has removed the segment.
func (s *Store) dequeueErasure(segment uint64, ranges, remaining []segmentlog.ByteRange) error {
	s.mutex.Lock()
	for _, r := range ranges {
		s.cache.setValue(encodeErasureKey(segment, r), nil)
	}
	for _, r := range remaining {
		s.cache.setValue(encodeErasureKey(segment, r), encodeIntegers(r.Length))
	}
	s.mutex.Unlock()
	return s.checkpointIfFull()
}
