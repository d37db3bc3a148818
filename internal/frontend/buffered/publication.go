package buffered

import (
	"context"
	"errors"
	"fmt"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// MaxIncompleteFiles bounds Volume.incompleteFiles.
const MaxIncompleteFiles = 1 << 16

// SyncForPublication is WaitForCommit before a file gets a new name, which may replace its previous version. It
// fails if the file has lost changes and its writer may not know: a shell ignores the error of close(2).
func (v *Volume) SyncForPublication(ctx context.Context, id format.FileID) error {
	if err := v.WaitForCommit(ctx, id); err != nil {
		return err
	}
	if cause, isIncomplete := v.incompleteFiles.Peek(id); isIncomplete {
		return fmt.Errorf("file %v has lost buffered writes; rewrite or copy it: %w", id, cause)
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

// reportError returns err, and records whether the writer thereby learns of a failed commit.
func (b *writeBuffer) reportError(err error) error {
	if err == nil {
		return nil
	}
	if cause, _ := b.volume.incompleteFiles.Peek(b.id); errors.Is(err, cause) {
		b.volume.incompleteFiles.Remove(b.id)
	}
	return err
}
