package mount

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The kernel derives some requests from the file size that it saw last, which another mount can have
// changed, and FUSE does not mark them. Only the caller's system call tells them from ordinary ones.

// The caller of a request goes to sleep just after it has queued it, unless it is preempted.
const (
	callerPollInterval = 20 * time.Microsecond
	callerPollTimeout  = time.Second
)

// isAppend reports whether a write belongs at the end of the file, whatever its offset.
func (f *fileSystem) isAppend(in *fuse.WriteIn) bool {
	if in.WriteFlags&fuse.WRITE_CACHE != 0 {
		return false // The writeback of a mapped page.
	}
	var callFlags uint64
	if !f.options.WriteBack { // The check would cost more than a buffered write (journal/posix.md).
		if call, ok := readSystemCall(in.Pid); ok && call.number == unix.SYS_PWRITEV2 {
			callFlags = call.arguments[5]
		}
	}
	// in.Flags follows fcntl(F_SETFL).
	return callFlags&unix.RWF_APPEND != 0 || in.Flags&syscall.O_APPEND != 0 && callFlags&unix.RWF_NOAPPEND == 0
}

// isWriteRollback reports whether a truncate is the kernel's reaction to a failed asynchronous write, to
// be ignored. A failed write leaves nothing to remove here, so the truncate could only cut other mounts'
// data. One that may be a rollback and would change the size is refused: the kernel ignores the error,
// and a program can repeat its call.
func (f *fileSystem) isWriteRollback(ctx context.Context, n *node, in *fuse.SetAttrIn) (bool, error) {
	handleID, hasHandle := in.GetFh()
	if !hasHandle {
		return false, nil
	}
	followsFailure := f.handles.get(handleID).hasFailedWrite.Swap(false)
	// Of the asynchronous interfaces, only io_uring can also ask for a truncate.
	if call, ok := readSystemCall(in.Pid); ok && call.number != unix.SYS_IO_URING_ENTER {
		return call.number == unix.SYS_IO_SUBMIT, nil
	}
	if !followsFailure || in.Size != n.lastSeenSize.Load() {
		return false, nil
	}
	info, err := f.volume.Stat(ctx, n.id)
	if err == nil && uint64(info.Size) != in.Size {
		err = fmt.Errorf("refused a truncate to the stale size %d after a failed write; the size is %d", in.Size, info.Size)
	}
	return true, err
}

type systemCall struct {
	number    uint64
	arguments [6]uint64
}

// readSystemCall returns the call in which a thread is blocked. It fails unless this process may
// trace the thread.
func readSystemCall(threadID uint32) (call systemCall, ok bool) {
	descriptor, err := unix.Open("/proc/"+strconv.FormatUint(uint64(threadID), 10)+"/syscall", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return call, false
	}
	defer unix.Close(descriptor)
	var buffer [256]byte
	for start := time.Now(); time.Since(start) < callerPollTimeout; time.Sleep(callerPollInterval) {
		size, err := unix.Pread(descriptor, buffer[:], 0)
		if err != nil {
			break
		}
		if line := string(buffer[:size]); line != "running\n" {
			return parseSystemCall(line)
		}
	}
	return call, false
}

// parseSystemCall parses a line of /proc/THREAD/syscall, as proc(5) describes it.
func parseSystemCall(line string) (call systemCall, ok bool) {
	fields := strings.Fields(line)
	if len(fields) <= len(call.arguments) {
		return call, false
	}
	call.number, _ = strconv.ParseUint(fields[0], 0, 64)
	for index := range call.arguments {
		call.arguments[index], _ = strconv.ParseUint(fields[1+index], 0, 64)
	}
	return call, true
}
