package buffered

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/client/content"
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
	batch          content.Batch
	blockCount     int64
	holeBlockCount uint64
	changeTime     time.Time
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
	timer  *time.Timer
	// history is shared by the writable Files.
	history content.WriteHistory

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
		b = &writeBuffer{volume: v, id: id, access: semaphore.NewWeighted(exclusive)}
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

// add waits for memory, and for room in the batch. change has at most maxBatchBlocks.
func (b *writeBuffer) add(ctx context.Context, writer uint64, change content.Change) error {
	if err := change.Validate(); err != nil {
		return err
	}
	memory, blockCount := b.volume.bufferedBlocks, change.GetBlockCount()
	if !memory.TryAcquire(blockCount) {
		b.volume.startAllCommits()
		if err := memory.Acquire(ctx, blockCount); err != nil {
			return err
		}
	}
	change = change.Clone()
	for {
		isAdded, err := b.tryAdd(writer, change, blockCount, true)
		if isAdded {
			return nil
		}
		if err == nil {
			err = b.startCommit(ctx)
		}
		if err != nil {
			memory.Release(blockCount)
			return err
		}
	}
}

// tryJoin is add, if the batch has changes and there is room without waiting.
func (b *writeBuffer) tryJoin(writer uint64, change content.Change) bool {
	blockCount := change.GetBlockCount()
	if change.Validate() != nil || !b.volume.bufferedBlocks.TryAcquire(blockCount) {
		return false
	}
	isAdded, _ := b.tryAdd(writer, change.Clone(), blockCount, false)
	if !isAdded {
		b.volume.bufferedBlocks.Release(blockCount)
	}
	return isAdded
}

func (b *writeBuffer) tryAdd(writer uint64, change content.Change, blockCount int64, mayStartBatch bool) (isAdded bool, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.err != nil || len(b.pending.batch) == content.MaxBatchLength || b.pending.blockCount+blockCount > maxBatchBlocks {
		return false, b.err
	}
	if len(b.pending.batch) == 0 {
		if !mayStartBatch {
			return false, nil
		}
		b.timer.Reset(maxBatchAge)
	}
	b.pending = pendingChanges{append(b.pending.batch, change), b.pending.blockCount + blockCount, b.pending.holeBlockCount + b.countChange(change), time.Now(), append(b.pending.writers, writer), b.pending.isModeChecked}
	return true, nil
}

// takePending empties the batch. The caller releases its memory.
func (b *writeBuffer) takePending() (pending pendingChanges) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	pending, b.pending = b.pending, pendingChanges{}
	return pending
}

// startCommit waits for the previous commit, and commits the pending changes in the background.
func (b *writeBuffer) startCommit(ctx context.Context) error {
	if err := b.access.Acquire(ctx, exclusive); err != nil {
		return err
	}
	pending := b.takePending()
	if len(pending.batch) == 0 {
		b.access.Release(exclusive)
		return nil
	}
	go func() {
		defer b.access.Release(exclusive)
		defer b.volume.releaseBlocks(pending)
		ctx := content.WithWriteHistory(b.volume.lifetime, b.id, &b.history)
		b.finishCommit(pending.writers, b.volume.commitBatch(ctx, b.id, pending.batch, b.volume.Commit))
	}()
	return nil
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
	v.releaseBlocks(discarded)
}

// releaseBlocks follows the commit or the loss of a batch.
func (v *Volume) releaseBlocks(finished pendingChanges) {
	v.finishedBlocks.Add(uint64(finished.blockCount))
	v.finishedHoleBlocks.Add(finished.holeBlockCount)
	v.bufferedBlocks.Release(finished.blockCount)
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
	if err := b.access.Acquire(ctx, 1); err != nil {
		return err
	}
	b.access.Release(1)
	return b.getError()
}

// waitForCommit returns once each buffered change is committed or discarded. It fails only if ctx ends.
func (b *writeBuffer) waitForCommit(ctx context.Context) error {
	if err := b.startCommit(ctx); err != nil {
		return err
	}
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
