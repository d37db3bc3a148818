package buffered

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// File is an open regular file. It is safe for concurrent use until Close.
type File struct {
	volume *Volume
	id     format.FileID
	// number is Volume.openCount at the open.
	number uint64
	// buffer is nil if changes are written through.
	buffer *writeBuffer
	// history is that of buffer, if there is one.
	history   *content.WriteHistory
	readAhead readAhead
	endReads  content.EndReads
	// reportedFailure is the last one that ReportEarlierFailure has returned.
	reportedFailure atomic.Pointer[commitFailure]
	// isLossReported is set once a change or TakeUnreportedLoss has returned the failure of buffer.
	isLossReported atomic.Bool
	hasBeenRead    atomic.Bool
	// RecordFlushError sets this.
	hasReturnedFlushError atomic.Bool
}

// OpenFile sends no request. The caller closes the File.
func (v *Volume) OpenFile(id format.FileID, isWritable bool) *File {
	f := &File{volume: v, id: id, number: v.openCount.Add(1), readAhead: readAhead{volume: v, id: id}}
	if v.isWriteBack && isWritable {
		f.buffer = v.acquireBuffer(id)
		f.history = &f.buffer.history
	} else {
		f.history = &content.WriteHistory{}
	}
	return f
}

// WithWriteHistory is content.WithWriteHistory, for a change through f that bypasses Apply.
func (f *File) WithWriteHistory(ctx context.Context) context.Context {
	return content.WithWriteHistory(ctx, f.id, f.history)
}

// IncludeCommit is content.WriteHistory.IncludeCommit.
func (f *File) IncludeCommit(other *content.WriteHistory) { f.history.IncludeCommit(other) }

// ReadAt is client.Volume.ReadAt, with the buffered changes applied.
func (f *File) ReadAt(ctx context.Context, destination []byte, offset int64) (int, error) {
	result, err := f.readWithChanges(ctx, destination, offset)
	return result.byteCount, err
}

// ReadResult describes the data of a read.
type ReadResult struct {
	ByteCount int
	// PlaintextGeneration is 0 if it is unknown, or if buffered changes apply.
	PlaintextGeneration uint64
	// Committed is the state before the buffered changes.
	Committed content.Info
}

// ReadWithResult is like ReadAtFinalOffsets. It is for a program's own reads, whose number Close pads.
func (f *File) ReadWithResult(ctx context.Context, destination []byte, offset int64) (ReadResult, error) {
	result, err := f.readAtFinalOffsets(ctx, destination, offset)
	if err == nil {
		f.endReads.RecordRead(offset, len(destination), result.byteCount)
	}
	return ReadResult{result.byteCount, result.plaintextGeneration, result.committed}, err
}

type readResult struct {
	byteCount                                int
	plaintextGeneration, committedBlockCount uint64
	size                                     int64
	hasMovableAppend                         bool
	committed                                content.Info
}

func newReadResult(byteCount int, info content.Info) readResult {
	return readResult{byteCount: byteCount, plaintextGeneration: info.GetPlaintextGeneration(), committedBlockCount: info.BlockCount, size: info.Size, committed: info}
}

func (f *File) readWithChanges(ctx context.Context, destination []byte, offset int64) (readResult, error) {
	f.hasBeenRead.Store(true)
	pending, release, err := f.volume.holdPending(ctx, f.id)
	if err != nil {
		return readResult{}, err
	}
	defer release()
	byteCount, info, err := f.readAhead.readAt(ctx, destination, offset)
	if err != nil || len(pending.batch) == 0 {
		return newReadResult(byteCount, info), err
	}
	clear(destination[byteCount:])
	size := pending.batch.Overlay(destination, offset, info.Size)
	byteCount = int(min(max(size-offset, 0), int64(len(destination))))
	return readResult{byteCount: byteCount, committedBlockCount: info.BlockCount, size: size, hasMovableAppend: pending.batch.HasMovableAppend(), committed: info}, nil
}

// HasBeenRead reports whether a read of f has started.
func (f *File) HasBeenRead() bool { return f.hasBeenRead.Load() }

type immediateCommitKey struct{}

// WithImmediateCommit returns a context in which Apply buffers nothing, for a change that CheckCommitted will follow.
func WithImmediateCommit(ctx context.Context) context.Context {
	return context.WithValue(ctx, immediateCommitKey{}, true)
}

func isImmediateCommit(ctx context.Context) bool { return ctx.Value(immediateCommitKey{}) != nil }

// Apply buffers or commits a change. It does not keep the change's data.
func (f *File) Apply(ctx context.Context, change content.Change) error {
	if f.buffer == nil {
		return f.volume.Commit(f.WithWriteHistory(ctx), f.id, content.Batch{change})
	}
	if err := change.Validate(); err != nil {
		return err
	}
	if err := f.buffer.waitForReaders(ctx); err != nil {
		return err
	}
	space, mustCommit := f.buffer.countChange(ctx, change)
	if !f.volume.HasLostLocks() && change.GetBlockCount() <= maxBatchBlocks {
		return f.reportToWriter(f.reportError(f.buffer.add(ctx, f.number, change, space, mustCommit)))
	}
	// No batch has room for the change, or its commit would depend on every lock. This one depends on those in the scope of ctx.
	defer f.volume.finishSpace(space)
	if err := f.Sync(ctx); err != nil {
		return f.reportToWriter(err)
	}
	err := f.volume.commitBatch(f.WithWriteHistory(ctx), f.id, content.Batch{change}, f.volume.Commit)
	if err == nil {
		f.buffer.recordCommitted(change)
	}
	return err
}

// TryJoinBatch buffers a change only if it will be committed together with the previous one, and reports whether it did.
func (f *File) TryJoinBatch(ctx context.Context, change content.Change) bool {
	return f.buffer != nil && !f.volume.HasLostLocks() && f.buffer.tryJoin(ctx, f.number, change)
}

// GetPendingSize is content.Batch.GetFinalSize for the batch that is being filled.
func (f *File) GetPendingSize() (size int64, isKnown bool) {
	if f.buffer == nil {
		return 0, false
	}
	f.buffer.mutex.Lock()
	defer f.buffer.mutex.Unlock()
	return f.buffer.pending.batch.GetFinalSize()
}

// Sync returns once every change that was made through f is durable.
func (f *File) Sync(ctx context.Context) error {
	if f.buffer == nil {
		return f.Flush(ctx)
	}
	return f.reportError(f.Flush(ctx))
}

// Flush is Sync for a caller that may ignore the error, as most callers of close(2) do.
func (f *File) Flush(ctx context.Context) error {
	if f.buffer == nil {
		return f.volume.CheckWriteHistory(ctx, f.id, f.history)
	}
	if err := f.buffer.sync(ctx); err != nil {
		return err
	}
	err := f.volume.CheckWriteHistory(ctx, f.id, f.history)
	if errors.Is(err, content.ErrWritesLost) {
		f.buffer.finishCommit([]uint64{f.number}, err)
	}
	return err
}

// MayHaveLostWrites reports whether a recovery can make Flush fail.
func (f *File) MayHaveLostWrites() bool { return f.volume.MayHaveLostWrites(f.history) }

// Close is Flush if f has buffered changes, and releases the File. The kernel sends RELEASE after close(2) has returned,
// when the batch can be the unfinished one of a later File.
func (f *File) Close() error {
	isPadding := f.volume.PadEndReads(&f.endReads, func(ctx context.Context, destination []byte, offset int64) {
		_, _, _ = f.readAhead.readAt(ctx, destination, offset)
		f.readAhead.expire()
	})
	if !isPadding {
		f.readAhead.expire()
	}
	if f.buffer == nil {
		return nil
	}
	defer f.volume.releaseBuffer(f.buffer)
	mayBeReported := f.buffer.getError() != nil && f.hasReturnedFlushError.Load()
	err := f.buffer.syncWriter(f.volume.lifetime, f.number)
	if err != nil && !mayBeReported && f.isUninformed() { // No call of its writer is left to return this.
		f.volume.RecordUnreportedLoss(fmt.Errorf("the last writes to file %v: %w", f.id, err))
	}
	return err
}
