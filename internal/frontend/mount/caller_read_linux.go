package mount

import (
	"fmt"
	"math"
	"os"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// readCall is a system call that reads synchronously, starting at offset.
type readCall struct {
	systemCall
	offset uint64
}

// traceContinuedRead returns the call of a request, if the request is known not to be its first.
func traceContinuedRead(in *fuse.ReadIn) (call readCall, ok bool) {
	const currentOffset = math.MaxUint64 // -1, as in preadv2(2)
	if call.systemCall, ok = readSystemCall(in.Pid); !ok {
		return call, false
	}
	switch call.number {
	case unix.SYS_READ, unix.SYS_READV:
		call.offset = currentOffset
	case unix.SYS_PREAD64, unix.SYS_PREADV, unix.SYS_PREADV2:
		call.offset = call.arguments[3]
	default:
		return call, false
	}
	if call.offset == currentOffset { // The kernel advances the descriptor's offset only when the call returns.
		info, _ := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%d", in.Pid, uint32(call.arguments[0])))
		if _, err := fmt.Sscanf(string(info), "pos: %d", &call.offset); err != nil {
			return call, false
		}
	}
	return call, call.offset < in.Offset
}
