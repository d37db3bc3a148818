package buffered

// The trash does not keep truncated bytes, and lost writes may have been their only copy. A source of a failed commit is
// each other file that has been read, and was open at the same time as its File. The first call that would discard bytes
// of a source fails with that commit's error, unless a change has returned the error to the writer.

import (
	"context"
	"fmt"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// maxSourceFiles bounds Volume.closedReaders and Volume.sourceFailures.
const maxSourceFiles = 1 << 16

// recordSources follows a failed commit of writer. The caller holds v.mutex.
func (v *Volume) recordSources(writer *File, failure *commitFailure) {
	addSource := func(id format.FileID) {
		if failures, _ := v.sourceFailures.Peek(id); id != writer.id && !slices.Contains(failures, failure) {
			v.sourceFailures.Add(id, append(slices.DeleteFunc(failures, isReportedByChange), failure))
		}
	}
	for _, id := range v.closedReaders.Keys() {
		if openCount, _ := v.closedReaders.Peek(id); openCount >= writer.openNumber {
			addSource(id)
		}
	}
	for id, files := range v.openFiles {
		if slices.ContainsFunc(files, hasBeenRead) {
			addSource(id)
		}
	}
}

func hasBeenRead(f *File) bool { return f.isRead.Load() }

func isReportedByChange(failure *commitFailure) bool { return failure.isReportedByChange.Load() }

// PrepareDiscard precedes a truncate or a hole punch. If the file has been read, it commits the buffered writes of all
// files, and fails once if the file is a source of a failed commit.
func (v *Volume) PrepareDiscard(ctx context.Context, id format.FileID) error {
	if !v.isWriteBack {
		return nil
	}
	v.mutex.Lock()
	isRead := v.closedReaders.Contains(id) || slices.ContainsFunc(v.openFiles[id], hasBeenRead)
	v.mutex.Unlock()
	if isRead {
		if err := v.SyncAll(ctx); err != nil && ctx.Err() != nil {
			return err
		}
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	failures, _ := v.sourceFailures.Peek(id)
	v.sourceFailures.Remove(id)
	if failures = slices.DeleteFunc(failures, isReportedByChange); len(failures) > 0 {
		return fmt.Errorf("file %v was read while another file lost buffered writes: %w", id, failures[0].cause)
	}
	return nil
}
