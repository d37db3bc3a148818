package mount

import (
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/frontend/buffered"
	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
)

func describeWrite(opened *openHandle, in *fuse.WriteIn) caller.DataRequest {
	// in.Flags follows fcntl(F_SETFL).
	return caller.DataRequest{InodeNumber: opened.inodeNumber, Offset: in.Offset, ThreadID: in.Pid, Size: in.Size, OpenFlags: in.Flags, IsWrite: true}
}

func (f *fileSystem) Write(interrupt <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if in.WriteFlags&fuse.WRITE_CACHE != 0 {
		return uint32(len(data)), f.cache.writeMappedPages(f.nodes.get(in.NodeId), f.handles.get(in.Fh), in.Offset, data)
	}
	status := f.handle(interrupt, &in.InHeader, func(ctx context.Context, file *node) error {
		var end uint64
		var position requestPosition
		if err := f.checkAnonymousCaller(&in.InHeader); err != nil {
			return err
		}
		f.splitCalls.readParts.Remove(in.Pid) // The thread's last read has returned.
		opened := f.handles.get(in.Fh)
		position.previous = f.splitCalls.takePreviousPart(in)
		position.remainder = opened.splitWrites.takeRemainder(ctx, opened, in)
		position.mayBeAtEnd = file.kernel.beginWrite(opened.getOrigin(in.Pid), in.Offset, in.Offset+uint64(len(data)))
		defer func() {
			if end == 0 && (position.previous != nil || position.remainder != nil) {
				file.kernel.recordPossibleEnd(in.Offset)
				opened.offsets.recordShortCall(ctx, &f.ringOffsets, describeWrite(opened, in))
			}
			f.finishDirectWrite(file, in.Pid, end, position.mayBeAtEnd)
		}()
		var err error
		if position.remainder != nil {
			err = f.applyLaterPart(ctx, opened, in, *position.remainder, data)
		} else {
			err = f.applyWrite(ctx, opened, in, data, position)
		}
		if err == nil && in.Flags&syscall.O_DSYNC != 0 { // O_SYNC includes the bit of O_DSYNC.
			err = opened.file.CheckCommitted(ctx)
		}
		if err == nil {
			end = in.Offset + uint64(len(data))
		}
		return err
	})
	return uint32(len(data)), status
}

// applyWrite applies a write at its offset or at the end of the file, as its caller asked.
func (f *fileSystem) applyWrite(ctx context.Context, opened *openHandle, in *fuse.WriteIn, data []byte, position requestPosition) error {
	call, isTraced := describeWrite(opened, in).TraceCall(ctx)
	// io_uring can send a write while its thread returns from one with RWF_APPEND, whose own requests are at the kernel's size.
	isOtherCall := call.IsAppend && in.Flags&syscall.O_APPEND == 0 && !position.mayBeAtEnd && position.previous == nil
	if isTraced && !isOtherCall {
		if !opened.offsets.admitTracedWrite(call) {
			return errUntraced
		}
		return f.applyTracedWrite(ctx, opened, in, call, data, position.previous)
	}
	err := ctx.Err()
	if err == nil {
		err = f.applyUntracedWrite(ctx, f.nodes.get(in.NodeId), opened, in, call, data, position.mayBeAtEnd)
	}
	if err == nil {
		f.splitCalls.recordPart(in, position.mayBeAtEnd && call.Number != unix.SYS_IO_URING_ENTER) // No traced call continues one of io_uring.
	}
	return err
}

// applyData applies data at the offset of a traced request, or at the end of the file.
func (f *fileSystem) applyData(ctx context.Context, opened *openHandle, in *fuse.WriteIn, data []byte, isAppend bool, part callPart) error {
	file := f.nodes.get(in.NodeId)
	if isAppend { // It holds the inode's lock alone.
		return f.applyChange(ctx, file, f.describeWriter(in), opened, content.NewAppend(data), in.Flags)
	}
	return f.applyInOrder(ctx, file, in, len(data), part, func() error {
		return f.applyChange(ctx, file, f.describeWriter(in), opened, content.NewWrite(data, int64(in.Offset)), in.Flags)
	})
}

// applyChange applies a write or append, which write-back may buffer. flags are those of its WRITE request. A file with
// cached pages is not buffered, because its page faults would hold their page locks during the commit.
func (f *fileSystem) applyChange(ctx context.Context, file *node, origin buffered.Origin, opened *openHandle, change content.Change, flags uint32) error {
	if f.options.WriteBack && !opened.isSynchronous && flags&syscall.O_DSYNC == 0 && !file.kernel.hasCachedPages.Load() {
		return opened.file.Buffer(ctx, origin, change)
	}
	return opened.file.Apply(ctx, origin, change)
}

// Fsync has nothing to wait for without write-back, apart from deferred stores.
func (f *fileSystem) Fsync(interrupt <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return f.handle(interrupt, &in.InHeader, func(ctx context.Context, _ *node) error {
		if err := f.cache.checkDeferredStores(f.handles.get(in.Fh), true); err != nil {
			return err
		}
		if err := f.handles.get(in.Fh).file.Sync(ctx); err != nil {
			return err
		}
		return f.handles.get(in.Fh).file.ReportEarlierFailure()
	})
}
