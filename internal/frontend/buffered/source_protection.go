package buffered

// The trash does not keep truncated bytes, and lost writes may have been their only copy. A source of a failed commit is
// each other file of the Group that has been read, and was open at the same time as its File. The first call that would discard bytes
// of a source fails with that commit's error, unless a change has returned the error to the writer.

import (
	"context"
	"fmt"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// maxSourceFiles bounds Group.closedReaders and Group.sourceFailures.
const maxSourceFiles = 1 << 16

// recordSources follows a failed commit of writer. The caller holds g.mutex.
func (g *Group) recordSources(writer *File, failure *commitFailure) {
	addSource := func(key fileKey) {
		if failures, _ := g.sourceFailures.Peek(key); key != writer.volume.getKey(writer.id) && !slices.Contains(failures, failure) {
			g.sourceFailures.Add(key, append(slices.DeleteFunc(failures, isReportedByChange), failure))
		}
	}
	for _, key := range g.closedReaders.Keys() {
		if openCount, _ := g.closedReaders.Peek(key); openCount >= writer.openNumber {
			addSource(key)
		}
	}
	for key, files := range g.openFiles {
		if slices.ContainsFunc(files, hasBeenRead) {
			addSource(key)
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
	key := v.getKey(id)
	v.mutex.Lock()
	isRead := v.closedReaders.Contains(key) || slices.ContainsFunc(v.openFiles[key], hasBeenRead)
	v.mutex.Unlock()
	if isRead {
		if err := v.SyncAll(ctx); err != nil && ctx.Err() != nil {
			return err
		}
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	failures, _ := v.sourceFailures.Peek(key)
	v.sourceFailures.Remove(key)
	if failures = slices.DeleteFunc(failures, isReportedByChange); len(failures) > 0 {
		return fmt.Errorf("file %v was read while another file lost buffered writes: %w", id, failures[0].cause)
	}
	return nil
}
