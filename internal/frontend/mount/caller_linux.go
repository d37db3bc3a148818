package mount

import (
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// The caller of a request goes to sleep just after it has queued it, unless it is preempted.
const (
	callerPollInterval = 20 * time.Microsecond
	callerPollTimeout  = time.Second
)

// readWriteFlags returns the RWF flags of the write in which a thread is blocked. They are unknown for
// asynchronous I/O.
func readWriteFlags(threadID uint32) (flags uint64, isKnown bool) {
	call, ok := readSystemCall(threadID)
	if !ok {
		return 0, false
	}
	switch call.number {
	case unix.SYS_PWRITEV2:
		return call.arguments[5], true
	case unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE:
		return 0, true
	}
	return 0, false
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

// parseSystemCall parses a line of /proc/THREAD/syscall, as proc(5) describes it. A worker of io_uring
// shows the registers of the thread that started it, with a program counter of 0.
func parseSystemCall(line string) (call systemCall, ok bool) {
	fields := strings.Fields(line)
	if len(fields) <= len(call.arguments) || fields[len(fields)-1] == "0x0" {
		return call, false
	}
	call.number, _ = strconv.ParseUint(fields[0], 0, 64)
	for index := range call.arguments {
		call.arguments[index], _ = strconv.ParseUint(fields[1+index], 0, 64)
	}
	return call, true
}
