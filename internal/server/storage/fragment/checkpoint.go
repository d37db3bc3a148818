package fragment

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/disk"
)

// Checkpoint makes every earlier change durable. The store calls it every few seconds. It fails with
// ENOSPC instead of waiting for space.
func (s *Store) Checkpoint() error { return s.persistChanges(isAlwaysNeeded) }

// persistChanges is like publishChanges, and also makes the published changes durable.
func (s *Store) persistChanges(isNeeded func(*generation) bool) error {
	s.checkpointLock.acquire()
	defer s.checkpointLock.release()
	return s.useIndex(func() (err error) {
		// Each flush takes a new memtable, so none starts while an earlier one waits for space.
		if err := s.waitForFlush(); err != nil {
			return err
		}
		if err := s.commitGeneration(isNeeded); err != nil || s.isFlushed {
			return err
		}
		if s.pendingFlush, err = s.index.AsyncFlush(); err != nil {
			return err
		}
		s.isFlushed = true
		return s.waitForFlush()
	})
}

// waitForFlush waits for the pending flush, if any. The caller holds checkpointLock.
func (s *Store) waitForFlush() error {
	if s.pendingFlush == nil {
		return nil
	}
	select {
	case <-s.indexBlocked: // The notification predates this call.
	default:
	}
	select {
	case <-s.pendingFlush:
		s.pendingFlush = nil
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.err // See disk.NewFailStopFS.
	case <-s.indexBlocked:
		return fmt.Errorf("write a checkpoint of the fragment index: %w", syscall.ENOSPC)
	case <-s.stopped:
		return s.err
	}
}

func (s *Store) runCheckpointer(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.checkpointNeeded:
		}
		if err := s.checkpointUntilNotFull(); err != nil {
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

// checkpointUntilNotFull is like checkpointIfFull, but waits for disk space.
func (s *Store) checkpointUntilNotFull() error {
	for {
		if err := s.checkpointIfFull(); !disk.LacksSpace(err) {
			return err
		}
		if err := periodic.Sleep(s.ctx, spaceRefreshInterval); err != nil {
			return err
		}
	}
}

func isAlwaysNeeded(*generation) bool { return true }
func isNeverNeeded(*generation) bool  { return false }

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
		s.Fail(err)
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
	for _, cached := range g.dirty {
		flags := cached.getFlags()
		indexKey, value = appendKey(append(indexKey[:0], fragmentTable), cached.key), appendEntry(value[:0], &cached.entry)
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
