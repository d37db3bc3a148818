package caller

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

// MinSplitSize is the least data in a request that is not the last of its call: one byte in each page.
const MinSplitSize = 256

// DataRequest describes a direct READ or WRITE.
type DataRequest struct {
	InodeNumber, Offset       uint64
	ThreadID, Size, OpenFlags uint32
	IsWrite                   bool
}

// DataCall is the call of a DataRequest.
type DataCall struct {
	SystemCall
	// Offset is where the call starts, unless it appends.
	Offset uint64
	// Size is that of the call's buffers, or 0 if it has none.
	Size     uint64
	IsAppend bool
}

// copyEnd has the indexes of the arguments that describe the source or the destination of a copy between descriptors.
type copyEnd struct{ descriptor, offsetAddress, count int }

// noArgument is the index of an argument that a call lacks.
const noArgument = -1

var (
	copySources      = map[uint64]copyEnd{unix.SYS_SENDFILE: {1, 2, 3}, unix.SYS_SPLICE: {0, 1, 4}, unix.SYS_COPY_FILE_RANGE: {0, 1, 4}}
	copyDestinations = map[uint64]copyEnd{unix.SYS_SENDFILE: {0, noArgument, 3}, unix.SYS_SPLICE: {2, 3, 4}, unix.SYS_COPY_FILE_RANGE: {2, 3, 4}}
)

// TraceCall returns the call that has sent r. Unless isTraced is set, at most the thread's SystemCall is known.
func (r DataRequest) TraceCall(ctx context.Context) (call DataCall, isTraced bool) {
	if call.SystemCall, isTraced = r.waitForCall(ctx); !isTraced {
		return call, false
	}
	switch call.Number {
	case unix.SYS_READ, unix.SYS_READV, unix.SYS_PREAD64, unix.SYS_PREADV, unix.SYS_PREADV2:
		isTraced = !r.IsWrite && r.matchBuffers(&call)
	case unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_PWRITE64, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		call.IsAppend = call.hasAppendFlag(r.OpenFlags)
		isTraced = r.IsWrite && r.matchBuffers(&call)
	case unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE:
		isTraced = r.matchCopy(&call)
	default:
		isTraced = !r.IsWrite && (call.Number == unix.SYS_EXECVE || call.Number == unix.SYS_EXECVEAT) // These cancel io_uring.
	}
	return call, isTraced
}

// hasAppendFlag reports whether a write appends, on a descriptor with openFlags.
func (c SystemCall) hasAppendFlag(openFlags uint32) bool {
	var flags uint64
	if c.Number == unix.SYS_PWRITEV2 || c.IsSubmitted {
		flags = c.Arguments[5]
	}
	return flags&unix.RWF_APPEND != 0 || openFlags&unix.O_APPEND != 0 && flags&unix.RWF_NOAPPEND == 0
}

// HasOffsetArgument reports whether the call reads or writes buffers at an explicit offset.
func (c SystemCall) HasOffsetArgument() bool {
	const currentOffset = math.MaxUint64 // -1, as in preadv2(2)
	switch c.Number {
	case unix.SYS_PREAD64, unix.SYS_PREADV, unix.SYS_PREADV2, unix.SYS_PWRITE64, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		return c.Arguments[3] != currentOffset
	}
	return false
}

// matchBuffers completes a call that reads or writes buffers, and reports whether it can have sent r.
func (r DataRequest) matchBuffers(call *DataCall) (ok bool) {
	if call.Offset, ok = r.readDescriptorOffset(uint32(call.Arguments[0])); !ok {
		return false
	}
	if call.HasOffsetArgument() {
		call.Offset = call.Arguments[3]
	}
	var buffers []unix.RemoteIovec
	buffers, call.Size = call.ReadBuffers(r.ThreadID)
	sentSize := uint64(r.Size) // The kernel has chosen the offset of an append.
	if !call.IsAppend {
		sentSize += r.Offset - call.Offset
	}
	if !call.IsAppend && r.Offset < call.Offset || sentSize > call.Size {
		return false
	}
	// A request ends before its call only at the end of a page, after many buffers, or at RLIMIT_FSIZE.
	return sentSize == call.Size || len(buffers) > 1 && r.Size >= MinSplitSize || (uint64(buffers[0].Base)+sentSize)%uint64(os.Getpagesize()) == 0 ||
		r.IsWrite && r.Offset+uint64(r.Size) == ReadFileSizeLimit(r.ThreadID)
}

// matchCopy is matchBuffers for a copy between descriptors.
func (r DataRequest) matchCopy(call *DataCall) (ok bool) {
	end := copySources[call.Number]
	if r.IsWrite {
		end = copyDestinations[call.Number]
	}
	// In a 32-bit program, the width of an offset is unknown.
	if call.Offset, ok = r.readDescriptorOffset(uint32(call.Arguments[end.descriptor])); !ok || call.isCompat {
		return ok
	}
	if end.offsetAddress != noArgument && call.Arguments[end.offsetAddress] != 0 {
		offsets := readArray[uint64](r.ThreadID, uintptr(call.Arguments[end.offsetAddress]), 1)
		if offsets == nil {
			return false
		}
		call.Offset = offsets[0]
	}
	return call.Offset <= r.Offset && r.Offset-call.Offset < call.Arguments[end.count]
}

// readDescriptorOffset returns the offset of a descriptor of the thread, which the kernel advances only when a call
// returns. ok is false if the descriptor is unreadable or has another file.
func (r DataRequest) readDescriptorOffset(descriptor uint32) (offset uint64, ok bool) {
	info := readDescriptorInfo(r.ThreadID, descriptor)
	_, err := fmt.Sscanf(info, "pos: %d", &offset)
	return offset, err == nil && !r.isOtherFile(info)
}

// MayUseDescriptorOffset is false if the thread has readable descriptors of the file of r, and none is at r.Offset.
func (r DataRequest) MayUseDescriptorOffset() bool {
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fdinfo", r.ThreadID))
	hasDescriptor := false
	for _, entry := range entries {
		descriptor, _ := strconv.ParseUint(entry.Name(), 10, 32)
		if offset, ok := r.readDescriptorOffset(uint32(descriptor)); ok {
			if offset == r.Offset {
				return true
			}
			hasDescriptor = true
		}
	}
	return err != nil || !hasDescriptor
}

// isOtherFile reports whether the result of readDescriptorInfo has an inode number, as since Linux 5.14, other than that of r.
func (r DataRequest) isOtherFile(info string) bool {
	_, rest, isKnown := strings.Cut(info, "\nino:\t")
	return isKnown && !strings.HasPrefix(rest, strconv.FormatUint(r.InodeNumber, 10)+"\n")
}
