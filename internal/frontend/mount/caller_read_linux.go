package mount

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// readCall is a system call that reads synchronously, starting at offset.
type readCall struct {
	systemCall
	offset uint64
}

// isRead reports whether the call's arguments describe a read.
func (c systemCall) isRead() bool {
	switch c.number {
	case unix.SYS_READ, unix.SYS_READV, unix.SYS_PREAD64, unix.SYS_PREADV, unix.SYS_PREADV2:
		return true
	}
	return false
}

// traceRead returns the call of a request. Unless ok is set, at most the number of the thread's system call is known.
func traceRead(ctx context.Context, opened *openHandle, in *fuse.ReadIn) (call readCall, ok bool) {
	call.systemCall, ok = dataRequest{opened.fileID, in.Pid, in.Size, in.Offset, 0, submittedReads}.waitForCall(ctx)
	if ok = ok && call.isRead(); ok {
		call.offset, ok = call.readOffset(in.Pid)
	}
	return call, ok
}
