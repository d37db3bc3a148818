package storage

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// deletionQueue delays deletions, so that a reader that has just looked up a version can still
// fetch it. What a crash loses from the queue, the reconciliation after the restart finds again.
type deletionQueue struct {
	mutex       failstop.Mutex
	batches     []deletionBatch
	changeCount int
	byteCount   atomic.Int64 // includes the batch that is being applied
	// counted has the blocks that byteCount includes for the queued batches.
	counted map[fragment.Key]fragment.Bitmap
	// pushCount counts the batches ever queued, and appliedCount those that have left the queue.
	pushCount    atomic.Uint64
	appliedCount uint64
	// applyLock is held to apply a batch, and guards appliedCount.
	applyLock *semaphore.Weighted
}

type deletionBatch struct {
	changes   []fragment.Change
	counted   []fragment.Bitmap // by change: its blocks that are stored, and that no earlier change deletes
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
	for index, blocks := range batch.counted {
		key := batch.changes[index].Key
		if queue.counted[key] = queue.counted[key].AndNot(blocks); queue.counted[key].IsEmpty() {
			delete(queue.counted, key)
		}
	}
	return batch, true
}

// discardBatches empties the queue without applying it.
func (queue *deletionQueue) discardBatches(ctx context.Context) error {
	if err := queue.applyLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer queue.applyLock.Release(1)
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for _, batch := range queue.batches {
		queue.byteCount.Add(-batch.byteCount)
		queue.appliedCount++
	}
	queue.batches, queue.changeCount = nil, 0
	clear(queue.counted)
	return nil
}

func (queue *deletionQueue) visitChanges(visit func(*fragment.Change)) {
	queue.mutex.Lock()
	batches := slices.Clone(queue.batches)
	queue.mutex.Unlock()
	for _, batch := range batches {
		for index := range batch.changes {
			visit(&batch.changes[index])
		}
	}
}

// listGroup returns the blocks of a group that the queue will delete whether or not they are confirmed.
func (queue *deletionQueue) listGroup(group uint32) map[fragment.Key]fragment.Bitmap {
	queued := map[fragment.Key]fragment.Bitmap{}
	queue.visitChanges(func(change *fragment.Change) {
		if change.Key.Group == group && change.Operation == (fragment.Operation{}) {
			queued[change.Key] = queued[change.Key].Or(change.Blocks)
		}
	})
	return queued
}

// countUnqueuedBytes returns the size of the blocks of changes that the queue does not hold already.
func (queue *deletionQueue) countUnqueuedBytes(changes []fragment.Change) (byteCount int64) {
	if len(changes) == 0 {
		return 0
	}
	unqueued := map[fragment.Key]fragment.Bitmap{}
	for _, change := range changes {
		unqueued[change.Key] = unqueued[change.Key].Or(change.Blocks)
	}
	queue.visitChanges(func(change *fragment.Change) {
		if blocks, found := unqueued[change.Key]; found {
			unqueued[change.Key] = blocks.AndNot(change.Blocks)
		}
	})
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
		info, _ := s.store.GetInfo(change.Key) // An error affects only the usage, and must not lose the deletion.
		batch.counted = append(batch.counted, change.Blocks.And(info.Live))
	}
	queue := &s.deletions
	queue.mutex.Lock()
	if queue.counted == nil {
		queue.counted = map[fragment.Key]fragment.Bitmap{}
	}
	for index, change := range changes {
		blocks := batch.counted[index].AndNot(queue.counted[change.Key])
		batch.counted[index], queue.counted[change.Key] = blocks, queue.counted[change.Key].Or(blocks)
		batch.byteCount += getBlocksSize(blocks)
	}
	queue.byteCount.Add(batch.byteCount)
	queue.batches = append(queue.batches, batch)
	queue.pushCount.Add(1)
	queue.changeCount += len(changes)
	isOverfull := queue.changeCount > s.config.MaxDelayedDeletions
	queue.mutex.Unlock()
	if isOverfull {
		return s.applyDueDeletions(s.ctx)
	}
	return nil
}

func (s *Server) applyDueDeletions(ctx context.Context) error {
	for {
		if found, err := s.applyDueBatch(ctx); !found || err != nil {
			return err
		}
	}
}

func (s *Server) applyDueBatch(ctx context.Context) (found bool, err error) {
	queue := &s.deletions
	if err := queue.applyLock.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer queue.applyLock.Release(1)
	batch, found := queue.pop(s.config.MaxDelayedDeletions)
	if !found {
		return false, nil
	}
	queue.appliedCount++
	_, err = s.store.Apply(batch.changes)
	queue.byteCount.Add(-batch.byteCount)
	if err != nil {
		s.groups.markUnreconciled(s.assignment.Load().heldGroups...)
	}
	return true, err
}

// confirmResolved applies confirmations that were resolved after pushCount batches had been queued. It
// does nothing once a later batch has been applied: that may have deleted one of the blocks, and a late
// copy of it would stay for good. The blocks are then resolved again.
func (s *Server) confirmResolved(ctx context.Context, confirmations []fragment.Change, pushCount uint64) (err error) {
	queue := &s.deletions
	if err := queue.applyLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer queue.applyLock.Release(1)
	if queue.appliedCount <= pushCount {
		_, err = s.store.Apply(confirmations)
	}
	return err
}

func getBlocksSize(blocks fragment.Bitmap) int64 {
	return int64(blocks.Count()) * format.SealedBlockSize
}
