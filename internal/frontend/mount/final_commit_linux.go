package mount

import (
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
)

// mayDropFlushResult reports whether a thread may be closing a descriptor implicitly, as in an exit, execve or dup2.
func mayDropFlushResult(threadID uint32) bool {
	const compatClose = 6 // This is close on i386 and 32-bit ARM. No native call with that number closes a descriptor.
	call, isTraced := caller.ReadSystemCall(threadID)
	return !isTraced || call.Number != unix.SYS_CLOSE && call.Number != compatClose && call.Number != unix.SYS_IO_URING_ENTER
}
