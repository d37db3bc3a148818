package fragment

import (
	"maps"
	"slices"

	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

// markDamaged flags the selected blocks and removes nothing, because the fault may be transient and may
// affect every replica at once.
func (s *Store) markDamaged(key Key, selectBlocks func(*entry) Bitmap) error {
	var blocks Bitmap
	err := s.updateEntry(key, func(e *entry) {
		blocks = selectBlocks(e).AndNot(e.damaged)
		e.damaged = e.damaged.Or(blocks)
	})
	if !blocks.IsEmpty() {
		s.options.Logger.Warn("found damaged blocks", "fragment", key, "block_count", blocks.Count())
	}
	return err
}

// updateEntry calls update with the mutex held, and stores the entry if its damaged blocks have changed.
func (s *Store) updateEntry(key Key, update func(*entry)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	e, err := s.beginEdit(&key, s.hashKey(key))
	if err != nil {
		return err
	}
	if update(&e.next); e.next.damaged != e.previous.damaged {
		s.finishEdit(e)
	}
	return nil
}

// MarkDamaged discards the live blocks of r and lists them as damaged, so that Put replaces them. It is for blocks
// that pass their checksums but not the client's authentication. The caller must first save their bytes durably.
func (s *Store) MarkDamaged(r Range) error {
	if err := r.Validate(); err != nil {
		return err
	}
	return s.updateEntry(r.Key(), func(e *entry) {
		blocks := e.getLive().And(r.Blocks())
		s.queueErasure(e.locations, blocks)
		e.removeBlocks(blocks)
		e.damaged = e.damaged.Or(blocks)
	})
}

// Verify reads blocks of a fragment. Those that fail become damaged, and damaged ones that pass become live.
func (s *Store) Verify(key Key, blocks Bitmap) error {
	e, err := s.getEntry(key)
	if err != nil {
		return err
	}
	for _, l := range e.locations {
		if l.live = l.live.And(blocks); l.live.IsEmpty() {
			continue
		}
		valid, err := s.readLocation(key, l, make([]byte, windowBytes), 0)
		if err != nil {
			return err
		}
		err = s.updateEntry(key, func(e *entry) { e.damaged = e.damaged.AndNot(valid.And(e.getLiveAt(l.position))) })
		if err != nil {
			return err
		}
	}
	return nil
}

// markLostSegments marks the blocks of missing and truncated segment files as damaged, so that they
// are repaired now instead of after the next scrub.
func (s *Store) markLostSegments(checkpoint segmentlog.Position) error {
	fileSizes := map[uint64]int64{}
	for number := range s.counters.segments {
		fileSizes[number] = 0
	}
	for _, segment := range s.log.ListSegments() {
		usedBytes := s.counters.segments[segment.Number].usedBytes
		// The log takes the truncation of an unsealed segment for a torn tail, and only the checkpoint shows it.
		isTruncated := segment.FileSize < segment.Size || segment.Number == checkpoint.Segment && segment.Size <= int64(checkpoint.Offset)
		if isTruncated && usedBytes > 0 {
			fileSizes[segment.Number] = min(segment.FileSize, segment.Size)
		} else {
			delete(fileSizes, segment.Number)
		}
	}
	return s.markTruncatedSegments(fileSizes, s.checkpointUntilNotFull)
}

// markTruncatedSegments marks the blocks that end past the size of their segment's file as damaged. fileSizes maps
// segment numbers to sizes, with 0 for a missing file. It calls limitCache after each fragment.
func (s *Store) markTruncatedSegments(fileSizes map[uint64]int64, limitCache func() error) error {
	if len(fileSizes) == 0 {
		return nil
	}
	s.options.Logger.Warn("log segments are missing or truncated: they were lost, or removed from a full disk",
		"segment_count", len(fileSizes), "first_segment", slices.Min(slices.Collect(maps.Keys(fileSizes))))
	findLostBlocks := func(e *entry) (lost Bitmap) {
		for _, l := range e.locations {
			if fileSize, isTruncated := fileSizes[l.position.Segment]; isTruncated {
				for index := range l.live.iterateIndices() {
					if slot := l.position.GetPayloadRange(l.getSlotOffset(index), slotSize); slot.Offset+slot.Length > fileSize {
						lost.Set(index)
					}
				}
			}
		}
		return lost
	}
	if err := s.publishChanges(isAlwaysNeeded); err != nil {
		return err
	}
	return s.visitEntries(nil, func(key Key, e *entry) error {
		if findLostBlocks(e).IsEmpty() {
			return nil
		}
		if err := s.markDamaged(key, findLostBlocks); err != nil {
			return err
		}
		return limitCache()
	})
}
