package buffered

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/client/content"
)

// CheckCommitted replaces Sync after a successful change within WithImmediateCommit, which is durable already. It fails
// if a recovery may have lost a commit, but ignores later batches, whose failure does not undo that change.
func (f *File) CheckCommitted(ctx context.Context) error {
	err := f.volume.CheckWriteHistory(ctx, f.id, f.history)
	if errors.Is(err, content.ErrWritesLost) {
		return f.Sync(ctx) // It fails too, and discards the buffered changes.
	}
	return err
}
