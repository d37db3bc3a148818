package executor

import (
	"encoding/binary"
	"errors"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxEventsPerTurn bounds the time from a turn's first request to its flush.
const maxEventsPerTurn = 256

var eventIncrement = binary.NativeEndian.AppendUint64(nil, 1)

// poller is an epoll instance with an eventfd that interrupts its wait.
type poller struct {
	descriptor int
	events     [maxEventsPerTurn]unix.EpollEvent
	idle       idleWaiter
	yielder    Yielder

	// closeMutex keeps a late interruptWait from writing to a reused descriptor.
	closeMutex          sync.RWMutex
	interruptDescriptor int
}

func newPoller() (_ *poller, err error) {
	p := &poller{}
	if p.descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if p.interruptDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err == nil {
		err = p.add(p.interruptDescriptor, Readable)
	}
	if err != nil {
		p.close()
		return nil, os.NewSyscallError("eventfd", err)
	}
	if err = p.idle.open(p.descriptor); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *poller) add(descriptor int, events Events) error {
	event := unix.EpollEvent{Events: unix.EPOLLET | unix.EPOLLIN | unix.EPOLLRDHUP, Fd: int32(descriptor)}
	if events&Writable != 0 {
		event.Events |= unix.EPOLLOUT
	}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event))
}

func (p *poller) remove(descriptor int) {
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil) // It fails only for a descriptor that is not watched.
}

// readEvents fills p.events, and returns their number.
func (p *poller) readEvents(timeout time.Duration) (count int, err error) {
	if p.idle.recordWait() {
		return p.idle.readEvents(p.events[:], timeout)
	}
	p.yielder.YieldIfDue()
	milliseconds := -1
	if timeout != noTimeout {
		milliseconds = int((min(timeout, time.Hour) + time.Millisecond - 1) / time.Millisecond)
	}
	return unix.EpollWait(p.descriptor, p.events[:], milliseconds)
}

// wait appends the ready descriptors to ready, without callbacks. A signal can end it early.
func (p *poller) wait(timeout time.Duration, ready []readyWatch) []readyWatch {
	count, err := p.readEvents(timeout)
	if errors.Is(err, unix.EINTR) {
		return ready
	} else if err != nil {
		panic(os.NewSyscallError("epoll_wait", err)) // Its other errors mean invalid arguments.
	}
	for _, event := range p.events[:count] {
		watch := readyWatch{descriptor: int(event.Fd)}
		if event.Events&unix.EPOLLIN != 0 {
			watch.events |= Readable
		}
		if event.Events&unix.EPOLLOUT != 0 {
			watch.events |= Writable
		}
		if event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
			watch.events = Readable | Writable | Ended
		}
		ready = append(ready, watch)
	}
	return ready
}

// interruptWait cannot block or fail, because the counter has 64 bits. So the Go scheduler is not told of the call.
func (p *poller) interruptWait() {
	p.closeMutex.RLock()
	defer p.closeMutex.RUnlock()
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.interruptDescriptor), uintptr(unsafe.Pointer(&eventIncrement[0])), uintptr(len(eventIncrement)))
}

func (p *poller) close() {
	p.closeMutex.Lock()
	defer p.closeMutex.Unlock()
	_, _, _ = p.idle.file.Close(), unix.Close(p.descriptor), unix.Close(p.interruptDescriptor) // None holds data.
	p.interruptDescriptor = -1
}

// sleepPrecisely is time.Sleep, which an idle runtime would round up to a millisecond. A signal can end it early.
func sleepPrecisely(duration time.Duration) {
	if duration > 0 {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(duration))), nil)
	}
}
