package buffered

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// File is an open regular file. It is safe for concurrent use until Close.
type File struct {
	volume *Volume
	id     format.FileID
	// buffer is nil for a read-only File, and without write-back.
	buffer  *writeBuffer
	history *content.WriteHistory
	// checkedMode is shared by the set-ID guards of all changes.
	checkedMode namespace.CheckedMode
	readAhead   readAhead
	endReads    content.EndReads
	// unreportedFailure is the next result of ReportEarlierFailure.
	unreportedFailure atomic.Pointer[commitFailure]
	// RecordFlushError sets this.
	hasReturnedFlushError atomic.Bool
	// openNumber is Group.openCount after the open.
	openNumber uint64
	isRead     atomic.Bool
}

// OpenFile sends no request. The caller closes the File.
func (v *Volume) OpenFile(id format.FileID, isWritable bool) *File {
	f := &File{volume: v, id: id, history: &content.WriteHistory{}, readAhead: readAhead{volume: v, id: id}}
	if !v.isWriteBack {
		return f
	}
	if isWritable {
		f.buffer = newWriteBuffer(f)
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.openCount++
	key := v.getKey(id)
	f.openNumber, v.openFiles[key] = v.openCount, append(v.openFiles[key], f)
	if failure, isIncomplete := v.incompleteFiles.Peek(id); isIncomplete && !failure.isReported.Load() {
		f.unreportedFailure.Store(failure)
	}
	return f
}

// RequireHistory returns the handle for a change through f that bypasses Apply.
func (f *File) RequireHistory(origin Origin) *vfs.Inodes {
	return f.volume.Require(f.GetChecks(origin))
}

// GetChecks returns those of RequireHistory.
func (f *File) GetChecks(origin Origin) vfs.Checks {
	checks := f.volume.buildChecks(origin, f.id, &f.checkedMode)
	checks.History = f.history
	return checks
}

// RecordMode is namespace.SetIDGuard.RecordMode.
func (f *File) RecordMode(ctx context.Context, info namespace.Info) {
	f.volume.ShareSetIDGuard(f.id, &f.checkedMode).RecordMode(ctx, info)
}

// IncludeCommit is content.WriteHistory.IncludeCommit.
func (f *File) IncludeCommit(other *content.WriteHistory) { f.history.IncludeCommit(other) }

// ReadAt is vfs.Inodes.ReadAt.
func (f *File) ReadAt(ctx context.Context, destination []byte, offset int64) (int, error) {
	byteCount, _, err := f.readCommitted(ctx, destination, offset)
	return byteCount, err
}

// ReadWithInfo is like ReadAt, and also describes the state that it has read. It is for a program's own reads, whose number Close pads.
func (f *File) ReadWithInfo(ctx context.Context, destination []byte, offset int64) (int, content.Info, error) {
	byteCount, info, err := f.readCommitted(ctx, destination, offset)
	if err == nil {
		f.endReads.RecordRead(offset, len(destination), byteCount)
	}
	return byteCount, info, err
}

func (f *File) readCommitted(ctx context.Context, destination []byte, offset int64) (int, content.Info, error) {
	f.isRead.Store(true)
	if err := f.volume.WaitForCommit(ctx, f.id); err != nil {
		return 0, content.Info{}, err
	}
	return f.readAhead.readAt(ctx, destination, offset)
}

// Apply commits a change after the file's buffered writes. If it fails, it fails alone. It does not keep the change's data.
func (f *File) Apply(ctx context.Context, origin Origin, change content.Change) error {
	if f.buffer != nil && change.Validate() == nil {
		defer f.volume.finishSpace(f.countChange(ctx, change))
	}
	return f.commitChange(ctx, origin, change)
}

func (f *File) commitChange(ctx context.Context, origin Origin, change content.Change) error {
	if f.buffer != nil {
		if err := f.Sync(ctx); err != nil {
			return f.recordChangeReport(err)
		}
	}
	return f.recordChangeReport(f.recordLostHistory(f.volume.commitChange(ctx, f.GetChecks(origin), f.id, change)))
}

// Sync commits the file's buffered writes, and fails unless every change that was made through f is durable.
func (f *File) Sync(ctx context.Context) error {
	if err := f.volume.WaitForCommit(ctx, f.id); err != nil {
		return err
	}
	return f.recordReport(f.Flush(ctx))
}

// Flush is Sync for a caller that may ignore the error, as most callers of close(2) do. It commits only the writes of f.
func (f *File) Flush(ctx context.Context) error {
	if f.buffer != nil {
		if err := f.waitForCommit(ctx); err != nil {
			return err
		}
	}
	if failure := f.getFailure(); failure != nil {
		return failure.cause
	}
	return f.recordLostHistory(f.volume.CheckWriteHistory(ctx, f.id, f.history))
}

// CheckCommitted replaces Sync after a successful Apply. It fails if a recovery may have lost a commit, but ignores
// later batches, whose failure does not undo that change.
func (f *File) CheckCommitted(ctx context.Context) error {
	return f.recordReport(f.recordLostHistory(f.volume.CheckWriteHistory(ctx, f.id, f.history)))
}

// recordLostHistory returns err. Write-back treats a commit that a recovery has lost like a failed one.
func (f *File) recordLostHistory(err error) error {
	if f.buffer != nil && errors.Is(err, content.ErrWritesLost) {
		f.recordFailure(err)
	}
	return err
}

// MayHaveLostWrites reports whether a recovery can make Flush fail.
func (f *File) MayHaveLostWrites() bool { return f.volume.MayHaveLostWrites(f.history) }

// Close commits the buffered writes of f, and releases it.
func (f *File) Close() error {
	isPadding := f.volume.PadEndReads(&f.endReads, func(ctx context.Context, destination []byte, offset int64) {
		_, _, _ = f.readAhead.readAt(ctx, destination, offset)
		f.readAhead.expire()
	})
	if !isPadding {
		f.readAhead.expire()
	}
	if f.volume.isWriteBack {
		defer f.volume.removeFile(f)
	}
	if f.buffer == nil {
		return nil
	}
	defer f.buffer.timer.Stop()
	err := f.waitForCommit(f.volume.lifetime)
	if failure := f.getFailure(); failure != nil {
		if err = failure.cause; !failure.isReportedToWriter.Load() && !f.hasReturnedFlushError.Load() {
			f.volume.RecordUnreportedLoss(fmt.Errorf("the last writes to file %v: %w", f.id, err))
		}
	}
	return err
}
