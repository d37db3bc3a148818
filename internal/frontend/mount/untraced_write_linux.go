package mount

// A default mount can still have single callers that it cannot trace: io_uring, and without CAP_SYS_PTRACE a process
// that is not dumpable. It commits only the first request of their large write (journal/bug-known11-untraced-callers.md).

import (
	"context"
	"os"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// maxPartialPages is the number of partly used pages in a request of up to four buffers.
const maxPartialPages = 8

// mayBeFull reports whether the kernel can have ended a request of size bytes at its page limit, unless it has many buffers.
func (f *fileSystem) mayBeFull(size uint32) bool {
	return int(size) > f.requestSize-maxPartialPages*os.Getpagesize()
}

// mayEndCall reports whether to refuse an untraced request that may continue a call. A loop device would take that for an
// I/O error, and its users expect no atomicity.
func (f *fileSystem) mayEndCall(threadID uint32) bool {
	return !f.options.AllowUntraced && !isKernelThread(threadID)
}

// endedRingCalls has the offsets at which errEndOfCall has ended a call of io_uring on one handle. After a short count
// on the submitting thread, io_uring continues on any thread, until a request fails without progress.
type endedRingCalls struct{ offsets sync.Map }

// endCall returns errEndOfCall for a request at offset, whose thread is in call.
func (e *endedRingCalls) endCall(call systemCall, offset uint64) error {
	if call.number == unix.SYS_IO_URING_ENTER && call != ringWorkerCall {
		e.offsets.Store(offset, nil)
	}
	return errEndOfCall
}

// takeContinuation reports whether a request at offset may continue an ended call.
func (e *endedRingCalls) takeContinuation(ctx context.Context, threadID uint32, offset uint64) bool {
	if _, ok := e.offsets.Load(offset); !ok {
		return false
	}
	if call, ok := waitForDataCall(ctx, threadID); ok && (call.isRead() || writeCall(call).isSynchronous() || call.number == unix.SYS_IO_SUBMIT) {
		return false
	}
	e.offsets.Delete(offset)
	return true
}

// checkUntracedWrite refuses a request that may be a later part of a large write, or the first part of a large append.
func (f *fileSystem) checkUntracedWrite(ctx context.Context, file *node, in *fuse.WriteIn, call systemCall, previous *writePart) error {
	ended := &f.handles.get(in.Fh).endedWrites
	switch {
	case f.options.AllowUntraced:
	case ended.takeContinuation(ctx, in.Pid, in.Offset):
		file.kernel.recordPossibleEnd(in.Offset)
		return errEndOfCall
	case in.Flags&syscall.O_APPEND != 0 && f.mayBeFull(in.Size):
		// A program would continue after a short count, and so tear its record.
		f.logger.Warn("refused an append that may not be atomic, because its caller cannot be traced; see --allow-untraced", "thread", in.Pid, "file", file.id)
		return errnoError(syscall.EMSGSIZE)
	case previous != nil && previous.mayBeFull && f.mayEndCall(in.Pid) && !previous.watch.hasReturned(file):
		return ended.endCall(call, in.Offset)
	}
	return nil
}
