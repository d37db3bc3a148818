package mount

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"
)

// runWithoutAmbientCapabilities calls start on a thread whose child processes do not inherit the CAP_SYS_PTRACE that
// systemd gives the mount. The thread keeps the capability itself. fusermount3 is setuid, and so needs no such care.
func runWithoutAmbientCapabilities(start func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0); err != nil {
		return fmt.Errorf("clear the ambient capabilities: %w", err)
	}
	return start()
}
