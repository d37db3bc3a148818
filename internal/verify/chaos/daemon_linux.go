package chaos

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/devcluster"
)

// checkFUSE returns the reason why this process cannot mount.
func checkFUSE() error {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer device.Close()
	if os.Geteuid() != 0 {
		_, err = exec.LookPath("fusermount3")
	}
	return err
}

// startDaemon starts a process that gets SIGTERM when this one ends. If isUntraceable, it lacks CAP_SYS_PTRACE.
func startDaemon(command *exec.Cmd, isUntraceable bool) (process *devcluster.Process, err error) {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	started := make(chan error)
	go func() {
		// The bounding set and Pdeathsig both belong to this thread, which therefore ends after the process.
		runtime.LockOSThread()
		var err error
		if isUntraceable && os.Geteuid() == 0 {
			err = unix.Prctl(unix.PR_CAPBSET_DROP, unix.CAP_SYS_PTRACE, 0, 0, 0)
		}
		var child *devcluster.Process
		if err == nil {
			child, err = devcluster.StartProcess(command)
		}
		process = child
		if started <- err; err == nil {
			_ = child.Wait()
		}
	}()
	err = <-started
	return process, err
}

func isMounted(mountpoint string) bool {
	var root, parent unix.Stat_t
	return unix.Stat(mountpoint, &root) == nil && unix.Stat(filepath.Dir(mountpoint), &parent) == nil && root.Dev != parent.Dev
}

// detachMount aborts and removes the mount of a killed process.
func detachMount(mountpoint string) error {
	if os.Geteuid() == 0 {
		return os.NewSyscallError("umount "+mountpoint, unix.Unmount(mountpoint, unix.MNT_FORCE|unix.MNT_DETACH))
	}
	var root unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, mountpoint, unix.AT_STATX_DONT_SYNC, 0, &root) == nil {
		_ = os.WriteFile(fmt.Sprintf("/sys/fs/fuse/connections/%d/abort", root.Dev_minor), []byte("1"), 0)
	}
	if output, err := exec.Command("fusermount3", "-uz", mountpoint).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}
