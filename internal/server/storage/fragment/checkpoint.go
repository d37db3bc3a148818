package fragment

// The index has no write-ahead log, so the store writes in this order:
//
//  1. A put is acknowledged after its record is synced. Its index entry is then only in memory.
//  2. At least once per round of space reclamation, a checkpoint writes the index changes in one batch and flushes it.
//     It counts a new fragment as deleted if that only awaits its deletion delay.
//  3. A range is erased only after the checkpoint that makes it dead. The same holds for the removal of a segment,
//     unless the disk has no space for that checkpoint.
//
// Open replays and verifies the records after the checkpoint, and marks missing or corrupt blocks as damaged. A corrupt
// index stops the store, and the next Open replays the whole log.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/disk"
)

// Checkpoint makes every earlier change durable. The store calls it every few seconds. It fails with
// ENOSPC instead of waiting for space.
func (s *Store) Checkpoint() error {
	repeatedPutCount := s.repeatedPutCount.Load()
	err := s.persistChanges(isAlwaysNeeded, false)
	if err == nil {
		s.durableRepeatedPutCount.Store(repeatedPutCount)
	}
	return err
}

// persistChanges is like publishChanges, and also makes the published changes durable.
func (s *Store) persistChanges(isNeeded func(*changes) bool, omitsSuperseded bool) error {
	s.checkpointLock.acquire()
	defer s.checkpointLock.release()
	return s.useIndex(func() (err error) {
		// Each flush takes a new memtable, so none starts while an earlier one waits for space.
		if err := s.waitForFlush(); err != nil {
			return err
		}
		if err := s.commitChanges(isNeeded, omitsSuperseded); err != nil || s.isFlushed {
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

func isAlwaysNeeded(*changes) bool { return true }
func isNeverNeeded(*changes) bool  { return false }

// publishChanges waits for a running commit, and makes the later changes visible to scanIndex too if isNeeded accepts them.
func (s *Store) publishChanges(isNeeded func(*changes) bool) error {
	s.checkpointLock.acquire()
	defer s.checkpointLock.release()
	return s.useIndex(func() error { return s.commitChanges(isNeeded, false) })
}

// commitChanges writes the changes to Pebble in one batch, so that whichever memtables a crash keeps, the index is
// in a state that it had at the start of a commit. The caller holds checkpointLock.
func (s *Store) commitChanges(isNeeded func(*changes) bool, omitsSuperseded bool) error {
	s.mutex.Lock()
	if err := s.err; err != nil || !isNeeded(&s.cache.changes) {
		s.mutex.Unlock()
		return err
	}
	saved := s.counters.takeChanges()
	if s.cache.changedCount+len(s.cache.values)+len(saved.segments)+len(saved.groups) == 0 {
		s.mutex.Unlock()
		return nil
	}
	s.cache.setValue([]byte{checkpointTable}, encodeIntegers(format.Version, int64(s.applied.Segment), int64(s.applied.Offset)))
	var omissionTime time.Time
	if omitsSuperseded {
		omissionTime = time.Now()
	}
	batchSize := s.cache.changedCount * keySize
	values := s.cache.beginCommit(omissionTime)
	s.mutex.Unlock()

	s.isFlushed = false
	batch := indexBatch{Batch: s.index.NewBatchWithSize(batchSize)}
	deleted := s.writeEntries(&batch, &saved)
	saved.writeChanges(&batch)
	for key, value := range values {
		batch.writeKey([]byte(key), value, value != nil, true)
	}
	if batch.err == nil {
		batch.err = batch.Commit(pebble.NoSync)
	}
	if err := errors.Join(batch.err, batch.Close()); err != nil {
		s.Fail(err)
		return err
	}
	s.mutex.Lock()
	s.cache.finishCommit()
	s.counters.finishCommit(&saved)
	s.mutex.Unlock()
	for indices := range slices.Chunk(deleted, changeStepSize) {
		s.mutex.lockInBackground()
		for _, index := range indices {
			s.cache.freeIfAbsent(index)
		}
		s.mutex.Unlock()
	}
	return nil
}

// writeEntries adds the slots of the running commit to batch, and subtracts the omitted ones from saved. It returns
// those whose entries may be deleted.
func (s *Store) writeEntries(batch *indexBatch, saved *counters) (deleted []slotIndex) {
	var page []slotCopy
	var indexKey, value []byte
	var buffer [1]location
	for cursor := uint(0); ; {
		s.mutex.lockInBackground()
		page = s.cache.copyCommitted(page[:0], &cursor)
		s.mutex.Unlock()
		if len(page) == 0 {
			return deleted
		}
		for index := range page {
			copied := &page[index]
			switch copied.form {
			case formLarge:
				value = appendEntry(value[:0], copied.large)
			case formPacked:
				e := copied.unpackEntry(buffer[:0])
				if copied.isOmitted {
					saved.replaceEntry(copied.key, &e, &entry{})
					deleted = append(deleted, copied.index)
					continue
				}
				value = appendEntry(value[:0], &e)
			default:
				deleted = append(deleted, copied.index)
			}
			indexKey = appendKey(append(indexKey[:0], fragmentTable), copied.key)
			batch.writeKey(indexKey, value, copied.flags&isPresent != 0, copied.committedFlags&isPresent != 0)
			indexKey[0] = unconfirmedTable
			batch.writeKey(indexKey, nil, copied.flags&hasUnconfirmed != 0, copied.committedFlags&hasUnconfirmed != 0)
			indexKey[0] = damagedTable
			batch.writeKey(indexKey, nil, copied.flags&hasDamaged != 0, copied.committedFlags&hasDamaged != 0)
		}
	}
}

// indexBatch keeps the first error of a batch.
type indexBatch struct {
	*pebble.Batch
	err error
}

func (b *indexBatch) writeKey(key, value []byte, exists, existed bool) {
	switch {
	case b.err != nil:
	case exists:
		b.err = b.Set(key, value, nil)
	case existed:
		b.err = b.Delete(key, nil)
	}
}
