package mount

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// The mount cannot join the parts of an append that it does not trace. It commits a later part only directly after
// the previous one. Otherwise it refuses the part, and the kernel returns a short count. So the bytes that a call
// reports are always contiguous (journal/split-writes.md).

// maxAppendPolls limits waitUntilAppendReturns to about 0.4 s.
const maxAppendPolls = 40

// appendPart is an untraced append that the next request may continue.
type appendPart struct {
	// handleID and lockOwner identify the descriptor and the process.
	handleID, lockOwner uint64
	// kernelEnd is the offset of a request that continues the part. fileEnd is where its data ends in the file.
	kernelEnd uint64
	fileEnd   int64
	// isRaised is set if the mount may have raised the kernel's size to kernelEnd before the call returned.
	isRaised atomic.Bool
	// isLast is set once the call is known to have returned.
	isLast atomic.Bool
}

// precedes reports whether a request starts at the end of p, which may be nil.
func (p *appendPart) precedes(in *fuse.WriteIn) bool {
	return p != nil && p.handleID == in.Fh && p.lockOwner == in.LockOwner && p.kernelEnd == in.Offset
}

// hasReturned reports whether part was certainly the last of its call. An append holds the inode's lock alone, and
// the kernel raises its size only when the call returns.
func (f *fileSystem) hasReturned(ctx context.Context, file *node, part *appendPart) bool {
	if !part.isLast.Load() && !part.isRaised.Load() {
		if size, err := f.readKernelSize(ctx, file); err == nil && size == part.kernelEnd && !part.isRaised.Load() {
			part.isLast.Store(true)
		}
	}
	return part.isLast.Load()
}

// prepareRaise precedes a raise of the kernel's size, which hides whether the last append has returned.
func (f *fileSystem) prepareRaise(file *node, size uint64) {
	if part := file.lastAppend.Load(); part != nil && size >= part.kernelEnd && !f.hasReturned(f.lifetime, file, part) && size == part.kernelEnd {
		part.isRaised.Store(true)
	}
}

// waitUntilAppendReturns precedes a report of size that would hide whether the last append has returned. Without the
// wait, a concurrent stat would often make the next append conditional. A timeout has only that effect.
func (f *fileSystem) waitUntilAppendReturns(file *node, size uint64) {
	part := file.lastAppend.Load()
	if part == nil || size > part.kernelEnd && !file.kernel.mayBeBelow(size) || size < part.kernelEnd && !file.kernel.mayEqual(newOrigin(0), part.kernelEnd) {
		return
	}
	for attempt := range time.Duration(maxAppendPolls) {
		time.Sleep(attempt * probePollInterval)
		if file.lastAppend.Load() != part || part.isRaised.Load() || f.hasReturned(f.lifetime, file, part) {
			return
		}
	}
	part.isRaised.Store(true)
}

// beginAppendPart makes a request the file's last part.
func (f *fileSystem) beginAppendPart(ctx context.Context, file *node, in *fuse.WriteIn) *appendPart {
	part := &appendPart{handleID: in.Fh, lockOwner: in.LockOwner, kernelEnd: in.Offset + uint64(in.Size)}
	part.fileEnd = int64(part.kernelEnd) // A buffered part has no offset yet. If this is wrong, the next part is refused.
	part.isLast.Store(in.Size < minSplitSize)
	file.lastAppend.Store(part)
	file.kernel.recordExclusiveLock() // Otherwise the span of earlier writes could contain kernelEnd.
	if !part.isLast.Load() && file.kernel.mayEqual(newOrigin(0), part.kernelEnd) {
		if size, err := f.readKernelSize(ctx, file); err != nil || size == part.kernelEnd || file.kernel.mayEqual(newOrigin(0), part.kernelEnd) {
			part.isRaised.Store(true)
		}
	}
	return part
}

// applyUntracedAppend applies an append that may be any part of its call.
func (f *fileSystem) applyUntracedAppend(ctx context.Context, file *node, opened *openHandle, in *fuse.WriteIn, data []byte) (err error) {
	defer func() {
		if err != nil {
			file.lastAppend.Store(nil)
		}
	}()
	if f.options.WriteBack && in.Size >= minSplitSize {
		opened.file.ExpectSplitAppends()
	}
	previous := file.lastAppend.Load()
	if previous.precedes(in) && opened.file.TryJoinBatch(ctx, content.NewAppend(data)) {
		f.beginAppendPart(ctx, file, in)
		return nil
	}
	isContinuation := previous.precedes(in) && !f.hasReturned(ctx, file, previous)
	part := f.beginAppendPart(ctx, file, in)
	switch {
	case isContinuation:
		part.fileEnd = previous.fileEnd + int64(len(data))
		if err = opened.file.Sync(ctx); err != nil {
			return err
		}
		defer f.volume.CountExtension(ctx, file.id, uint64(previous.fileEnd), uint64(part.fileEnd))()
		if err = f.volume.Commit(opened.file.WithWriteHistory(ctx), file.id, content.Batch{content.NewExtension(data, previous.fileEnd)}); errors.Is(err, errcode.Conflict) {
			return errnoError(syscall.EINTR)
		}
		return err
	case f.options.WriteBack:
		return opened.file.Apply(ctx, content.NewAppend(data))
	}
	offset, err := f.volume.Append(opened.file.WithWriteHistory(ctx), file.id, data)
	part.fileEnd = offset + int64(len(data))
	return err
}
