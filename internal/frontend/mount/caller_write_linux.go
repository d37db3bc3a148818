package mount

import (
	"context"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// writeCall is the system call that has sent a WRITE.
type writeCall systemCall

// traceWrite returns the call of a direct WRITE.
func traceWrite(ctx context.Context, opened *openHandle, in *fuse.WriteIn) (systemCall, bool) {
	return dataRequest{opened.fileID, in.Pid, in.Size, in.Offset, in.Flags, submittedWrites}.waitForCall(ctx)
}

// isSynchronous reports whether the call's arguments describe the write. Those of asynchronous I/O do not.
func (c writeCall) isSynchronous() bool {
	switch c.number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2, unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE:
		return true
	}
	return false
}

// isAppend reports whether the call appends, on a descriptor with openFlags.
func (c writeCall) isAppend(openFlags uint32) bool {
	var flags uint64
	if c.number == unix.SYS_PWRITEV2 || c.isSubmitted {
		flags = c.arguments[5]
	}
	return flags&unix.RWF_APPEND != 0 || openFlags&unix.O_APPEND != 0 && flags&unix.RWF_NOAPPEND == 0
}

// startsAt reports whether the call, which has buffers and does not append, is known to write its first byte at offset.
func (c writeCall) startsAt(threadID uint32, offset uint64) bool {
	start, ok := systemCall(c).readOffset(threadID)
	return ok && start == offset
}

// isOpening reports whether a thread is known to be in a call that opens a file. io_uring has no truncate by path.
func isOpening(ctx context.Context, threadID uint32) bool {
	call, ok := waitForSystemCall(ctx, threadID)
	return ok && (call.number == unix.SYS_OPENAT || call.number == unix.SYS_OPENAT2 || call.number == unix.SYS_IO_URING_ENTER || isArchitectureOpen(call.number))
}

// readFileSizeLimit returns a thread's RLIMIT_FSIZE, or 0 if the thread is not visible. prlimit(2) would need
// CAP_SYS_RESOURCE for another user's thread.
func readFileSizeLimit(threadID uint32) uint64 {
	limits, _ := os.ReadFile(fmt.Sprintf("/proc/%d/limits", threadID))
	return parseFileSizeLimit(string(limits))
}

func parseFileSizeLimit(limits string) uint64 {
	_, row, _ := strings.Cut(limits, "\nMax file size ")
	softLimit, _, _ := strings.Cut(strings.TrimLeft(row, " "), " ")
	if softLimit == "unlimited" {
		return math.MaxUint64
	}
	limit, _ := strconv.ParseUint(softLimit, 10, 64)
	return limit
}
