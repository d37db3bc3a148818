package mount

import (
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/frontend/buffered"
)

const (
	// copyChunkSize is the most that one copy_file_range(2) copies.
	copyChunkSize       = 16 << 20
	maxConcurrentCopies = 8
	// errMappedDestination makes the kernel copy by splice. After a successful reply it would discard the stores into each page that the copy touches.
	errMappedDestination = errnoError(syscall.EXDEV)
)

// CopyFileRange copies through this client. The kernel's fallback would commit every 64 KiB.
func (f *fileSystem) CopyFileRange(interrupt <-chan struct{}, in *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	return f.copyFileRangeTo(f, interrupt, in)
}

// copyFileRangeTo copies from a file of f to one of target.
func (f *fileSystem) copyFileRangeTo(target *fileSystem, interrupt <-chan struct{}, in *fuse.CopyFileRangeIn) (copiedBytes uint32, status fuse.Status) {
	status = f.handle(interrupt, &in.InHeader, func(ctx context.Context, source *node) error {
		var end uint64
		destination := target.nodes.get(in.NodeIdOut)
		defer destination.changes.recordLocalChange()
		destination.kernel.recordExclusiveLock()
		destination.kernel.takeAnnouncement(in.Pid)
		defer func() { target.finishExtension(destination, end) }()
		opened := f.handles.get(in.FhIn)
		if target.cache.mayHaveWritablePages(destination) && !f.refusesSplice(source, opened) {
			return errMappedDestination
		}
		if err := target.cache.stores.waitForFile(ctx, destination.id); err != nil {
			return err
		}
		if err := f.copySlots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer f.copySlots.Release(1)
		progress := continueCopy(opened.copyProgress.Load(), in.OffIn)
		defer opened.copyProgress.Store(&progress)
		if progress.mayRefuseCall() && isOutpaced(source, in) || !progress.hasCopied && f.handles.hasAppender(source.id, opened) && isCopyToEnd(ctx, source, in) {
			progress = copyProgress{}
			return errnoError(syscall.EINVAL) // After EOPNOTSUPP or EXDEV, the kernel would copy by splice.
		}
		// The kernel ends a copy at its size of the source. One more byte shows whether that is stale.
		buffer := make([]byte, min(in.Len, copyChunkSize)+1)
		byteCount, err := opened.file.ReadAt(ctx, buffer, int64(in.OffIn))
		if err == nil && byteCount == len(buffer) {
			if byteCount--; !progress.isSizeRefreshed && source.kernel.mayEqual(opened.getOrigin(in.Pid), in.OffIn+uint64(byteCount)) {
				err = f.refreshKernelSize(ctx, source, in.Pid)
				progress.isSizeRefreshed = err == nil
			}
		}
		if err == nil {
			err = f.volume.CheckLocks(ctx, source.id)
		}
		if err != nil || byteCount == 0 {
			return err
		}
		output := target.handles.get(in.FhOut)
		origin := buffered.Origin{LockScope: newLockScope(destination, in.Pid), ClearsSetID: in.Uid != 0}
		if err = target.applyChange(ctx, destination, origin, output, content.NewWrite(buffer[:byteCount], int64(in.OffOut)), 0); err == nil && output.isSynchronous {
			err = output.file.CheckCommitted(ctx)
		}
		if err != nil {
			return err
		}
		end = in.OffOut + uint64(byteCount)
		if target.cache.mayHaveWritablePages(destination) { // A store between this and the application of the reply is lost (page6).
			target.synchronizeFile(destination)
		}
		copiedBytes = uint32(byteCount)
		progress.recordCall(byteCount, isOutpaced(source, in))
		return nil
	})
	return copiedBytes, status
}
