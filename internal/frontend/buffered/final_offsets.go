package buffered

// Another client's append moves the buffered ones. A reader that had seen them would read them again, and miss the other
// client's data. So they are committed before a read shows them (journal/bugs/node3-buffered-append-moves.md).

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// changeGateTimeout is how long one read can delay the file's changes, which must still be buffered during an outage.
const changeGateTimeout = 2 * time.Second

// ReadAtFinalOffsets is ReadAt, but shows a buffered append only at an offset that no other client can change.
// ExpectSplitAppends is the exception.
func (f *File) ReadAtFinalOffsets(ctx context.Context, destination []byte, offset int64) (int, error) {
	result, err := f.readAtFinalOffsets(ctx, destination, offset)
	return result.byteCount, err
}

// readAtFinalOffsets decides by block indices alone, since servers can observe the commit.
func (f *File) readAtFinalOffsets(ctx context.Context, destination []byte, offset int64) (readResult, error) {
	for {
		result, err := f.readWithChanges(ctx, destination, offset)
		if err != nil || !result.hasMovableAppend || uint64(offset+int64(len(destination))-1)/format.BlockSize+1 < result.committedBlockCount {
			return result, err
		}
		b := f.volume.findBuffer(f.id)
		if b != nil && b.hasSplitAppends.Load() {
			return result, nil
		}
		if result, err = f.commitAndRead(ctx, b, destination, offset); !errors.Is(err, errBatchKept) {
			return result, err
		}
	}
}

// commitAndRead fails with errBatchKept if a change since the caller's read forbids the commit. b can be nil.
func (f *File) commitAndRead(ctx context.Context, b *writeBuffer, destination []byte, offset int64) (readResult, error) {
	if b != nil {
		if err := b.changeGate.Acquire(ctx, 1); err != nil {
			return readResult{}, err
		}
		releaseGate := sync.OnceFunc(func() { b.changeGate.Release(1) })
		defer releaseGate()
		defer time.AfterFunc(changeGateTimeout, releaseGate).Stop()
		mustKeep := func(batch content.Batch) bool {
			return len(batch) > 0 && (!batch.HasMovableAppend() || b.hasSplitAppends.Load())
		}
		if err := b.startCommitUnless(ctx, mustKeep); err != nil {
			return readResult{}, err
		}
		if err := b.waitForStartedCommit(ctx); err != nil {
			return readResult{}, err
		}
	}
	// Any change that is buffered now is concurrent with this read, which may therefore omit it.
	byteCount, info, err := f.readAhead.readAt(ctx, destination, offset)
	return newReadResult(byteCount, info), err
}

// ExpectSplitAppends precedes an append that may be only a part of its call. Reads then commit nothing while the file
// is open for writing, because the next part can fail unless TryJoinBatch accepts it.
func (f *File) ExpectSplitAppends() { f.buffer.hasSplitAppends.Store(true) }

// waitForReaders precedes a change. Otherwise a busy log would grow by more during each read's commit than that read
// returns, and its copy would never end.
func (b *writeBuffer) waitForReaders(ctx context.Context) error {
	err := b.changeGate.Acquire(ctx, exclusive)
	if err == nil {
		b.changeGate.Release(exclusive)
	}
	return err
}
