//go:build unix

package devcluster

import (
	"os"
	"syscall"
)

const (
	signalKill      = syscall.SIGKILL
	signalTerminate = syscall.SIGTERM
	signalPause     = syscall.SIGSTOP
	signalResume    = syscall.SIGCONT
)

// getProcessAttributes shields a node from the terminal's signals. An attached node stays in its
// parent's session, so that the kernel ends it with SIGHUP if it is paused when the parent exits.
func getProcessAttributes(isAttached bool) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: !isAttached, Setpgid: isAttached}
}

// openLocked opens a file with an exclusive lock that lasts until all its descriptors are closed,
// inherited ones included.
func openLocked(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}
