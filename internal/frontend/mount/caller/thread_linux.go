package caller

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// readProcFile returns /proc/THREAD/NAME, or the empty string. os.ReadFile would add six system calls, mostly for Go's poller.
func readProcFile(threadID uint32, name string) string {
	descriptor, err := openProcFile(threadID, name)
	if err != nil {
		return ""
	}
	defer unix.Close(descriptor)
	var contents strings.Builder
	for buffer := make([]byte, 4096); ; {
		size, err := unix.Read(descriptor, buffer)
		if err != nil {
			return ""
		}
		if contents.Write(buffer[:size]); size < len(buffer) { // These files are one record, of which a read returns all that fits.
			return contents.String()
		}
	}
}

func openProcFile(threadID uint32, name string) (descriptor int, err error) {
	return unix.Open("/proc/"+strconv.FormatUint(uint64(threadID), 10)+"/"+name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
}

// ReadFileSizeLimit returns a thread's RLIMIT_FSIZE, or 0 if the thread is not visible. prlimit(2) would need
// CAP_SYS_RESOURCE for another user's thread.
func ReadFileSizeLimit(threadID uint32) uint64 {
	return parseFileSizeLimit(readProcFile(threadID, "limits"))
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

// IsKernelThread reports whether a thread is known to have no address space.
func IsKernelThread(threadID uint32) bool {
	status := readProcFile(threadID, "status")
	return status != "" && !strings.Contains(status, "\nVmSize:")
}

// IsRingWorker reports whether a thread is known to be a worker or a submission thread of io_uring. That needs no right to trace it.
func IsRingWorker(threadID uint32) bool {
	const ringWorkerFlag = 0x10 // PF_IO_WORKER
	return parseThreadFlags(ReadStatFields(threadID))&ringWorkerFlag != 0
}

// IsCallReadable reports whether this process may read the system call of a thread.
func IsCallReadable(threadID uint32) bool { return readProcFile(threadID, "syscall") != "" }

// IsExiting reports whether a thread is known to have started its exit.
func IsExiting(threadID uint32) bool {
	return parseThreadFlags(ReadStatFields(threadID))&exitingFlag != 0
}

// exitingFlag is PF_EXITING.
const exitingFlag = 0x4

// parseThreadFlags returns the PF_ flags in a result of ReadStatFields, or 0.
func parseThreadFlags(fields [][]byte) uint64 {
	const flagsIndex = 6
	if len(fields) <= flagsIndex {
		return 0
	}
	flags, _ := strconv.ParseUint(string(fields[flagsIndex]), 10, 32)
	return flags
}

// ReadThreadState returns the letter that proc(5) gives for the state of a thread, or 0 if it is unknown.
func ReadThreadState(threadID uint32) byte {
	if state, _ := ReadStatusLine(threadID, "State"); state != "" {
		return state[0]
	}
	return 0
}

// HasExited reports whether a thread is known to have exited.
func HasExited(threadID uint32) bool {
	return threadID != 0 && errors.Is(unix.Kill(int(threadID), 0), unix.ESRCH)
}

// IsBeingKilled reports whether SIGKILL is pending, which the kernel also sets for any other signal
// that terminates the process without a core dump.
func IsBeingKilled(threadID uint32) bool {
	return ReadStatusField(threadID, "SigPnd", 16)&(1<<(syscall.SIGKILL-1)) != 0
}

// IsProcessKilled reports whether a thread's process has been sent a signal that terminates it. Unlike the thread's
// SIGKILL, that signal stays pending while the process exits.
func IsProcessKilled(threadID uint32) bool {
	signals := ReadStatusField(threadID, "ShdPnd", 16)
	for _, name := range []string{"SigBlk", "SigIgn", "SigCgt"} {
		signals &^= ReadStatusField(threadID, name, 16)
	}
	for _, harmless := range []syscall.Signal{syscall.SIGCHLD, syscall.SIGCONT, syscall.SIGSTOP, syscall.SIGTSTP, syscall.SIGTTIN, syscall.SIGTTOU, syscall.SIGURG, syscall.SIGWINCH} {
		signals &^= 1 << (harmless - 1)
	}
	return signals != 0 || isExitingBySignal(threadID)
}

// isExitingBySignal also finds a signal that is no longer pending, such as that of abort(3). /proc shows the
// exit status only to a process with the same user ID or CAP_SYS_PTRACE.
func isExitingBySignal(threadID uint32) bool {
	const exitStatusIndex = 49
	fields := ReadStatFields(threadID)
	if len(fields) <= exitStatusIndex {
		return false
	}
	status, _ := strconv.ParseUint(string(fields[exitStatusIndex]), 10, 32)
	return parseThreadFlags(fields)&exitingFlag != 0 && syscall.WaitStatus(status).Signaled()
}

// ReadStatusField returns a number from /proc/THREAD/status, or 0 if the thread is not visible.
func ReadStatusField(threadID uint32, name string, base int) uint64 {
	digits, _ := ReadStatusLine(threadID, name)
	value, _ := strconv.ParseUint(digits, base, 64)
	return value
}

// ReadStatusLine returns the text of a field of /proc/THREAD/status.
func ReadStatusLine(threadID uint32, name string) (value string, isVisible bool) {
	_, rest, isVisible := strings.Cut(readProcFile(threadID, "status"), "\n"+name+":\t")
	value, _, _ = strings.Cut(rest, "\n")
	return value, isVisible
}

// ReadStatFields returns the fields of a thread's stat file in /proc from the third on. The name before them can have any bytes.
func ReadStatFields(id uint32) [][]byte {
	stat := []byte(readProcFile(id, fmt.Sprintf("task/%d/stat", id)))
	return bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
}
