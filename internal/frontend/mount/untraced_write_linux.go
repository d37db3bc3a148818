package mount

// A default mount can still have single callers that it cannot trace: io_uring, and without CAP_SYS_PTRACE a process
// that is not dumpable. It commits only the first request of the latter's large write (journal/bugs/known11-untraced-callers.md).

import (
	"os"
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

// mayEndWrite is mayEndCall for a write whose thread is in call. It excludes asynchronous calls, because their programs
// fail after EINTR, and can drop the rest of a write after a short count (journal/bugs/map3-io-uring-short-writes.md).
func (f *fileSystem) mayEndWrite(threadID uint32, call systemCall) bool {
	return !call.isAsynchronous() && f.mayEndCall(threadID)
}

func (c systemCall) isAsynchronous() bool {
	return c.number == unix.SYS_IO_URING_ENTER || c.number == unix.SYS_IO_SUBMIT
}

// checkUntracedWrite refuses a request that may be a later part of a large write, or the first part of a large append.
func (f *fileSystem) checkUntracedWrite(file *node, in *fuse.WriteIn, call systemCall, previous *writePart) error {
	switch {
	case f.options.AllowUntraced:
	case in.Flags&syscall.O_APPEND != 0 && f.mayBeFull(in.Size):
		// A program would continue after a short count, and so tear its record.
		f.logger.Warn("refused an append that may not be atomic, because its caller cannot be traced; see --allow-untraced", "thread", in.Pid, "file", file.id)
		return errnoError(syscall.EMSGSIZE)
	case previous != nil && previous.mayBeFull && f.mayEndWrite(in.Pid, call) && !previous.watch.hasReturned(file):
		return errEndOfCall
	}
	return nil
}
