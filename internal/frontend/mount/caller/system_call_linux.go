package caller

import (
	"context"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The caller of a request goes to sleep just after it has queued it, unless it is preempted.
const (
	callerPollInterval    = 20 * time.Microsecond
	maxCallerPollInterval = 10 * time.Millisecond
	callerPollTimeout     = time.Second
)

// SystemCall is the call in which a thread is blocked.
type SystemCall struct {
	Number    uint64
	Arguments [6]uint64
	// isCompat is set if the call's iovecs have fields of 32 bits.
	isCompat bool
	// IsSubmitted is set for an operation of io_submit, whose last argument has its RWF_ flags.
	IsSubmitted bool
}

// ringWorkerCall stands for the call of a worker of io_uring.
var ringWorkerCall = SystemCall{Number: unix.SYS_IO_URING_ENTER}

// ReadSystemCall is WaitForSystemCall for at most callerPollTimeout.
func ReadSystemCall(threadID uint32) (call SystemCall, ok bool) {
	ctx, cancel := context.WithTimeout(context.Background(), callerPollTimeout)
	defer cancel()
	return WaitForSystemCall(ctx, threadID)
}

// PollSystemCall returns the call in which any thread is blocked now. It also fails if the thread is runnable.
func PollSystemCall(threadID uint32) (call SystemCall, ok bool) {
	var buffer [256]byte
	line, _ := readTraceFile(threadID, "syscall", buffer[:])
	return parseSystemCall(line)
}

// WaitForSystemCall returns the call in which a thread is blocked. It fails unless this process may
// trace the thread. The thread must await the reply to the current request, or it may never block.
func WaitForSystemCall(ctx context.Context, threadID uint32) (call SystemCall, ok bool) {
	var buffer [256]byte
	// The first use of a request's context costs more than an attempt.
	for attempt := time.Duration(1); attempt <= 2 || ctx.Err() == nil; attempt++ {
		line, isReadable := readTraceFile(threadID, "syscall", buffer[:])
		if !isReadable {
			break
		}
		if line != "running\n" {
			return parseSystemCall(line)
		}
		// time.Sleep would take at least 1 ms in an idle process.
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(min(attempt*callerPollInterval, maxCallerPollInterval)))), nil)
	}
	return call, false
}

// WaitForDataCall is WaitForSystemCall for the caller of a direct READ or WRITE, or of a truncate. It returns the call
// of a 32-bit program in its native form. /proc does not say which table a number is from, so only such a request tells.
func WaitForDataCall(ctx context.Context, threadID uint32) (call SystemCall, ok bool) {
	call, ok = WaitForSystemCall(ctx, threadID)
	if number, isCompat := compatCalls[call.Number]; isCompat {
		call.Number, call.isCompat = number, true
		for index, argument := range call.Arguments {
			call.Arguments[index] = uint64(uint32(argument))
		}
		call.Arguments[3] |= call.Arguments[4] << 32 // An offset takes two arguments.
	}
	return call, ok
}

// parseSystemCall parses a line of /proc/THREAD/syscall, as proc(5) describes it. A worker of io_uring
// shows the registers of the thread that started it, with a program counter of 0.
func parseSystemCall(line string) (call SystemCall, ok bool) {
	fields := strings.Fields(line)
	if len(fields) <= len(call.Arguments) {
		return call, false
	}
	if fields[len(fields)-1] == "0x0" {
		return ringWorkerCall, true
	}
	call.Number, _ = strconv.ParseUint(fields[0], 0, 64)
	for index := range call.Arguments {
		call.Arguments[index], _ = strconv.ParseUint(fields[1+index], 0, 64)
	}
	return call, true
}

// maxBufferCount is UIO_MAXIOV, the most buffers in a writev.
const maxBufferCount = 1024

// ReadBuffers returns the buffers of the call in its thread's memory, if it has any, and their total size.
func (c SystemCall) ReadBuffers(threadID uint32) (buffers []unix.RemoteIovec, size uint64) {
	address, count := uintptr(c.Arguments[1]), c.Arguments[2]
	switch c.Number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_READ, unix.SYS_PREAD64:
		return []unix.RemoteIovec{{Base: address, Len: int(count)}}, count
	case unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2, unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2:
		if count == 0 || count > maxBufferCount {
			return nil, 0
		}
		if c.isCompat {
			for _, vector := range readArray[[2]uint32](threadID, address, count) {
				buffers = append(buffers, unix.RemoteIovec{Base: uintptr(vector[0]), Len: int(vector[1])})
			}
		} else {
			buffers = readArray[unix.RemoteIovec](threadID, address, count) // It has the layout of struct iovec.
		}
	}
	for _, buffer := range buffers {
		size += uint64(buffer.Len)
	}
	return buffers, size
}

// readArray returns count elements without pointers from a thread's memory, or nil. count is positive.
func readArray[T any](threadID uint32, address uintptr, count uint64) []T {
	elements := make([]T, count)
	encoded := unsafe.Slice((*byte)(unsafe.Pointer(&elements[0])), len(elements)*int(unsafe.Sizeof(elements[0])))
	if !ReadMemory(threadID, []unix.RemoteIovec{{Base: address, Len: len(encoded)}}, encoded) {
		return nil
	}
	return elements
}

// readDescriptorInfo returns the start of /proc/THREAD/fdinfo/DESCRIPTOR, with its first four lines, or the empty string.
func readDescriptorInfo(threadID, descriptor uint32) string {
	var buffer [256]byte
	info, _ := readTraceFile(threadID, "fdinfo/"+strconv.FormatUint(uint64(descriptor), 10), buffer[:])
	return info
}

// ReadMemory fills destination, which is not empty, from consecutive buffers of a thread.
func ReadMemory(threadID uint32, buffers []unix.RemoteIovec, destination []byte) bool {
	local := unix.Iovec{Base: &destination[0]}
	local.SetLen(len(destination))
	byteCount, err := unix.ProcessVMReadv(int(threadID), []unix.Iovec{local}, buffers, 0)
	return err == nil && byteCount == len(destination)
}

// IsWrite reports whether the call writes synchronously.
func (c SystemCall) IsWrite() bool {
	switch c.Number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2, unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE:
		return true
	}
	return false
}

// IsTruncate reports whether the call can truncate a file.
func (c SystemCall) IsTruncate() bool {
	return c.Number == unix.SYS_FTRUNCATE || c.Number == unix.SYS_TRUNCATE
}
