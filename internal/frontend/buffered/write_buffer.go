package buffered

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// The limits count blocks, so that the end of a batch does not depend on offsets within blocks.
const (
	// maxBatchBlocks bounds one commit. A file fills its next batch while one is being committed.
	maxBatchBlocks = 32 << 20 / format.BlockSize
	// maxBufferedBlocks bounds the batches of all files.
	maxBufferedBlocks = 4 * maxBatchBlocks
	// maxBatchAge is how long a change waits for Sync before it is committed anyway.
	maxBatchAge = 5 * time.Second
	// exclusive is the weight with which a commit holds writeBuffer.access.
	exclusive = math.MaxInt32
)

// pendingChanges is a batch whose commit has not started.
type pendingChanges struct {
	batch      content.Batch
	blockCount int64
	space      spaceUse
	changeTime time.Time
	// writers has the File.number of each change.
	writers []uint64
	// isModeChecked is set by MarkModeChecked.
	isModeChecked bool
}

// writeBuffer holds the uncommitted changes of one inode.
type writeBuffer struct {
	volume *Volume
	id     format.FileID
	// fileCount is the number of writable Files. Volume.mutex guards it.
	fileCount int
	// access is held exclusively by a commit, and shared by reads, which could not tell whether a
	// concurrent commit has applied.
	access *semaphore.Weighted
	// changeGate is shared by the reads that commit the batch, and passed exclusively by each change.
	changeGate *semaphore.Weighted
	timer      *time.Timer
	// history is shared by the writable Files.
	history content.WriteHistory
	// uncommittedSpace counts the blocks and holes of pending, and of the batch that is being committed.
	uncommittedSpace atomic.Uint64
	// hasSplitAppends is set by File.ExpectSplitAppends.
	hasSplitAppends atomic.Bool

	mutex   sync.Mutex
	pending pendingChanges
	// estimatedSize is the size after pending, if no other client has changed the file.
	estimatedSize int64
	// err is the failure of a commit.
	err error
}

func (v *Volume) acquireBuffer(id format.FileID) *writeBuffer {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	b := v.buffers[id]
	// A File that is opened after a failure has lost nothing.
	if b == nil || b.getError() != nil {
		b = &writeBuffer{volume: v, id: id, access: semaphore.NewWeighted(exclusive), changeGate: semaphore.NewWeighted(exclusive)}
		b.timer = time.AfterFunc(math.MaxInt64, func() { _ = b.startCommit(v.lifetime) })
		v.buffers[id], v.openBuffers[b] = b, true
	}
	b.fileCount++
	return b
}

func (v *Volume) releaseBuffer(b *writeBuffer) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if b.fileCount--; b.fileCount > 0 {
		return
	}
	b.timer.Stop()
	delete(v.openBuffers, b)
	if v.buffers[b.id] == b {
		delete(v.buffers, b.id)
	}
}

// holdPending returns the changes of a file that the servers lack. None is committed before release.
func (v *Volume) holdPending(ctx context.Context, id format.FileID) (pending pendingChanges, release func(), err error) {
	b := v.findBuffer(id)
	if b == nil {
		return pendingChanges{}, func() {}, nil
	}
	if err := b.access.Acquire(ctx, 1); err != nil {
		return pendingChanges{}, nil, err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.pending, func() { b.access.Release(1) }, nil
}

// add waits for memory, and for room in the batch. change has at most maxBatchBlocks. space and mustCommit are from countChange.
func (b *writeBuffer) add(ctx context.Context, writer uint64, change content.Change, space spaceUse, mustCommit bool) error {
	memory, blockCount := b.volume.bufferedBlocks, change.GetBlockCount()
	if !memory.TryAcquire(blockCount) {
		b.volume.startAllCommits()
		if err := memory.Acquire(ctx, blockCount); err != nil {
			b.volume.cancelSpace(space)
			return err
		}
	}
	change = change.Clone()
	if mustCommit {
		return b.commitUnlessRewrite(ctx, writer, change, space)
	}
	for {
		isAdded, err := b.tryAdd(writer, change, space, true)
		if isAdded {
			return nil
		}
		if errors.Is(err, errSpaceLow) {
			b.volume.commitOtherFiles(ctx, b.id)
			return b.commitUnlessRewrite(ctx, writer, change, space)
		}
		if err == nil {
			err = b.startCommit(ctx)
		}
		if err != nil {
			b.cancelChange(change, space)
			return err
		}
	}
}

// commitUnlessRewrite is commitWithPending, unless change may be buffered as a part of a rewrite.
func (b *writeBuffer) commitUnlessRewrite(ctx context.Context, writer uint64, change content.Change, space spaceUse) error {
	if !isImmediateCommit(ctx) && b.tryJoinRewrite(ctx, writer, change, space) {
		return nil
	}
	return b.commitWithPending(ctx, writer, change, space)
}

// tryJoin is add, if the batch has changes, there is room without waiting, and change may be buffered.
func (b *writeBuffer) tryJoin(ctx context.Context, writer uint64, change content.Change) (isAdded bool) {
	if change.Validate() != nil || !b.volume.bufferedBlocks.TryAcquire(change.GetBlockCount()) {
		return false
	}
	space, mustCommit := b.countChange(ctx, change)
	if !mustCommit {
		isAdded, _ = b.tryAdd(writer, change.Clone(), space, false)
	}
	if !isAdded {
		b.cancelChange(change, space)
	}
	return isAdded
}

func (p *pendingChanges) hasRoomFor(change content.Change) bool {
	return len(p.batch) < content.MaxBatchLength && p.blockCount+change.GetBlockCount() <= maxBatchBlocks
}

// errSpaceLow is the refusal of tryAdd if a change that was counted later may have taken the space.
var errSpaceLow = errors.New("a space limit was exceeded after countChange")

func (b *writeBuffer) tryAdd(writer uint64, change content.Change, space spaceUse, mayStartBatch bool) (isAdded bool, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.err != nil || !b.pending.hasRoomFor(change) {
		return false, b.err
	}
	if space != (spaceUse{}) && slices.ContainsFunc(b.volume.spaceLimits, (*spaceLimit).isExceeded) {
		return false, errSpaceLow
	}
	if len(b.pending.batch) == 0 {
		if !mayStartBatch {
			return false, nil
		}
		b.timer.Reset(maxBatchAge)
	}
	b.appendChange(writer, change, space)
	return true, nil
}

// appendChange extends the pending batch. The caller holds b.mutex.
func (b *writeBuffer) appendChange(writer uint64, change content.Change, space spaceUse) {
	b.uncommittedSpace.Add(space.blockCount + space.holeBlockCount)
	space = spaceUse{b.pending.space.blockCount + space.blockCount, b.pending.space.holeBlockCount + space.holeBlockCount}
	b.pending = pendingChanges{append(b.pending.batch, change), b.pending.blockCount + change.GetBlockCount(), space, time.Now(), append(b.pending.writers, writer), b.pending.isModeChecked}
	b.estimatedSize = getSizeAfter(change, b.estimatedSize)
}

// takePending empties the batch. The caller releases its memory.
func (b *writeBuffer) takePending() pendingChanges {
	pending, _ := b.takePendingUnless(nil)
	return pending
}

var errBatchKept = errors.New("the batch must stay buffered")

// takePendingUnless is takePending, but fails with errBatchKept if mustKeep, which can be nil, is true of the batch.
func (b *writeBuffer) takePendingUnless(mustKeep func(content.Batch) bool) (pending pendingChanges, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if mustKeep != nil && mustKeep(b.pending.batch) {
		return pendingChanges{}, errBatchKept
	}
	pending, b.pending = b.pending, pendingChanges{}
	return pending, nil
}

// startCommit waits for the previous commit, and commits the pending changes in the background.
func (b *writeBuffer) startCommit(ctx context.Context) error { return b.startCommitUnless(ctx, nil) }

// startCommitUnless is startCommit with the condition of takePendingUnless.
func (b *writeBuffer) startCommitUnless(ctx context.Context, mustKeep func(content.Batch) bool) error {
	if err := b.access.Acquire(ctx, exclusive); err != nil {
		return err
	}
	pending, err := b.takePendingUnless(mustKeep)
	if len(pending.batch) == 0 {
		b.access.Release(exclusive)
		return err
	}
	go func() {
		defer b.access.Release(exclusive)
		defer b.releaseBlocks(pending)
		b.finishCommit(pending.writers, b.commitBatch(pending.batch))
	}()
	return nil
}

func (b *writeBuffer) commitBatch(batch content.Batch) error {
	ctx := content.WithBufferedChanges(content.WithWriteHistory(b.volume.lifetime, b.id, &b.history))
	return b.volume.commitBatch(ctx, b.id, batch, b.volume.Commit)
}

// commitWithPending commits the pending changes and change as one batch. If that does not fit, it commits the pending
// changes alone, and only change fails. It releases the memory and the space of change.
func (b *writeBuffer) commitWithPending(ctx context.Context, writer uint64, change content.Change, space spaceUse) error {
	if err := b.access.Acquire(ctx, exclusive); err != nil {
		b.cancelChange(change, space)
		return err
	}
	if err := b.getError(); err != nil {
		b.access.Release(exclusive)
		b.cancelChange(change, space)
		return err
	}
	pending, result := b.takePending(), make(chan error, 1)
	go func() {
		var err error
		earlier := pending.batch
		// A refused batch leaves blocks on the storage servers, which would take the space of the second commit.
		if !pending.hasRoomFor(change) || pending.space.blockCount > 0 && b.volume.isCapacityExceeded() {
			if err = b.commitBatch(earlier); err == nil {
				earlier = nil
			}
		}
		if err == nil {
			err = b.commitBatch(append(earlier, change))
		}
		if errors.Is(err, errcode.NoSpace) || errors.Is(err, errcode.TooLarge) {
			b.cancelChange(change, space)
			b.finishCommit(pending.writers, b.commitBatch(earlier))
		} else {
			b.volume.finishSpace(space)
			b.volume.bufferedBlocks.Release(change.GetBlockCount())
			b.recordCommitted(change) // After a failure, nothing uses the size.
			b.finishCommit(append(pending.writers, writer), err)
		}
		err = cmp.Or(b.getError(), err)
		b.releaseBlocks(pending)
		b.access.Release(exclusive)
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// cancelChange releases the memory and the space of a change that has not applied.
func (b *writeBuffer) cancelChange(change content.Change, space spaceUse) {
	b.volume.cancelSpace(space)
	b.volume.bufferedBlocks.Release(change.GetBlockCount())
}

func (b *writeBuffer) finishCommit(writers []uint64, err error) {
	v := b.volume
	v.mutex.Lock()
	v.lastCommits[b.id[0]] = v.commitCount.Add(1)
	v.mutex.Unlock()
	if err == nil {
		return
	}
	// Under v.mutex, no File reports the error before the failure is recorded.
	v.mutex.Lock()
	defer v.mutex.Unlock()
	b.mutex.Lock()
	b.err = err
	b.mutex.Unlock()
	discarded := b.takePending()
	v.recordFailure(b.id, err, slices.Concat(writers, discarded.writers))
	b.releaseBlocks(discarded)
}

// releaseBlocks follows the commit or the loss of a batch.
func (b *writeBuffer) releaseBlocks(finished pendingChanges) {
	b.uncommittedSpace.Add(-finished.space.blockCount - finished.space.holeBlockCount)
	b.volume.finishSpace(finished.space)
	b.volume.bufferedBlocks.Release(finished.blockCount)
}

func (b *writeBuffer) sync(ctx context.Context) error {
	if err := b.waitForCommit(ctx); err != nil {
		return err
	}
	return b.getError()
}

// syncWriter is sync, but starts no commit of a batch without a change of writer.
func (b *writeBuffer) syncWriter(ctx context.Context, writer uint64) error {
	b.mutex.Lock()
	hasChanges := slices.Contains(b.pending.writers, writer)
	b.mutex.Unlock()
	if hasChanges {
		return b.sync(ctx)
	}
	if err := b.waitForStartedCommit(ctx); err != nil {
		return err
	}
	return b.getError()
}

// waitForCommit returns once each buffered change is committed or discarded. It fails only if ctx ends.
func (b *writeBuffer) waitForCommit(ctx context.Context) error {
	if err := b.startCommit(ctx); err != nil {
		return err
	}
	return b.waitForStartedCommit(ctx)
}

func (b *writeBuffer) waitForStartedCommit(ctx context.Context) error {
	if err := b.access.Acquire(ctx, 1); err != nil {
		return err
	}
	b.access.Release(1)
	return nil
}

func (b *writeBuffer) getError() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.err
}
