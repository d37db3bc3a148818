package mount

// The watchdog is a child process that acts when the mount cannot. It evicts the cached pages before their lease runs out, and aborts the connection after SIGKILL. A notification can wait in the kernel,
// uninterruptibly, for a page that this mount has yet to read or write. Its thread keeps the connection open meanwhile, so the two
// would wait for each other (journal/kernel-inode.md#sigkill).
//
// This file is the mount's side, and watchdog_process_linux.go the child's.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/client/readlease"
)

// watchdogMargin is the remaining time of a lease at which the watchdog evicts. A running mount has started at evictionMargin.
const watchdogMargin = evictionMargin / 2

// pageReport tells the watchdog about the cached pages of an inode.
type pageReport struct {
	NodeID uint64
	// Deadline is the time of readBootClock at which to evict them, or 0 if the mount has done that.
	Deadline time.Duration
	// Start and End are the offsets of new pages, and both 0 after a renewal.
	Start, End uint64
}

// watchdog sends reports to the child. The zero value discards them.
type watchdog struct {
	input *os.File
	child *exec.Cmd
	// exited is closed once the child has exited.
	exited chan struct{}
}

// startWatchdog starts a child that ends the connection once this process is killed or calls stop.
func startWatchdog(device *fuseDevice, connectionID uint32) (watchdog, error) {
	abortFile, err := openAbortFile(connectionID)
	if err != nil {
		return watchdog{}, err
	}
	defer abortFile.Close()
	reader, writer, err := os.Pipe()
	if err != nil {
		return watchdog{}, err
	}
	defer reader.Close()
	child := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{watchdogName}, Dir: "/", Env: []string{},
		Stdin: reader, Stdout: abortFile, ExtraFiles: []*os.File{device.file},
		SysProcAttr: &syscall.SysProcAttr{Setsid: true, Pdeathsig: parentDeathSignal},
	}
	started, exited := make(chan error), make(chan struct{})
	go func() {
		defer close(exited)
		defer writer.Close()
		runtime.LockOSThread() // Pdeathsig follows the exit of this thread.
		defer runtime.UnlockOSThread()
		// Start reads the descriptor of device.file, which the end of the connection must not close meanwhile.
		_, err := device.useDescriptor(func(int) (int, error) { return 0, runWithoutAmbientCapabilities(child.Start) })
		started <- err
		_ = child.Wait() // The mount can run without it.
	}()
	return watchdog{writer, child, exited}, <-started
}

// stop waits for the child, whose descriptor would keep the connection open after the mount's exit.
func (w watchdog) stop() {
	if w.input != nil {
		w.input.Close()
		finishesWithin(unmountTimeout, func() { <-w.exited })
	}
}

// sendReport continues a child that was stopped, whose full pipe would block every page fault.
func (w watchdog) sendReport(report pageReport) {
	if w.input == nil {
		return
	}
	defer time.AfterFunc(watchdogMargin, func() { _ = w.child.Process.Signal(syscall.SIGCONT) }).Stop()
	_ = binary.Write(w.input, binary.NativeEndian, report) // One write, which a pipe keeps atomic. It fails if there is no child.
}

// getLeaseEndTime also returns the time of readBootClock at which pin runs out without a renewal.
func getLeaseEndTime(pin *pagePin) (readlease.PinStatus, time.Duration) {
	now := readBootClock() // A pause before the next line can only make the result earlier.
	status := pin.GetStatus()
	return status, now + status.RemainingTime
}

// reportPages precedes the reply to a READ.
func (w watchdog) reportPages(nodeID uint64, leaseEndTime time.Duration, start, end uint64) {
	w.sendReport(pageReport{nodeID, leaseEndTime - watchdogMargin, start, end})
}

// reportEviction is called while the kernel has no page of an inode.
func (w watchdog) reportEviction(nodeID uint64) { w.sendReport(pageReport{NodeID: nodeID}) }

// reportRenewals runs in the background until stop, which must precede the release of pin.
func (w watchdog) reportRenewals(nodeID uint64, pin *pagePin) (stop func()) {
	stopping := make(chan struct{})
	go func() {
		for {
			status, endTime := getLeaseEndTime(pin)
			w.reportPages(nodeID, endTime, 0, 0)
			select {
			case <-status.Changed:
			case <-stopping:
				return
			}
		}
	}()
	return func() { stopping <- struct{}{} }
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
