package storage

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/storage/fragment"
)

// deletionQueue delays deletions, so that a reader that has just looked up a version can still
// fetch it. What a crash loses from the queue, the reconciliation after the restart finds again.
type deletionQueue struct {
	mutex       sync.Mutex
	batches     []deletionBatch
	changeCount int
	byteCount   atomic.Int64 // includes the batch that is being applied
}

type deletionBatch struct {
	changes   []fragment.Change
	byteCount int64
	dueTime   time.Time
}

// pop removes the oldest batch if it is due, or if the queue holds more than maxChanges.
func (queue *deletionQueue) pop(maxChanges int) (batch deletionBatch, found bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if len(queue.batches) == 0 || (queue.changeCount <= maxChanges && time.Now().Before(queue.batches[0].dueTime)) {
		return batch, false
	}
	batch, queue.batches[0] = queue.batches[0], deletionBatch{}
	queue.batches = queue.batches[1:]
	queue.changeCount -= len(batch.changes)
	return batch, true
}

// scheduleDeletions queues changes. If that overfills the queue, the caller applies the oldest.
func (s *Server) scheduleDeletions(changes []fragment.Change) error {
	if len(changes) == 0 {
		return nil
	}
	batch := deletionBatch{changes: changes, byteCount: sumBytes(changes), dueTime: time.Now().Add(s.config.DeletionDelay)}
	queue := &s.deletions
	queue.byteCount.Add(batch.byteCount)
	queue.mutex.Lock()
	queue.batches = append(queue.batches, batch)
	queue.changeCount += len(changes)
	isOverfull := queue.changeCount > s.config.MaxDelayedDeletions
	queue.mutex.Unlock()
	if isOverfull {
		return s.applyDueDeletions(s.ctx)
	}
	return nil
}

func (s *Server) applyDueDeletions(ctx context.Context) error {
	for ctx.Err() == nil {
		batch, found := s.deletions.pop(s.config.MaxDelayedDeletions)
		if !found {
			return nil
		}
		_, err := s.store.Apply(batch.changes)
		s.deletions.byteCount.Add(-batch.byteCount)
		if err != nil {
			s.groups.markUnreconciled(s.assignment.Load().heldGroups...)
			return err
		}
	}
	return ctx.Err()
}

func sumBytes(changes []fragment.Change) (byteCount int64) {
	for _, change := range changes {
		byteCount += int64(change.Blocks.Count()) * format.SealedBlockSize
	}
	return byteCount
}
