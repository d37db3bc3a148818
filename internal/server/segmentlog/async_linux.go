package segmentlog

import (
	"fmt"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An experiment with Linux AIO. BLINDFS_LOG_MODE is "direct" for O_DIRECT|O_DSYNC writes from a mirror of the newest
// segments, which also serves reads, or "fsync" for a buffered write on the executor and an asynchronous sync.
var asyncMode = os.Getenv("BLINDFS_LOG_MODE")

const mirrorCount = 24

type controlBlock struct {
	_                      [2]uint64
	opcode, _              uint16
	descriptor             uint32
	buffer                 *byte
	size, offset, _        int64
	flags, eventDescriptor uint32
}

type asyncWriter struct {
	context         uintptr
	eventDescriptor int
	direct          int
	control         *controlBlock
	inFlight        *batch
	paddedEnd       int64
	mirrors         [mirrorCount]struct {
		segment uint64
		data    []byte
	}
}

func (l *Log) startAsyncWriter() {
	if asyncMode == "" || l.options.Executor == nil || l.options.PreallocationBytes > 0 {
		return
	}
	a := &asyncWriter{direct: -1, control: new(controlBlock)}
	if _, _, errno := syscall.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&a.context)), 0); errno != 0 {
		panic(errno)
	}
	a.eventDescriptor, _ = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if _, err := l.options.Executor.WatchDescriptor(a.eventDescriptor, l.finishAsyncWrite); err != nil {
		panic(err)
	}
	l.async = a
}

func (l *Log) openDirect(segment *Segment) {
	a := l.async
	if a == nil || asyncMode != "direct" {
		return
	}
	if a.direct >= 0 {
		unix.Close(a.direct)
	}
	var err error
	if a.direct, err = unix.Open(l.getPath(*segment), unix.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC, 0); err != nil {
		panic(err)
	}
	if size := int64(l.options.SegmentSize); segment.FileSize < size {
		_ = unix.Fallocate(a.direct, 0, 0, size)
		segment.FileSize = size
	}
	_ = unix.Fadvise(a.direct, 0, 0, unix.FADV_DONTNEED)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	mirror := &a.mirrors[segment.Number%mirrorCount]
	if mirror.segment = segment.Number; mirror.data == nil {
		mirror.data, _ = unix.Mmap(-1, 0, l.options.SegmentSize+pageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		_ = unix.Madvise(mirror.data, unix.MADV_HUGEPAGE)
	}
}

func (l *Log) getMirror(segment uint64) []byte {
	if l.async == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if mirror := &l.async.mirrors[segment%mirrorCount]; mirror.segment == segment {
		return mirror.data
	}
	return nil
}

// startAsyncWrite is called with the mutex held, which it releases if it reports true.
func (l *Log) startAsyncWrite() bool {
	if l.async == nil || l.isWriting || len(l.queue) == 0 || l.closed {
		return false
	}
	a, b := l.async, l.queue[0]
	if b.isSubmitted || l.active == nil || l.active.segment.Number != b.start.Segment || len(b.data) == 0 || len(b.data) > 1<<20 {
		return false
	}
	l.queue, l.isWriting, a.inFlight = append(l.queue[:0], l.queue[1:]...), true, b
	l.mutex.Unlock()
	padded := l.encodeBatch(b)
	start := int64(b.start.Offset)
	a.paddedEnd = start + int64(len(padded))
	*a.control = controlBlock{flags: 1, eventDescriptor: uint32(a.eventDescriptor)}
	if asyncMode == "direct" {
		data := l.getMirror(b.start.Segment)[start/pageSize*pageSize : a.paddedEnd]
		a.control.opcode, a.control.descriptor = 1, uint32(a.direct)
		a.control.buffer, a.control.size, a.control.offset = &data[0], int64(len(data)), start/pageSize*pageSize
	} else {
		if _, err := l.active.file.WriteAt(padded, start); err != nil {
			panic(err)
		}
		a.control.opcode, a.control.descriptor = 3, uint32(l.active.file.Fd())
	}
	if _, _, errno := syscall.RawSyscall(unix.SYS_IO_SUBMIT, a.context, 1, uintptr(unsafe.Pointer(&a.control))); errno != 0 {
		panic(errno)
	}
	return true
}

func (l *Log) finishAsyncWrite() {
	a := l.async
	var event struct{ _, _, result, _ int64 }
	var timeout unix.Timespec
	count, _, _ := syscall.RawSyscall6(unix.SYS_IO_GETEVENTS, a.context, 0, 1, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&timeout)), 0)
	if count != 1 {
		return
	}
	if event.result != a.control.size {
		panic(fmt.Sprint("AIO returned ", event.result))
	}
	b := a.inFlight
	l.recordWrite(b, a.paddedEnd)
	l.mutex.Lock()
	l.isWriting = false
	l.undeliveredCount++
	l.mutex.Unlock()
	l.deliverResults(b, nil)
	l.batchQueued.Signal()
}
