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
	// resolved has the queued blocks that a reconciliation has found, and that a feed may name again. A feed repeats no
	// block, so byteCount includes none twice.
	resolved map[fragment.Key]fragment.Bitmap
	// pushCount counts the batches ever queued, and appliedCount those that have left the queue.
	pushCount    atomic.Uint64
	appliedCount uint64
	// applyLock is held to apply a batch, and guards appliedCount.
	applyLock *semaphore.Weighted
	// resolveLock is held to count and push a batch: exclusively by a reconciliation, and shared by the feeds.
	resolveLock *semaphore.Weighted
}

type deletionBatch struct {
	changes    []fragment.Change
	byteCount  int64 // of the blocks that are stored, and that no earlier change deletes
	isResolved bool
	pushTime   time.Time
	// decisionTime precedes the shard's decision that the blocks are garbage. It is zero if that is of any age.
	decisionTime time.Time
}

// pop removes the oldest batch if it has waited for delay, or if the queue holds more than maxChanges.
func (queue *deletionQueue) pop(delay time.Duration, maxChanges int) (batch deletionBatch, found bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if len(queue.batches) == 0 || (queue.changeCount <= maxChanges && time.Since(queue.batches[0].pushTime) < delay) {
		return batch, false
	}
	batch, queue.batches[0] = queue.batches[0], deletionBatch{}
	queue.batches = queue.batches[1:]
	queue.changeCount -= len(batch.changes)
	if batch.isResolved {
		for _, change := range batch.changes {
			if queue.resolved[change.Key] = queue.resolved[change.Key].AndNot(change.Blocks); queue.resolved[change.Key].IsEmpty() {
				delete(queue.resolved, change.Key)
			}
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
	clear(queue.resolved)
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

// listGroups returns the blocks of groups, which is sorted, that the queue will delete whether or not they are confirmed.
func (queue *deletionQueue) listGroups(groups []uint32) map[fragment.Key]fragment.Bitmap {
	queued := map[fragment.Key]fragment.Bitmap{}
	queue.visitChanges(func(change *fragment.Change) {
		if containsGroup(groups, change.Key.Group) && !change.IsConditional {
			queued[change.Key] = queued[change.Key].Or(change.Blocks)
		}
	})
	return queued
}

// subtractQueued returns the blocks of changes that the queue does not hold already.
func (queue *deletionQueue) subtractQueued(changes []fragment.Change) map[fragment.Key]fragment.Bitmap {
	unqueued := map[fragment.Key]fragment.Bitmap{}
	for _, change := range changes {
		unqueued[change.Key] = unqueued[change.Key].Or(change.Blocks)
	}
	if len(changes) > 0 {
		queue.visitChanges(func(change *fragment.Change) {
			if blocks, found := unqueued[change.Key]; found {
				unqueued[change.Key] = blocks.AndNot(change.Blocks)
			}
		})
	}
	return unqueued
}

// countUnqueuedBytes returns the size of the blocks of changes that the queue does not hold already.
func (queue *deletionQueue) countUnqueuedBytes(changes []fragment.Change) (byteCount int64) {
	for _, blocks := range queue.subtractQueued(changes) {
		byteCount += getBlocksSize(blocks)
	}
	return byteCount
}

// scheduleDeletions queues the garbage that a reconciliation has found.
func (s *Server) scheduleDeletions(changes []fragment.Change, decisionTime time.Time) error {
	if len(changes) == 0 {
		return nil
	}
	queue := &s.deletions
	if err := queue.resolveLock.Acquire(s.ctx, exclusiveWeight); err != nil {
		return err
	}
	defer queue.resolveLock.Release(exclusiveWeight)
	var inspections []fragment.Change
	for key, blocks := range queue.subtractQueued(changes) {
		inspections = append(inspections, fragment.Change{Kind: fragment.Inspect, Key: key, Blocks: blocks})
	}
	return s.pushDeletions(deletionBatch{changes: changes, isResolved: true, decisionTime: decisionTime, byteCount: s.countStoredBytes(inspections)})
}

// scheduleFeedDeletions queues the deletions that a feed has named.
func (s *Server) scheduleFeedDeletions(changes []fragment.Change, decisionTime time.Time) error {
	if len(changes) == 0 {
		return nil
	}
	queue := &s.deletions
	if err := queue.resolveLock.Acquire(s.ctx, 1); err != nil {
		return err
	}
	defer queue.resolveLock.Release(1)
	inspections, isFinal := make([]fragment.Change, len(changes)), s.gate.IsPrimarySince(decisionTime)
	queue.mutex.Lock()
	for index, change := range changes {
		inspections[index] = fragment.Change{Kind: fragment.Inspect, Key: change.Key, Blocks: change.Blocks.AndNot(queue.resolved[change.Key])}
		if change.Kind == fragment.Delete && isFinal {
			inspections[index].Kind = fragment.Supersede
		}
	}
	queue.mutex.Unlock()
	return s.pushDeletions(deletionBatch{changes: changes, decisionTime: decisionTime, byteCount: s.countStoredBytes(inspections)})
}

func (s *Server) countStoredBytes(inspections []fragment.Change) (byteCount int64) {
	missing, _ := s.store.Apply(inspections) // An error affects only the usage, and must not lose the deletions.
	for index := range inspections {
		byteCount += getBlocksSize(inspections[index].Blocks)
	}
	for index := range missing {
		byteCount -= getBlocksSize(missing[index].Blocks)
	}
	return byteCount
}

// pushDeletions queues batch. If that overfills the queue, the caller applies the oldest.
func (s *Server) pushDeletions(batch deletionBatch) error {
	queue := &s.deletions
	queue.mutex.Lock()
	if batch.pushTime = time.Now(); batch.isResolved {
		for _, change := range batch.changes {
			queue.resolved[change.Key] = queue.resolved[change.Key].Or(change.Blocks)
		}
	}
	queue.byteCount.Add(batch.byteCount)
	queue.batches = append(queue.batches, batch)
	queue.pushCount.Add(1)
	queue.changeCount += len(batch.changes)
	isOverfull := queue.changeCount > s.config.MaxDelayedDeletions
	queue.mutex.Unlock()
	if isOverfull {
		return s.applyDueDeletions(s.ctx)
	}
	return nil
}

func (s *Server) applyDueDeletions(ctx context.Context) error {
	maxBytes := fragment.GetSupersededLimit(s.store.GetStats().LiveBytes)
	for {
		if found, err := s.applyDueBatch(ctx, maxBytes); !found || err != nil {
			return err
		}
	}
}

// applyDueBatch shortens the delay while more than maxBytes wait.
func (s *Server) applyDueBatch(ctx context.Context, maxBytes int64) (found bool, err error) {
	queue := &s.deletions
	if err := queue.applyLock.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer queue.applyLock.Release(1)
	delay := s.config.DeletionDelay
	if queue.byteCount.Load() > maxBytes {
		delay = min(delay, fragment.MinDeletionDelay)
	}
	batch, found := queue.pop(delay, s.config.MaxDelayedDeletions)
	if !found {
		return false, nil
	}
	queue.appliedCount++
	err = s.applyDeletions(batch.changes, batch.decisionTime)
	queue.byteCount.Add(-batch.byteCount)
	if err != nil {
		s.groups.markUnreconciled(s.assignment.Load().heldGroups...)
	}
	return true, err
}

// applyDeletions removes only copies that are older than the shard's decision. A cluster that is not a primary stores a
// write ID again, after a restore from the trash or in a rollback. So unless it has been a primary since decisionTime, the
// blocks only become unconfirmed. resolveOrphans then asks the shard about the copy that is stored, with its operation.
func (s *Server) applyDeletions(changes []fragment.Change, decisionTime time.Time) error {
	if !s.gate.IsPrimarySince(decisionTime) {
		changes = slices.Clone(changes)
		for index := range changes {
			if !changes[index].IsConditional {
				changes[index].Kind = fragment.Unconfirm
			}
		}
	}
	_, err := s.store.Apply(changes)
	return err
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
