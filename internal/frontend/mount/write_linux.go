package mount

import (
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/frontend/buffered"
)

func (f *fileSystem) Write(interrupt <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if in.WriteFlags&fuse.WRITE_CACHE != 0 {
		return uint32(len(data)), f.cache.writeMappedPages(f.nodes.get(in.NodeId), f.handles.get(in.Fh), in.Offset, data)
	}
	opened, byteCount, status := f.handles.get(in.Fh), uint32(0), fuse.Status(errEndOfCall)
	request := directRequest{getInodeNumber(opened.fileID), in.Offset, in.Pid, in.Size, true, f.mayBeFull(in.Size)}
	opened.writeGuard.serveRequest(f.lifetime, request, func() (int, bool) {
		if byteCount, status = f.writeDirect(interrupt, in, request, data); status != fuse.OK {
			return 0, true
		}
		opened.transfers.recordTransfer(in.Offset, int(byteCount))
		return int(byteCount), false
	})
	return byteCount, status
}

func (f *fileSystem) writeDirect(interrupt <-chan struct{}, in *fuse.WriteIn, request directRequest, data []byte) (uint32, fuse.Status) {
	status := f.handle(interrupt, &in.InHeader, func(ctx context.Context, file *node) error {
		var end uint64
		var position requestPosition
		if err := f.checkAnonymousCaller(&in.InHeader); err != nil {
			return err
		}
		file.waitForReader(ctx)
		file.startedWriteCount.Add(1)
		defer file.finishedWriteCount.Add(1)
		f.readParts.Remove(in.Pid) // The thread's last read has returned.
		opened := f.handles.get(in.Fh)
		position.previous = f.takePreviousPart(in)
		if position.remainder = opened.splitWrites.takeRemainder(ctx, opened, in); position.remainder != nil {
			data = data[:min(uint64(len(data)), position.remainder.limit-in.Offset)] // A short count ends the call.
		}
		position.mayBeAtEnd = file.kernel.beginWrite(opened.getOrigin(in.Pid), in.Offset, in.Offset+uint64(len(data)))
		defer func() {
			if end == 0 && (position.previous != nil || position.remainder != nil) {
				file.kernel.recordPossibleEnd(in.Offset)
			}
			f.finishDirectWrite(file, in.Pid, end, position.mayBeAtEnd)
		}()
		if in.Flags&syscall.O_APPEND == 0 { // This follows beginWrite, which prepares for the kernel's rollback.
			if err := f.checkRingOffset(ctx, &opened.transfers, request); err != nil {
				return err
			}
		}
		if in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 {
			if err := f.clearSetID(ctx, file); err != nil {
				return err
			}
		}
		isSynchronous := in.Flags&syscall.O_DSYNC != 0 // O_SYNC includes the bit of O_DSYNC.
		if isSynchronous {
			ctx = buffered.WithImmediateCommit(ctx)
		}
		err := f.applyWrite(ctx, file, in, data, &position)
		if err == nil && isSynchronous {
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
func (f *fileSystem) applyWrite(ctx context.Context, file *node, in *fuse.WriteIn, data []byte, position *requestPosition) (err error) {
	opened := f.handles.get(in.Fh)
	if !position.mayBeAtEnd || position.remainder != nil || in.Flags&syscall.O_APPEND != 0 {
		releaseEndLease(file.endLease.Swap(nil))
	}
	if position.remainder != nil {
		return f.applyLaterPart(ctx, opened, in, *position.remainder, data)
	}
	isAppend := in.Flags&syscall.O_APPEND != 0 // in.Flags follows fcntl(F_SETFL).
	mayBeAppend := isAppend || position.mayBeAtEnd
	changeCount, needsWatch := uint64(0), false
	// Tracing slows a buffered write, so write-back skips it for one that cannot be an append, unless the kernel may have split it.
	if !f.options.WriteBack || mayBeAppend || len(data) >= minSplitSize {
		call, isTraced := traceWrite(ctx, opened, in)
		if isTraced && writeCall(call).isSynchronous() {
			releaseEndLease(file.endLease.Swap(nil))
			return f.applyTracedWrite(ctx, opened, in, writeCall(call), data, position.previous)
		}
		mayBeAppend = mayBeAppend && (!isTraced || call.number == unix.SYS_IO_SUBMIT) // No traced call continues one of io_uring.
		if err := f.checkUntracedWrite(file, in, call, position.previous); err != nil {
			return err
		}
		changeCount, needsWatch = file.changeCount.Load(), f.mayBeFull(in.Size) && f.mayEndWrite(in.Pid, call)
	}
	switch {
	case ctx.Err() != nil:
		err = ctx.Err()
	case isAppend && position.mayBeAtEnd:
		err = f.applyUntracedAppend(ctx, file, opened, in, data)
	case isAppend:
		err = errnoError(syscall.EOPNOTSUPP) // This is RWF_NOAPPEND, and the answer of Linux before 6.9.
	case position.mayBeAtEnd:
		err = f.applyAmbiguousWrite(ctx, file, opened, in, data, position)
	default:
		err = opened.file.Apply(ctx, content.NewWrite(data, int64(in.Offset)))
	}
	if err == nil {
		var watch *returnWatch
		if needsWatch {
			watch = f.addReturnWatch(ctx, file, changeCount)
		}
		f.recordPart(in, mayBeAppend, watch)
	}
	return err
}

func newChange(data []byte, offset uint64, isAppend bool) content.Change {
	if isAppend {
		return content.NewAppend(data)
	}
	return content.NewWrite(data, int64(offset))
}

// Fsync has nothing to wait for without write-back, apart from deferred stores.
func (f *fileSystem) Fsync(interrupt <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return f.handle(interrupt, &in.InHeader, func(ctx context.Context, file *node) error {
		if err := f.cache.checkDeferredStores(f.handles.get(in.Fh), true); err != nil {
			return err
		}
		if err := f.handles.get(in.Fh).file.Sync(ctx); err != nil {
			return err
		}
		if err := f.volume.Sync(ctx, file.id); err != nil { // The descriptor may be read-only.
			return err
		}
		return f.handles.get(in.Fh).file.ReportEarlierFailure()
	})
}
