package mount

import (
	"context"
	"errors"
	"time"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// The retry of an RWF_APPEND that got EINTR is ambiguous again, and succeeds only if the size is still right. So the mount
// takes the file's lease before the EINTR, and commits the retry under it (journal/bugs/file1-untraced-append-starves.md).

// endLeaseTimeout frees a lease that no request has used. The leader has usually ended it by then.
const endLeaseTimeout = 2 * time.Second

// acquireEndLease keeps other clients from changing the size until the next change or close on this mount. It does
// nothing while changes are buffered, whose commit would wait for the lease. A failure can only cost another EINTR.
func (f *fileSystem) acquireEndLease(ctx context.Context, file *node) {
	if !f.volume.IsCommitted(file.id) {
		return
	}
	lease, err := f.volume.AcquireEndLease(ctx, file.id)
	if err != nil {
		return
	}
	releaseEndLease(file.endLease.Swap(lease))
	time.AfterFunc(endLeaseTimeout, func() {
		if file.endLease.CompareAndSwap(lease, nil) {
			lease.Release()
		}
	})
}

// extendUnderLease is applyExtension for a file without buffered changes. Write-back does not buffer the write,
// because its commit would fail after any other client's append.
func extendUnderLease(ctx context.Context, opened *openHandle, lease *content.EndLease, data []byte, offset int64) error {
	if err := opened.file.Sync(ctx); err != nil { // An earlier commit has failed.
		lease.Release()
		return err
	}
	err := lease.Extend(opened.file.WithWriteHistory(ctx), data, offset)
	if errors.Is(err, errcode.Conflict) {
		return errNotAtEnd
	}
	return err
}

// releaseEndLease does nothing for a nil lease.
func releaseEndLease(lease *content.EndLease) {
	if lease != nil {
		lease.Release()
	}
}
