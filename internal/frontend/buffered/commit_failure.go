package buffered

// A shell ignores the error of close(2), and would then replace a complete file by one that has lost writes. So a file
// is incomplete from a failed commit until a change or Sync of its writer has returned the error, or it is truncated to 0.

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// maxIncompleteFiles bounds Volume.incompleteFiles.
const maxIncompleteFiles = 1 << 16

// commitFailure is the failed commit of a File.
type commitFailure struct {
	cause error
	// followsIncomplete is set if the file was incomplete already. A report of this failure does not end that.
	followsIncomplete bool
	// isReported is set once any Sync has returned cause, and isReportedToWriter once a change or Sync of its File has.
	isReported, isReportedToWriter atomic.Bool
	// isReportedByChange is set once a change through its File has.
	isReportedByChange atomic.Bool
}

// recordFailure discards the buffered writes of f, and makes its later changes and Syncs fail with cause.
func (f *File) recordFailure(cause error) {
	v := f.volume
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if f.getFailure() != nil {
		return
	}
	failure := &commitFailure{cause: cause, followsIncomplete: v.incompleteFiles.Contains(f.id)}
	v.incompleteFiles.Add(f.id, failure)
	v.recordSources(f, failure)
	for _, other := range v.openFiles[v.getKey(f.id)] {
		other.unreportedFailure.Store(failure)
	}
	f.buffer.mutex.Lock()
	f.buffer.failure = failure
	f.buffer.mutex.Unlock()
	v.releaseBatch(f.id, f.buffer.takePending())
}

func (f *File) getFailure() *commitFailure {
	if f.buffer == nil {
		return nil
	}
	f.buffer.mutex.Lock()
	defer f.buffer.mutex.Unlock()
	return f.buffer.failure
}

// recordReport returns err, which is the result of a change or Sync of f.
func (f *File) recordReport(err error) error {
	failure := f.getFailure()
	if failure == nil || !errors.Is(err, failure.cause) {
		return err
	}
	failure.isReportedToWriter.Store(true)
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	if last, _ := f.volume.incompleteFiles.Peek(f.id); last == failure && !failure.followsIncomplete {
		f.volume.incompleteFiles.Remove(f.id)
	}
	return err
}

// recordChangeReport is recordReport for the result of a change.
func (f *File) recordChangeReport(err error) error {
	if failure := f.getFailure(); failure != nil && errors.Is(err, failure.cause) {
		failure.isReportedByChange.Store(true)
	}
	return f.recordReport(err)
}

// ReportEarlierFailure returns the error of another File's commit. As with fsync(2) on Linux, each File that was open at
// the failure gets it once, and so does each that is opened before its first report.
func (f *File) ReportEarlierFailure() error {
	failure := f.unreportedFailure.Swap(nil)
	if failure == nil {
		return nil
	}
	failure.isReported.Store(true)
	return fmt.Errorf("file %v has lost buffered writes: %w", f.id, failure.cause)
}

// RecordFlushError follows a failed Flush whose error a program is known to get.
func (f *File) RecordFlushError() { f.hasReturnedFlushError.Store(true) }

// RecordLossOfKilledWriter follows a failed Flush whose caller is killed, and so gets no error.
func (f *File) RecordLossOfKilledWriter() {
	if failure := f.getFailure(); failure != nil && !failure.isReportedToWriter.Load() {
		f.volume.RecordUnreportedLoss(fmt.Errorf("the writes of a killed process to file %v: %w", f.id, failure.cause))
	}
}

// Link is vfs.Inodes.Link, but fails for an incomplete file.
func (v *Volume) Link(ctx context.Context, scope lock.Scope, id, parent format.FileID, name string, replace bool) (namespace.Info, error) {
	if err := v.checkComplete(ctx, id); err != nil {
		return namespace.Info{}, err
	}
	return v.Require(vfs.Checks{LockScope: scope}).Link(ctx, id, parent, name, replace)
}

// PrepareRename commits the buffered writes that the rename of an entry would publish, and fails if one is lost.
// A file does not know its directories, so a directory counts as containing every file that has a name.
func (v *Volume) PrepareRename(ctx context.Context, parent format.FileID, name string) error {
	if len(v.listWriters()) == 0 && v.incompleteFiles.Len() == 0 {
		return nil
	}
	source, err := v.Inodes.Lookup(ctx, parent, name)
	if err != nil {
		return err
	}
	if !source.Mode.IsDir() {
		return v.checkComplete(ctx, source.ID)
	}
	if err := v.SyncAll(ctx); err != nil && ctx.Err() != nil {
		return err
	}
	for _, id := range v.incompleteFiles.Keys() {
		linkCount, err := v.GetLinkCount(ctx, id)
		if err == nil && linkCount > 0 {
			err = v.checkComplete(ctx, id)
		} else if errors.Is(err, errcode.FileDeleted) || errors.Is(err, errcode.NotFound) {
			v.incompleteFiles.Remove(id)
			continue
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// IncompleteError is the refusal of Link or PrepareRename. It wraps the error of the file's commit.
type IncompleteError struct {
	File  format.FileID
	cause error
}

func (e IncompleteError) Error() string {
	return fmt.Sprintf("file %v has lost buffered writes; rewrite or remove it: %v", e.File, e.cause)
}

func (e IncompleteError) Unwrap() error { return e.cause }

func (v *Volume) checkComplete(ctx context.Context, id format.FileID) error {
	if err := v.WaitForCommit(ctx, id); err != nil {
		return err
	}
	if failure, isIncomplete := v.incompleteFiles.Peek(id); isIncomplete {
		return IncompleteError{id, failure.cause}
	}
	return nil
}
