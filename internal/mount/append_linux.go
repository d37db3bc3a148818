package mount

import (
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The caller of a request goes to sleep just after it has queued it, unless it is preempted.
const (
	callerPollInterval = 20 * time.Microsecond
	callerPollTimeout  = time.Second
)

// isAppend reports whether a write belongs at the end of the file. The request's offset then comes
// from a size that may be stale.
func (f *fileSystem) isAppend(in *fuse.WriteIn) bool {
	if in.WriteFlags&fuse.WRITE_CACHE != 0 {
		return false // The writeback of a mapped page.
	}
	var callFlags uint64
	if !f.options.WriteBack { // It would cost more than the buffered write (journal/posix.md).
		callFlags = getWriteCallFlags(in.Pid)
	}
	// in.Flags follows fcntl(F_SETFL).
	return callFlags&unix.RWF_APPEND != 0 || in.Flags&syscall.O_APPEND != 0 && callFlags&unix.RWF_NOAPPEND == 0
}

// getWriteCallFlags returns the flags of the pwritev2(2) call in which a thread is blocked, since FUSE
// does not forward them. It returns 0 for any other call, or if this process may not trace the thread.
func getWriteCallFlags(threadID uint32) uint64 {
	path := "/proc/" + strconv.FormatUint(uint64(threadID), 10) + "/syscall"
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer unix.Close(descriptor)
	var buffer [256]byte
	for start := time.Now(); time.Since(start) < callerPollTimeout; time.Sleep(callerPollInterval) {
		size, err := unix.Pread(descriptor, buffer[:], 0)
		if err != nil {
			return 0
		}
		// The line is "running", or the call's number and six arguments, and two addresses.
		fields := strings.Fields(string(buffer[:size]))
		if len(fields) > 6 && fields[0] == strconv.Itoa(unix.SYS_PWRITEV2) {
			flags, _ := strconv.ParseUint(fields[6], 0, 64)
			return flags
		}
		if len(fields) != 1 {
			return 0
		}
	}
	return 0
}
