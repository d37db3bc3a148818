package mount

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// requestWatcher reports an unread request without reading it. While it is disarmed, no request wakes its thread.
type requestWatcher interface {
	arm() error
	disarm()
	// waitForRequest returns true while the watcher is armed and a request is unread, and false after stop.
	waitForRequest() bool
	stop()
}

// deviceWatcher is the requestWatcher of a fuseDevice. epoll does not keep the connection open.
type deviceWatcher struct {
	device                          *fuseDevice
	epollDescriptor, stopDescriptor int
}

func newDeviceWatcher(device *fuseDevice) (w *deviceWatcher, err error) {
	w = &deviceWatcher{device: device}
	if w.epollDescriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if w.stopDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC); err != nil {
		unix.Close(w.epollDescriptor)
		return nil, os.NewSyscallError("eventfd", err)
	}
	if _, err = w.addDescriptor(w.stopDescriptor); err != nil {
		w.close()
		return nil, err
	}
	return w, nil
}

func (w *deviceWatcher) addDescriptor(descriptor int) (int, error) {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}
	return 0, os.NewSyscallError("epoll_ctl", unix.EpollCtl(w.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &event))
}

func (w *deviceWatcher) arm() error {
	_, err := w.device.useDescriptor(w.addDescriptor)
	return err
}

// disarm removes the descriptor, because FUSE wakes its waiters without an event mask, and so even those for no event.
func (w *deviceWatcher) disarm() {
	_, _ = w.device.useDescriptor(func(descriptor int) (int, error) { // It fails only for a descriptor that was not added.
		return 0, unix.EpollCtl(w.epollDescriptor, unix.EPOLL_CTL_DEL, descriptor, nil)
	})
}

func (w *deviceWatcher) waitForRequest() bool {
	var events [1]unix.EpollEvent
	for {
		if _, err := unix.EpollWait(w.epollDescriptor, events[:], -1); !errors.Is(err, unix.EINTR) {
			return err == nil && int(events[0].Fd) != w.stopDescriptor
		}
	}
}

func (w *deviceWatcher) stop() {
	_, _ = unix.Write(w.stopDescriptor, viewAsBytes(new(uint64(1)))) // It fails only if the counter overflows.
}

// close follows the last call of any other method.
func (w *deviceWatcher) close() {
	unix.Close(w.epollDescriptor)
	unix.Close(w.stopDescriptor)
}
