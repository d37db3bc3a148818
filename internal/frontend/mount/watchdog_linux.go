package mount

// A notification can wait in the kernel, uninterruptibly, for a page that this mount has yet to read or write. Its
// thread keeps the connection open meanwhile, so after SIGKILL the two would wait for each other. Only another
// process can end that (journal/kernel-inode.md#sigkill).

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// watchdogScript writes a line after SIGUSR1 or the end of its input. The end alone is not enough, because the
// blocked thread keeps the pipe open too.
const watchdogScript = "trap : USR1; read -r line; echo abort"

// runWatchdog runs a process that aborts the connection connectionID once this one is killed or stopped is closed.
func runWatchdog(connectionID uint32, stopped <-chan struct{}) error {
	abortFile, err := openAbortFile(connectionID)
	if err != nil {
		return err
	}
	defer abortFile.Close()
	runtime.LockOSThread() // Pdeathsig follows the exit of this thread.
	defer runtime.UnlockOSThread()
	watchdog := exec.Command("/bin/sh", "-c", watchdogScript)
	watchdog.Dir, watchdog.Env, watchdog.Stdout = "/", []string{}, abortFile
	watchdog.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGUSR1}
	input, err := watchdog.StdinPipe()
	if err == nil {
		err = runWithoutAmbientCapabilities(watchdog.Start)
	}
	if err != nil {
		return err
	}
	<-stopped
	input.Close()
	_ = watchdog.Wait() // The connection has ended, so a failure to abort it has no effect.
	return nil
}

// openAbortFile opens the control file of a connection. Where no init system has mounted fusectl, root gets a private instance.
func openAbortFile(connectionID uint32) (*os.File, error) {
	file, err := os.OpenFile(fmt.Sprintf("/sys/fs/fuse/connections/%d/abort", connectionID), os.O_WRONLY, 0)
	if !errors.Is(err, fs.ErrNotExist) || os.Geteuid() != 0 {
		return file, err
	}
	configuration, err := unix.Fsopen("fusectl", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("fsopen fusectl", err)
	}
	defer unix.Close(configuration)
	if err := unix.FsconfigCreate(configuration); err != nil {
		return nil, os.NewSyscallError("fsconfig fusectl", err)
	}
	root, err := unix.Fsmount(configuration, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("fsmount fusectl", err)
	}
	defer unix.Close(root)
	return os.OpenFile(fmt.Sprintf("/proc/self/fd/%d/%d/abort", root, connectionID), os.O_WRONLY, 0)
}
