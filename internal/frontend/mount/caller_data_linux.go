package mount

// io_uring can send a request while its thread returns from an unrelated system call. So a request is traced only if the
// descriptor and the range of the thread's call match it.

import (
	"context"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// minSplitSize is the least data in a request that is not the last of its call: one byte in each page.
const minSplitSize = 256

// dataRequest describes a direct READ or WRITE.
type dataRequest struct {
	inodeNumber, offset       uint64
	threadID, size, openFlags uint32
	isWrite                   bool
}

// dataCall is the call of a dataRequest.
type dataCall struct {
	systemCall
	// offset is where the call starts, unless it appends.
	offset uint64
	// size is that of the call's buffers, or 0 if it has none.
	size     uint64
	isAppend bool
}

// copyEnd has the indexes of the arguments that describe the source or the destination of a copy between descriptors.
type copyEnd struct{ descriptor, offsetAddress, count int }

// noArgument is the index of an argument that a call lacks.
const noArgument = -1

var (
	copySources      = map[uint64]copyEnd{unix.SYS_SENDFILE: {1, 2, 3}, unix.SYS_SPLICE: {0, 1, 4}, unix.SYS_COPY_FILE_RANGE: {0, 1, 4}}
	copyDestinations = map[uint64]copyEnd{unix.SYS_SENDFILE: {0, noArgument, 3}, unix.SYS_SPLICE: {2, 3, 4}, unix.SYS_COPY_FILE_RANGE: {2, 3, 4}}
)

// traceCall returns the call that has sent r. Unless isTraced is set, at most the thread's systemCall is known.
func (r dataRequest) traceCall(ctx context.Context) (call dataCall, isTraced bool) {
	if call.systemCall, isTraced = r.waitForCall(ctx); !isTraced {
		return call, false
	}
	switch call.number {
	case unix.SYS_READ, unix.SYS_READV, unix.SYS_PREAD64, unix.SYS_PREADV, unix.SYS_PREADV2:
		isTraced = !r.isWrite && r.matchBuffers(&call)
	case unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_PWRITE64, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		call.isAppend = call.hasAppendFlag(r.openFlags)
		isTraced = r.isWrite && r.matchBuffers(&call)
	case unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE:
		isTraced = r.matchCopy(&call)
	default:
		isTraced = !r.isWrite && (call.number == unix.SYS_EXECVE || call.number == unix.SYS_EXECVEAT) // These cancel io_uring.
	}
	return call, isTraced
}

// hasAppendFlag reports whether a write appends, on a descriptor with openFlags.
func (c systemCall) hasAppendFlag(openFlags uint32) bool {
	var flags uint64
	if c.number == unix.SYS_PWRITEV2 || c.isSubmitted {
		flags = c.arguments[5]
	}
	return flags&unix.RWF_APPEND != 0 || openFlags&unix.O_APPEND != 0 && flags&unix.RWF_NOAPPEND == 0
}

// matchBuffers completes a call that reads or writes buffers, and reports whether it can have sent r.
func (r dataRequest) matchBuffers(call *dataCall) (ok bool) {
	const currentOffset = math.MaxUint64 // -1, as in preadv2(2)
	if call.offset, ok = r.readDescriptorOffset(uint32(call.arguments[0])); !ok {
		return false
	}
	switch call.number {
	case unix.SYS_PREAD64, unix.SYS_PREADV, unix.SYS_PREADV2, unix.SYS_PWRITE64, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		if call.arguments[3] != currentOffset {
			call.offset = call.arguments[3]
		}
	}
	var buffers []unix.RemoteIovec
	buffers, call.size = call.readBuffers(r.threadID)
	sentSize := uint64(r.size) // The kernel has chosen the offset of an append.
	if !call.isAppend {
		sentSize += r.offset - call.offset
	}
	if !call.isAppend && r.offset < call.offset || sentSize > call.size {
		return false
	}
	// A request ends before its call only at the end of a page, after many buffers, or at RLIMIT_FSIZE.
	return sentSize == call.size || len(buffers) > 1 && r.size >= minSplitSize || (uint64(buffers[0].Base)+sentSize)%uint64(os.Getpagesize()) == 0 ||
		r.isWrite && r.offset+uint64(r.size) == readFileSizeLimit(r.threadID)
}

// matchCopy is matchBuffers for a copy between descriptors.
func (r dataRequest) matchCopy(call *dataCall) (ok bool) {
	end := copySources[call.number]
	if r.isWrite {
		end = copyDestinations[call.number]
	}
	// In a 32-bit program, the width of an offset is unknown.
	if call.offset, ok = r.readDescriptorOffset(uint32(call.arguments[end.descriptor])); !ok || call.isCompat {
		return ok
	}
	if end.offsetAddress != noArgument && call.arguments[end.offsetAddress] != 0 {
		offsets := readArray[uint64](r.threadID, uintptr(call.arguments[end.offsetAddress]), 1)
		if offsets == nil {
			return false
		}
		call.offset = offsets[0]
	}
	return call.offset <= r.offset && r.offset-call.offset < call.arguments[end.count]
}

// readDescriptorOffset returns the offset of a descriptor of the thread, which the kernel advances only when a call
// returns. ok is false if the descriptor is unreadable or has another file.
func (r dataRequest) readDescriptorOffset(descriptor uint32) (offset uint64, ok bool) {
	info := readDescriptorInfo(r.threadID, descriptor)
	_, err := fmt.Sscanf(info, "pos: %d", &offset)
	return offset, err == nil && !r.isOtherFile(info)
}

// isOtherFile reports whether the result of readDescriptorInfo has an inode number, as since Linux 5.14, other than that of r.
func (r dataRequest) isOtherFile(info string) bool {
	_, rest, isKnown := strings.Cut(info, "\nino:\t")
	return isKnown && !strings.HasPrefix(rest, strconv.FormatUint(r.inodeNumber, 10)+"\n")
}
