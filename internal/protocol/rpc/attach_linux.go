package rpc

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/base/executor"
)

// attachment is the state of a socket that an executor polls instead of the Go runtime.
type attachment struct {
	// file counts the system calls in progress, so that none reaches a reused descriptor.
	file      *os.File
	stopWatch func()
	// wakeReader runs on any goroutine.
	wakeReader func()
	// isReadable is clear from a short read until the next event, which saves the read that would return EAGAIN. A short read does
	// not show the end of the stream, so isReadable stays set once hasEnded is.
	isReadable, hasEnded atomic.Bool
	isClosed             atomic.Bool
	isWriterWaiting      atomic.Bool
	writable             chan struct{}
}

// attach implements AttachableConn. It replaces the descriptor by a duplicate, because the runtime's poller would wake a thread for
// each segment. The duplicate is in blocking mode, so that package os leaves it out of that poller.
func (s *socket) attach(e *executor.Executor, onReadable func()) (err error) {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	var descriptor int
	if closedErr := s.raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) }); closedErr != nil {
		return closedErr
	} else if err != nil {
		return os.NewSyscallError("fcntl", err)
	}
	err = errors.Join(s.Conn.Close(), unix.SetNonblock(descriptor, false))
	a := &attachment{file: os.NewFile(uintptr(descriptor), "socket"), wakeReader: func() { e.Post(onReadable) }, writable: make(chan struct{}, 1)}
	a.isReadable.Store(true)
	if err == nil {
		s.raw, err = a.file.SyscallConn()
	}
	if err == nil {
		a.stopWatch, err = e.WatchEvents(descriptor, executor.Readable|executor.Writable, func(events executor.Events) {
			if a.recordEvents(events); events&executor.Readable != 0 {
				onReadable()
			}
		})
	}
	if err != nil {
		return errors.Join(err, a.file.Close())
	}
	s.attachment = a
	s.transfers.receive.attempt = func(descriptor uintptr) bool {
		s.transfers.receive.call(descriptor)
		return true
	}
	return nil
}

func (a *attachment) recordEvents(events executor.Events) {
	if events&executor.Ended != 0 {
		a.hasEnded.Store(true)
	}
	if events&executor.Readable != 0 {
		a.isReadable.Store(true)
	}
	if events&executor.Writable != 0 && a.isWriterWaiting.Load() {
		signal(a.writable)
	}
}

func (s *socket) readAttached(destination []byte) (int, error) {
	a := s.attachment
	if !a.isReadable.Swap(false) {
		return 0, ErrWouldBlock
	}
	size, err := s.transfers.receive.run(s.raw.Read, "recvfrom", destination)
	if size == len(destination) || a.hasEnded.Load() {
		a.isReadable.Store(true)
	}
	switch {
	case a.isClosed.Load():
		return 0, net.ErrClosed
	case size > 0 || err != nil:
		return size, err
	case s.transfers.receive.errno == unix.EAGAIN:
		return 0, ErrWouldBlock
	}
	return 0, io.EOF
}

// writeAttached blocks until the kernel has taken data.
func (s *socket) writeAttached(data []byte) error {
	a := s.attachment
	a.isWriterWaiting.Store(true)
	defer a.isWriterWaiting.Store(false)
	for {
		size, err := s.writeNonblocking(data)
		if data = data[size:]; err != nil || len(data) == 0 {
			return err
		}
		if size == 0 {
			<-a.writable
		}
	}
}

func (a *attachment) close() error {
	if a.isClosed.Swap(true) {
		return net.ErrClosed
	}
	a.stopWatch()
	err := a.file.Close()
	a.recordEvents(executor.Readable | executor.Writable | executor.Ended)
	a.wakeReader()
	return err
}
