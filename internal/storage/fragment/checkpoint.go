package fragment

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/segmentlog"
)

// Checkpoint makes every earlier change durable. The store calls it every few seconds.
func (s *Store) Checkpoint() error {
	s.checkpointLock.acquire()
	defer s.checkpointLock.release()
	return s.useIndex(func() error {
		if err := s.commitGeneration(isAlwaysNeeded); err != nil || s.isFlushed {
			return err
		}
		flushed, err := s.index.AsyncFlush()
		if err != nil {
			return err
		}
		select {
		case <-flushed:
			s.isFlushed = true
			return nil
		case <-s.stopped:
			return s.err
		}
	})
}

func (s *Store) runCheckpointer(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.checkpointNeeded:
		}
		if err := s.checkpointIfFull(); err != nil {
			return err
		}
	}
}

// checkpointIfFull bounds the cache. Work that must go on while the checkpointer is not running calls
// it instead of waitForCache.
func (s *Store) checkpointIfFull() error {
	s.mutex.Lock()
	isFull := s.cache.isFull()
	s.mutex.Unlock()
	if !isFull {
		return nil
	}
	return s.Checkpoint()
}

func isAlwaysNeeded(*generation) bool { return true }

// publishChanges makes the earlier generations visible to scanIndex, and the newest one too if
// isNeeded accepts it.
func (s *Store) publishChanges(isNeeded func(*generation) bool) error {
	s.checkpointLock.acquire()
	defer s.checkpointLock.release()
	return s.useIndex(func() error { return s.commitGeneration(isNeeded) })
}

// commitGeneration writes the newest generation to Pebble in one batch, so that whichever memtables
// a crash keeps, the index is in a state that it had at a rotation. The caller holds checkpointLock.
func (s *Store) commitGeneration(isNeeded func(*generation) bool) error {
	s.mutex.Lock()
	g := s.cache.generations[0]
	if err := s.err; err != nil || !isNeeded(g) {
		s.mutex.Unlock()
		return err
	}
	s.counters.saveChanges(s.cache.setValue)
	isDirty := g.isDirty
	if isDirty {
		s.cache.setValue([]byte{checkpointTable}, encodeIntegers(format.Version, int64(s.applied.Segment), int64(s.applied.Offset)))
	}
	if isDirty || s.cache.isFull() {
		s.cache.rotate()
	}
	s.mutex.Unlock()
	if !isDirty {
		return nil
	}

	s.isFlushed = false
	batch := s.index.NewBatch()
	err := g.writeChanges(batch)
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err = errors.Join(err, batch.Close()); err != nil {
		s.fail(err)
	}
	return err
}

func (g *generation) writeChanges(batch *pebble.Batch) (err error) {
	write := func(key, value []byte, exists, existed bool) {
		switch {
		case err != nil:
		case exists:
			err = batch.Set(key, value, nil)
		case existed:
			err = batch.Delete(key, nil)
		}
	}
	var indexKey, value []byte
	for key, cached := range g.entries {
		if !cached.isDirty {
			continue
		}
		e := cached.getEntry()
		flags := e.getFlags()
		indexKey, value = appendKey(append(indexKey[:0], fragmentTable), key), appendEntry(value[:0], &e)
		write(indexKey, value, flags&isPresent != 0, cached.previousFlags&isPresent != 0)
		indexKey[0] = unconfirmedTable
		write(indexKey, nil, flags&hasUnconfirmed != 0, cached.previousFlags&hasUnconfirmed != 0)
		indexKey[0] = damagedTable
		write(indexKey, nil, flags&hasDamaged != 0, cached.previousFlags&hasDamaged != 0)
	}
	for key, value := range g.values {
		write([]byte(key), value, value != nil, true)
	}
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
	return s.scanIndex([]byte{groupTable}, nil, s.counters.loadGroup)
}

// replayLog applies the records after the checkpoint. It reads only their headers.
func (s *Store) replayLog() error {
	segments, checkpoint := s.log.ListSegments(), s.applied
	if active := segments[len(segments)-1].Number; active <= checkpoint.Segment {
		return errcode.New(errcode.Corrupt, "the index covers log segment %d, but the log ends before segment %d; empty the directory to restore it from the other replicas",
			checkpoint.Segment, active)
	}
	for _, segment := range segments {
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
	if err := s.checkpointIfFull(); err != nil {
		return err
	}
	if h.kind == moveRecord {
		// The source of the move still exists. Without one, applyMove discards the copy.
		return s.applyMove(h, segmentlog.Position{}, position)
	}
	return s.applyPut(h, position)
}

// SetState stores a small named value, such as a cursor. A crash that keeps it also keeps every
// change that was made before the call.
func (s *Store) SetState(name string, value []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.waitForCache(); err != nil {
		return err
	}
	s.cache.setValue(encodeStateKey(name), append([]byte{}, value...))
	return nil
}

// GetState returns the value of the last SetState call for name, or nil.
func (s *Store) GetState(name string) (value []byte, err error) {
	key := encodeStateKey(name)
	s.mutex.Lock()
	for _, g := range slices.Backward(s.cache.generations[:]) {
		if cached, ok := g.values[string(key)]; ok {
			value = cached
		}
	}
	s.mutex.Unlock()
	if value != nil {
		return slices.Clone(value), nil
	}
	err = s.readIndex(key, func(stored []byte) error {
		value = append([]byte{}, stored...)
		return nil
	})
	return value, err
}

func encodeStateKey(name string) []byte { return append([]byte{stateTable}, name...) }
