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

// traceContinuedRead returns the call of a request, if the request is known not to be its first.
func traceContinuedRead(ctx context.Context, in *fuse.ReadIn) (call readCall, ok bool) {
	call.systemCall, ok = waitForDataCall(ctx, in.Pid)
	switch call.number {
	case unix.SYS_READ, unix.SYS_READV, unix.SYS_PREAD64, unix.SYS_PREADV, unix.SYS_PREADV2:
		if ok {
			call.offset, ok = call.readOffset(in.Pid)
		}
		return call, ok && call.offset < in.Offset
	}
	return call, false
}
