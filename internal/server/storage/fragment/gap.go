package fragment

// An unreadable page can hide record headers from a replay. Their blocks are then missing from the index, and the server
// fetches them from its peers. But the page may become readable again, and those may be the last copies. So the index
// records the gap, its segment is neither compacted nor removed, and the store tries to read it for Options.MaxGarbageAge.

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

const (
	// gapKeyPrefix is followed by a segment (8 bytes) and an offset (4). The value is the length, and the Unix time of the replay.
	gapKeyPrefix = string(stateTable) + "fragment/gap/"
	// A gap is read again after a quarter of its age, and at least this often. A bad sector can hold up a drive for seconds.
	maxGapRetryDelay = time.Hour
)

// gap is a range of the log that no replay has seen.
type gap struct {
	length    int64
	foundTime time.Time
	retryTime time.Time
}

func encodeGapKey(start segmentlog.Position) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte(gapKeyPrefix), start.Segment), start.Offset)
}

func (s *Store) loadGap(key, value []byte) (bool, error) {
	suffix, d := key[len(gapKeyPrefix):], decoder{data: value}
	start := segmentlog.Position{Segment: binary.BigEndian.Uint64(suffix), Offset: binary.BigEndian.Uint32(suffix[8:])}
	s.gaps[start] = gap{length: d.readInt(), foundTime: time.Unix(d.readInt(), 0)}
	return true, d.finish("gap")
}

// recordGap precedes the replay of the later records, so that no checkpoint passes the gap without it.
func (s *Store) recordGap(segment uint64, r segmentlog.ByteRange) {
	start := segmentlog.Position{Segment: segment, Offset: uint32(r.Offset)}
	s.options.Logger.Warn("unreadable pages hide a part of the log", "position", start, "byte_count", r.Length)
	recorded := gap{length: max(r.Length, s.gaps[start].length), foundTime: cmp.Or(s.gaps[start].foundTime, s.options.WallClock())}
	s.gaps[start] = recorded
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cache.setValue(encodeGapKey(start), encodeIntegers(recorded.length, recorded.foundTime.Unix()))
}

// hasGap requires reclaimLock.
func (s *Store) hasGap(segment uint64) bool {
	for start := range s.gaps {
		if start.Segment == segment {
			return true
		}
	}
	return false
}

// retryGaps requires reclaimLock.
func (s *Store) retryGaps() error {
	for _, start := range slices.SortedFunc(maps.Keys(s.gaps), segmentlog.Position.Compare) {
		g := s.gaps[start]
		if time.Now().Before(g.retryTime) {
			continue
		}
		isComplete, err := s.salvageGap(start, g.length)
		if err != nil && !isDataLoss(err) && !errors.Is(err, errcode.NoSpace) && !errors.Is(err, errcode.NotFound) {
			return err
		}
		if age := s.options.WallClock().Sub(g.foundTime); !isComplete && age < s.options.MaxGarbageAge {
			g.retryTime = time.Now().Add(min(max(age/4, reclaimInterval), maxGapRetryDelay))
			s.gaps[start] = g
			continue
		}
		delete(s.gaps, start)
		s.mutex.Lock()
		s.cache.setValue(encodeGapKey(start), nil)
		usage := s.counters.segments[start.Segment]
		usage.garbageTime = interruptedCompactionTime // No Erase change can reach the bytes of the gap.
		s.counters.setSegment(start.Segment, usage)
		s.mutex.Unlock()
	}
	return nil
}

// salvageGap stores the readable blocks of a gap again, and reports whether those were all.
func (s *Store) salvageGap(start segmentlog.Position, length int64) (isComplete bool, err error) {
	isComplete = true
	buffer := make([]byte, windowBytes)
	salvageRecord := func(position segmentlog.Position, prefix []byte) error {
		h, ok := decodeRecordHeader(prefix)
		if !ok {
			return nil
		}
		e, err := s.getEntry(h.key)
		if err != nil {
			return err
		}
		absent := h.blocks.AndNot(e.getLive())
		h.kind = putRecord
		h.blocks, err = s.readLocation(h.key, location{position: position, stored: h.blocks, live: absent}, buffer, 0)
		if isComplete = isComplete && h.blocks == absent; err != nil || h.blocks.IsEmpty() {
			return err
		}
		if !e.unconfirmed.IsEmpty() {
			h.operation = e.operation
		}
		result := make(chan error, 1)
		p := &pendingPut{store: s, header: h, done: func(err error) { result <- err }}
		if p.pinned, err = s.admitMove(h.key, getRecordSize(h.blocks)); err != nil {
			return err
		}
		p.cohort = s.stalls.beginPut()
		p.appendRecord(buffer, 0, true)
		return cmp.Or(<-result, s.checkpointIfFull())
	}
	err = s.log.SalvageSegment(start, int64(start.Offset)+length, recordHeaderSize, salvageRecord, func(segmentlog.ByteRange) error {
		isComplete = false
		return nil
	})
	return isComplete && err == nil, err
}
