package buffered

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// MaxIncompleteFiles bounds Volume.incompleteFiles.
const MaxIncompleteFiles = 1 << 16

// maxUninformedFiles bounds commitFailure.uninformedFiles.
const maxUninformedFiles = 1024

// commitFailure is a failed commit of which its writer may not know.
type commitFailure struct {
	cause error
	// uninformedFiles has the number of each File that lost changes and has not returned an error. Volume.mutex guards it.
	uninformedFiles []uint64
	// lastAffectedFile is the last File.number at the first ReportEarlierFailure, or 0 before it.
	lastAffectedFile atomic.Uint64
}

// ReportEarlierFailure returns the error of a commit that only Flush has reported, whichever File made its changes.
// As with fsync(2) on Linux, each File gets it once, and one that is opened after the first report does not.
func (f *File) ReportEarlierFailure() error {
	failure, isIncomplete := f.volume.incompleteFiles.Peek(f.id)
	if !isIncomplete {
		return nil
	}
	failure.lastAffectedFile.CompareAndSwap(0, f.volume.openCount.Load())
	if f.number > failure.lastAffectedFile.Load() || f.reportedFailure.Swap(failure) == failure {
		return nil
	}
	return fmt.Errorf("file %v has lost buffered writes: %w", f.id, failure.cause)
}

// SyncForPublication is WaitForCommit before a file gets a new name, which may replace its previous version. It
// fails if the file has lost changes and its writer may not know: a shell ignores the error of close(2).
func (v *Volume) SyncForPublication(ctx context.Context, id format.FileID) error {
	if err := v.WaitForCommit(ctx, id); err != nil {
		return err
	}
	if failure, isIncomplete := v.incompleteFiles.Peek(id); isIncomplete {
		return fmt.Errorf("file %v has lost buffered writes; rewrite or copy it: %w", id, failure.cause)
	}
	return nil
}

// ListUncommitted returns the files for which SyncForPublication would wait or fail.
func (v *Volume) ListUncommitted() (files []format.FileID) {
	for _, buffer := range v.listBuffers() {
		if !buffer.isCommitted() {
			files = append(files, buffer.id)
		}
	}
	return append(files, v.incompleteFiles.Keys()...)
}

// IsCommitted reports whether a file has no buffered changes and no commit of them in progress.
func (v *Volume) IsCommitted(id format.FileID) bool {
	buffer := v.findBuffer(id)
	return buffer == nil || buffer.isCommitted()
}

// IsIncomplete reports whether SyncForPublication fails for a file because of an earlier commit.
func (v *Volume) IsIncomplete(id format.FileID) bool { return v.incompleteFiles.Contains(id) }

// commitBatch calls commit. A file is complete again once all of its contents have been replaced.
func (v *Volume) commitBatch(ctx context.Context, id format.FileID, batch content.Batch, commit func(context.Context, format.FileID, content.Batch) error) error {
	err := commit(ctx, id, batch)
	if err == nil && batch.ReplacesContents() {
		v.incompleteFiles.Remove(id)
	}
	return err
}

func (b *writeBuffer) isCommitted() bool {
	if !b.access.TryAcquire(1) {
		return false
	}
	defer b.access.Release(1)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.pending.batch) == 0
}

// recordFailure marks a file as incomplete until each of writers has returned an error. The caller holds v.mutex.
func (v *Volume) recordFailure(id format.FileID, cause error, writers []uint64) {
	if earlier, isIncomplete := v.incompleteFiles.Peek(id); isIncomplete {
		writers = slices.Concat(earlier.uninformedFiles, writers)
	}
	slices.Sort(writers)
	writers = slices.Compact(writers)
	if len(writers) > maxUninformedFiles {
		writers = []uint64{0} // No File has this number, so the mark stays until the file is rewritten.
	}
	v.incompleteFiles.Add(id, &commitFailure{cause: cause, uninformedFiles: writers})
}

// reportError returns err, and records whether f's writer thereby learns of a failed commit.
func (f *File) reportError(err error) error {
	if err == nil || !errors.Is(err, f.buffer.getError()) {
		return err
	}
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	if failure, isIncomplete := f.volume.incompleteFiles.Peek(f.id); isIncomplete {
		failure.uninformedFiles = slices.DeleteFunc(failure.uninformedFiles, func(number uint64) bool { return number == f.number })
		if len(failure.uninformedFiles) == 0 {
			f.volume.incompleteFiles.Remove(f.id)
		}
	}
	return err
}

// isUninformed reports whether f has lost changes of its own, and has returned no error but that of Flush.
func (f *File) isUninformed() bool {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	failure, isIncomplete := f.volume.incompleteFiles.Peek(f.id)
	return isIncomplete && slices.Contains(failure.uninformedFiles, f.number)
}

// RecordLossOfKilledWriter follows a failed Flush whose caller is killed, and so gets no error.
func (f *File) RecordLossOfKilledWriter() {
	if f.HasUnreportedLoss() && f.isUninformed() {
		f.volume.RecordUnreportedLoss(fmt.Errorf("the writes of a killed process to file %v: %w", f.id, f.buffer.getError()))
	}
}

// RecordFlushError follows a failed Flush whose error a program is known to get.
func (f *File) RecordFlushError() { f.hasReturnedFlushError.Store(true) }

// reportToWriter returns err, which is the result of a change.
func (f *File) reportToWriter(err error) error {
	if err != nil && errors.Is(err, f.buffer.getError()) {
		f.isLossReported.Store(true)
	}
	return err
}

// HasUnreportedLoss reports whether a commit has failed while f was open for writing, and no change has returned that.
// A program that checks only write(2) does not know of it.
func (f *File) HasUnreportedLoss() bool {
	return f.buffer != nil && !f.isLossReported.Load() && f.buffer.getError() != nil
}

// TakeUnreportedLoss returns the error for which HasUnreportedLoss is true, and makes that false.
func (f *File) TakeUnreportedLoss() error {
	return fmt.Errorf("file %v has lost buffered writes: %w", f.id, f.reportToWriter(f.buffer.getError()))
}
