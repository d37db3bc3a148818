package executor

// While a goroutine is in a system call, the Go runtime's monitor thread wakes every 20 µs, and a blocking epoll_wait is one. So an
// executor with little work waits in the runtime's own poller instead (journal/faults-at-capacity.md).

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An executor is idle while idleSampleCount waits take minIdleSampleDuration or more.
const (
	idleSampleCount       = 64
	minIdleSampleDuration = idleSampleCount * time.Millisecond
)

// idleWaiter has an epoll instance that the runtime watches. That watches the poller's instance only while the executor is idle,
// because each event would otherwise wake a second thread.
type idleWaiter struct {
	descriptor, pollerDescriptor int
	file                         *os.File
	conn                         syscall.RawConn

	isIdle          bool
	waitCount       int
	sampleStartTime time.Time
}

func (w *idleWaiter) open(pollerDescriptor int) (err error) {
	if w.descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return os.NewSyscallError("epoll_create1", err)
	}
	err = errors.Join(unix.SetNonblock(w.descriptor, true), unix.EpollCtl(w.descriptor, unix.EPOLL_CTL_ADD, pollerDescriptor, &unix.EpollEvent{}))
	w.pollerDescriptor, w.file = pollerDescriptor, os.NewFile(uintptr(w.descriptor), "epoll")
	if err == nil {
		w.conn, err = w.file.SyscallConn()
	}
	return errors.Join(err, w.file.SetReadDeadline(time.Time{})) // That fails unless the runtime watches the file.
}

// recordWait reports whether the executor is idle.
func (w *idleWaiter) recordWait() bool {
	if w.waitCount++; w.waitCount < idleSampleCount {
		return w.isIdle
	}
	now := time.Now()
	if isIdle := now.Sub(w.sampleStartTime) >= minIdleSampleDuration; isIdle != w.isIdle {
		var event unix.EpollEvent
		if isIdle {
			event.Events = unix.EPOLLIN
		}
		if err := unix.EpollCtl(w.descriptor, unix.EPOLL_CTL_MOD, w.pollerDescriptor, &event); err != nil {
			panic(os.NewSyscallError("epoll_ctl", err)) // It fails only for invalid arguments.
		}
		w.isIdle = isIdle
	}
	w.waitCount, w.sampleStartTime = 0, now
	return w.isIdle
}

// readEvents is epoll_wait on the poller's instance.
func (w *idleWaiter) readEvents(events []unix.EpollEvent, timeout time.Duration) (count int, err error) {
	poll := func(uintptr) (isDone bool) {
		// It does not block, and any other kind of system call would wake the monitor thread.
		result, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(w.pollerDescriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
		if count = int(result); errno != 0 { //nolint:gosec // It is at most len(events), or -1.
			count, err = 0, errno
		}
		return count > 0 || err != nil || timeout == 0
	}
	var deadline time.Time
	if timeout > 0 {
		deadline = time.Now().Add(timeout)
	}
	_ = w.file.SetReadDeadline(deadline) // It has succeeded in open.
	if w.conn.Read(poll) != nil {
		poll(0) // Read does not call it after the deadline.
	}
	return count, err
}
