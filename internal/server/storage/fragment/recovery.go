package fragment

import (
	"cmp"
	"maps"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

func (s *Store) recoverState() (err error) {
	// The index comes first because it locks the directory.
	if s.index, err = s.openIndex(); err != nil {
		return err
	}
	if err := s.chooseSizes(); err != nil {
		return err
	}
	if err := s.loadCheckpoint(); err != nil {
		return err
	}
	s.log, err = segmentlog.Open(segmentlog.Options{
		FS:               s.options.FS,
		Directory:        s.getPath("log"),
		SegmentSize:      s.options.SegmentSize,
		MaxSpareSegments: min(maxSpareBytes/s.options.SegmentSize, 64),
		MinSegment:       s.applied.Segment + 1,
	})
	if err != nil {
		return err
	}
	if err := s.replayLog(); err != nil {
		return err
	}
	if err := s.markLostSegments(); err != nil {
		return err
	}
	return cmp.Or(s.measureIndex(), s.refreshSpace())
}

func (s *Store) loadCheckpoint() error {
	err := s.readIndex([]byte{checkpointTable}, func(value []byte) error {
		d := decoder{data: value}
		if version := d.readUvarint(); version > format.Version {
			return errcode.New(errcode.UnsupportedVersion, "fragment index has version %d, expected %d", version, format.Version)
		}
		s.applied = d.readPosition()
		return d.finish("checkpoint")
	})
	if err != nil {
		return err
	}
	if err := s.scanIndex([]byte{segmentTable}, nil, s.counters.loadSegment); err != nil {
		return err
	}
	err = s.scanIndex([]byte{groupTable}, nil, s.counters.loadGroup)
	for group := range s.counters.groups {
		s.filters[group] = &groupFilters{}
	}
	return err
}

// replayLog applies the records after the checkpoint. It reads only their headers.
func (s *Store) replayLog() error {
	checkpoint := s.applied
	for _, segment := range s.log.ListSegments() {
		if segment.Number < checkpoint.Segment {
			continue
		}
		from := segmentlog.Position{Segment: segment.Number}
		if segment.Number == checkpoint.Segment {
			from = checkpoint
		}
		err := s.log.ScanSegment(from, recordHeaderSize, func(position segmentlog.Position, prefix []byte) error {
			if position == checkpoint {
				return nil
			}
			return s.replayRecord(position, prefix)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) replayRecord(position segmentlog.Position, prefix []byte) error {
	h, ok := decodeRecordHeader(prefix)
	if !ok {
		s.options.Logger.Warn("skipping a log record with a damaged header", "position", position)
		return nil
	}
	if err := s.checkpointUntilNotFull(); err != nil {
		return err
	}
	// A move is replayed as a put, because a full disk may have had its source removed.
	return s.applyPut(h, position)
}

// markLostSegments marks the live blocks of segments whose files are missing as damaged, so that they
// are repaired now instead of after the next scrub.
func (s *Store) markLostSegments() error {
	lost := maps.Clone(s.counters.segments)
	for _, segment := range s.log.ListSegments() {
		delete(lost, segment.Number)
	}
	if len(lost) == 0 {
		return nil
	}
	s.options.Logger.Warn("log segments are missing: they were lost, or removed from a full disk", "segment_count", len(lost))
	if err := s.publishChanges(isAlwaysNeeded); err != nil {
		return err
	}
	return s.visitEntries(nil, func(key Key, e *entry) error {
		for _, l := range e.locations {
			if _, isLost := lost[l.position.Segment]; isLost {
				if err := s.markDamaged(key, func(*entry) Bitmap { return l.live }); err != nil {
					return err
				}
			}
		}
		return s.checkpointUntilNotFull()
	})
}
