package fragment

import (
	"cmp"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/disk"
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
	for err = s.openLog(); disk.LacksSpace(err) && s.waitForSpace(); {
		err = s.openLog()
	}
	if err != nil {
		return err
	}
	checkpoint := s.applied
	if err := s.replayLog(); err != nil {
		return err
	}
	if err := s.markLostSegments(checkpoint); err != nil {
		return err
	}
	s.space.roundUsedBytes = s.log.GetUsage().RecordBytes
	return cmp.Or(s.measureIndex(), s.refreshSpace())
}

func (s *Store) openLog() (err error) {
	s.logOpenLock.acquire()
	defer s.logOpenLock.release()
	s.log, err = segmentlog.Open(segmentlog.Options{
		FS:               s.options.FS,
		Directory:        s.getPath("log"),
		SegmentSize:      s.options.SegmentSize,
		MaxSpareSegments: int(min(maxSpareBytes/int64(s.options.SegmentSize), 256)),
		Executor:         s.options.Executor,
		MinSegment:       s.applied.Segment + 1,

		ToleratesUnreadablePages: true,
	})
	return err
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
	if err := s.scanIndex([]byte(gapKeyPrefix), nil, s.loadGap); err != nil {
		return err
	}
	err = s.scanIndex([]byte{groupTable}, nil, s.counters.loadGroup)
	for group := range s.counters.groups {
		s.filters[group] = &groupFilters{}
	}
	return err
}

// replayLog applies the records after the checkpoint.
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
		err := s.log.SalvageSegment(from, segment.Size, recordHeaderSize, func(position segmentlog.Position, prefix []byte) error {
			if position == checkpoint {
				return nil
			}
			return s.replayRecord(position, prefix)
		}, func(r segmentlog.ByteRange) error {
			s.recordGap(segment.Number, r)
			return nil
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
	invalid, err := s.findInvalidBlocks(h, position)
	if err != nil {
		return err
	}
	duplicates, err := s.findCorruptDuplicates(h.key, invalid)
	if err != nil {
		return err
	}
	// A move is replayed as a put, because a full disk may have had its source removed.
	s.mutex.Lock()
	err = s.applyPut(&h, position, duplicates)
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	return s.markDamaged(h.key, func(*entry) Bitmap { return invalid.AndNot(duplicates) })
}
