package buffered

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// The limits count blocks, so that the end of a batch does not depend on offsets within blocks.
const (
	// maxBatchBlocks bounds one commit. A file fills its next batch while one is being committed.
	maxBatchBlocks = 32 << 20 / format.BlockSize
	// eagerBatchBlocks is the size from which a batch is committed as soon as the previous one is, so that a large file is
	// uploaded while it is written. It fills the fragments that one commit has in flight.
	eagerBatchBlocks = content.UploadWindowBlocks
	// maxBufferedBlocks bounds the batches of all files.
	maxBufferedBlocks = 4 * maxBatchBlocks
	// maxBatchAge is how long a write waits for Sync before it is committed anyway.
	maxBatchAge = 5 * time.Second
)

// pendingWrites is a batch whose commit has not started.
type pendingWrites struct {
	batch content.Batch
	// releases free the data of batch.
	releases []func()
	space    spaceUse
	// clearsSetID is set if the Origin of any change has it.
	clearsSetID bool
}

// writeBuffer holds the uncommitted writes of one File.
type writeBuffer struct {
	// commitSlot is held from the start of a commit to its end.
	commitSlot *semaphore.Weighted
	// commitEnded is closed at the end of the last commit that has started.
	commitEnded atomic.Pointer[chan struct{}]
	timer       *time.Timer

	mutex   sync.Mutex
	pending pendingWrites
	// minimumSize is a lower bound of the size after pending, unless another client has truncated the file.
	minimumSize int64
	// failure is set once a commit has failed.
	failure *commitFailure
}

func newWriteBuffer(f *File) *writeBuffer {
	return &writeBuffer{
		commitSlot: semaphore.NewWeighted(1),
		timer:      time.AfterFunc(math.MaxInt64, func() { _ = f.startCommit(f.volume.lifetime) }),
	}
}

var (
	errBatchFull  = errors.New("the batch has no room for the write")
	errUnbuffered = errors.New("the free space is within its margin, the quota is not reserved, or the group is closing")
)

// Buffer is Apply, but returns before the commit if write-back may buffer change. It does not keep the change's data.
func (f *File) Buffer(ctx context.Context, origin Origin, change content.Change) error {
	if !f.volume.hasOneFile(f.id) || change.IsTruncate() || change.Validate() != nil || change.GetBlockCount() > maxBatchBlocks ||
		f.volume.HasLostLocks() { // The commit of a batch depends on every lock, and that of Apply only on its caller's.
		return f.Apply(ctx, origin, change)
	}
	space := f.countChange(ctx, change)
	err := errUnbuffered
	if !f.volume.isSpaceLow() && f.volume.ClaimQuota(ctx, f.id, space.getQuotaBlocks()) {
		if err = f.addToBatch(ctx, origin, change, space); err == nil {
			return nil
		}
		f.volume.FinishQuotaClaim(f.id, space.getQuotaBlocks())
	}
	defer f.volume.finishSpace(space)
	if errors.Is(err, errUnbuffered) {
		return f.commitChange(ctx, origin, change)
	}
	return f.recordChangeReport(err)
}

// addToBatch waits for memory, and for room in the batch.
func (f *File) addToBatch(ctx context.Context, origin Origin, change content.Change, space spaceUse) (err error) {
	memory := f.volume.bufferedBlocks
	if !memory.TryAcquire(change.GetBlockCount()) {
		f.volume.startAllCommits()
		if err := memory.Acquire(ctx, change.GetBlockCount()); err != nil {
			return err
		}
	}
	for change, release := change.Clone(); err == nil; {
		if err = f.tryAddToBatch(origin, change, release, space); err == nil {
			return nil
		} else if errors.Is(err, errBatchFull) {
			err = f.startCommit(ctx)
		}
	}
	memory.Release(change.GetBlockCount())
	return err
}

// tryAddToBatch checks the space and Group.isClosing under the mutex. So a later Close, or a countSpace that exceeds a limit, commits this change.
func (f *File) tryAddToBatch(origin Origin, change content.Change, release func(), space spaceUse) error {
	b := f.buffer
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case b.failure != nil:
		return b.failure.cause
	case f.volume.isSpaceLow() || f.volume.isClosing.Load():
		return errUnbuffered
	case len(b.pending.batch) == content.MaxBatchLength || b.pending.space.blockCount+space.blockCount > maxBatchBlocks:
		return errBatchFull
	case len(b.pending.batch) == 0:
		b.timer.Reset(maxBatchAge)
	}
	b.pending.batch, b.pending.releases = append(b.pending.batch, change), append(b.pending.releases, release)
	b.pending.clearsSetID = b.pending.clearsSetID || origin.ClearsSetID
	if b.pending.space.blockCount < eagerBatchBlocks && b.pending.space.blockCount+space.blockCount >= eagerBatchBlocks {
		b.timer.Reset(0)
	}
	b.pending.space.blockCount += space.blockCount
	b.pending.space.holeBlockCount += space.holeBlockCount
	b.minimumSize = getSizeAfter(change, b.minimumSize)
	return nil
}

// takePending empties the batch. The caller passes the result to Volume.releaseBatch.
func (b *writeBuffer) takePending() (pending pendingWrites) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	pending, b.pending = b.pending, pendingWrites{}
	return pending
}

// startCommit waits for the previous commit, and commits the pending writes in the background.
func (f *File) startCommit(ctx context.Context) error {
	if err := f.buffer.commitSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	pending, v := f.buffer.takePending(), f.volume
	if len(pending.batch) == 0 {
		f.buffer.commitSlot.Release(1)
		return nil
	}
	ended := make(chan struct{})
	f.buffer.commitEnded.Store(&ended)
	go func() {
		defer close(ended)
		defer f.buffer.commitSlot.Release(1)
		defer v.releaseBatch(f.id, pending)
		if err := f.RequireHistory(Origin{lock.IncludeEveryLock, pending.clearsSetID}).CommitBuffered(v.lifetime, f.id, pending.batch); err != nil {
			f.recordFailure(err)
		}
		v.recordCommit(f.id)
	}()
	return nil
}

// releaseBatch follows the commit or the loss of a batch.
func (v *Volume) releaseBatch(id format.FileID, finished pendingWrites) {
	for _, release := range finished.releases {
		release()
	}
	v.finishSpace(finished.space)
	v.FinishQuotaClaim(id, finished.space.getQuotaBlocks())
	v.bufferedBlocks.Release(int64(finished.space.blockCount))
}

// waitForCommit returns once each buffered write of f is committed or discarded. It fails only if ctx ends.
func (f *File) waitForCommit(ctx context.Context) error {
	if err := f.startCommit(ctx); err != nil {
		return err
	}
	return f.buffer.waitForStartedCommit(ctx)
}

// waitForStartedCommit does not queue for commitSlot, where it could wait for commits of later writes.
func (b *writeBuffer) waitForStartedCommit(ctx context.Context) error {
	if ended := b.commitEnded.Load(); ended != nil {
		select {
		case <-*ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
