package storage

import (
	"context"
	"slices"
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

// countUnqueuedBytes returns the size of the blocks of changes that the queue does not hold already.
// changes names each fragment once.
func (queue *deletionQueue) countUnqueuedBytes(changes []fragment.Change) (byteCount int64) {
	if len(changes) == 0 {
		return 0
	}
	unqueued := map[fragment.Key]fragment.Bitmap{}
	for _, change := range changes {
		unqueued[change.Key] = change.Blocks
	}
	queue.mutex.Lock()
	batches := slices.Clone(queue.batches)
	queue.mutex.Unlock()
	for _, batch := range batches {
		for _, change := range batch.changes {
			if blocks, found := unqueued[change.Key]; found {
				unqueued[change.Key] = blocks.AndNot(change.Blocks)
			}
		}
	}
	for _, blocks := range unqueued {
		byteCount += getBlocksSize(blocks)
	}
	return byteCount
}

// scheduleDeletions queues changes. If that overfills the queue, the caller applies the oldest.
func (s *Server) scheduleDeletions(changes []fragment.Change) error {
	if len(changes) == 0 {
		return nil
	}
	batch := deletionBatch{changes: changes, dueTime: time.Now().Add(s.config.DeletionDelay)}
	for _, change := range changes {
		batch.byteCount += getBlocksSize(change.Blocks)
	}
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

func getBlocksSize(blocks fragment.Bitmap) int64 {
	return int64(blocks.Count()) * format.SealedBlockSize
}
