package mount

import (
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// isWrite reports whether the call writes synchronously.
func (c systemCall) isWrite() bool {
	switch c.number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2, unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE:
		return true
	}
	return false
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
