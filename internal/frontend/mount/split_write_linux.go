package mount

import (
	"bytes"
	"context"
	"math"
	"os"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
)

// The kernel splits a write into requests of a limited number of memory pages, and marks none of them. At the
// first request of a traced call, the mount reads all the data from the caller's memory and commits it. The other
// requests then have no effect (journal/split-writes.md). A request that is not known to be the first applies only its
// own data. The data never decides which request it is, since it can repeat. A later part of an append is committed
// only if no other client has changed the file since before the first, so the bytes that the call reports are contiguous.

// maxJoinedSize bounds the atomic part of a traced write, the count of a joinedRead, and the memory of all calls of either kind.
// A larger append is joined whole and alone.
const maxJoinedSize = 256 << 20

// maxCallSize is the kernel's MAX_RW_COUNT.
var maxCallSize = uint64(math.MaxInt32 &^ (os.Getpagesize() - 1))

// callRemainder is the part of a call that the kernel has yet to send, at the kernel's offsets.
type callRemainder struct {
	call        caller.DataCall
	offset, end uint64
	// committedEnd is the end of the bytes that the call's first request has applied.
	committedEnd uint64
	// baseGeneration precedes the first part of an append whose committedEnd is less than end.
	baseGeneration uint64
}

// splitWrites maps each thread that is between two requests of one call on a handle to its callRemainder.
type splitWrites struct{ remainders sync.Map }

func (s *splitWrites) recordRemainder(threadID uint32, remainder callRemainder) {
	if remainder.offset < remainder.end {
		s.remainders.Store(threadID, remainder)
	}
}

// takeRemainder returns the remainder that starts with a request, or nil.
func (s *splitWrites) takeRemainder(ctx context.Context, opened *openHandle, in *fuse.WriteIn) *callRemainder {
	value, _ := s.remainders.LoadAndDelete(in.Pid)
	remainder, ok := value.(callRemainder)
	if !ok || in.Offset != remainder.offset || in.Offset+uint64(in.Size) > remainder.end {
		return nil
	}
	// The kernel abandons a call at an unreadable address, or if it runs out of memory.
	call, isTraced := describeWrite(opened, in).TraceCall(ctx)
	// Another thread can have reused a completed control block of io_submit.
	isVisible := call.SystemCall != caller.SystemCall{} && (!remainder.call.IsSubmitted || call.Number != unix.SYS_IO_SUBMIT)
	if isVisible && call.SystemCall != remainder.call.SystemCall || isTraced && !call.IsAppend && call.Offset == in.Offset {
		return nil
	}
	return &remainder
}

// writerKey identifies the writes of one thread through one handle.
type writerKey struct {
	handleID uint64
	threadID uint32
}

// writePart is a writer's last request, if its call has an unknown size and so may send another.
type writePart struct {
	end uint64
	// mayBeAppend is set if a trace of the next request could find that the same call appends.
	mayBeAppend bool
}

// requestPosition is what the mount knows of a direct WRITE before it traces the call.
type requestPosition struct {
	// mayBeAtEnd is set if the offset can be the kernel's size.
	mayBeAtEnd bool
	// remainder is nil unless the request continues a traced call.
	remainder *callRemainder
	// previous is nil unless the request may continue a call that has no remainder.
	previous *writePart
}

// takePreviousPart returns the writePart that ends where a request starts, or nil.
func (c *splitCalls) takePreviousPart(in *fuse.WriteIn) *writePart {
	key := writerKey{in.Fh, in.Pid}
	part, ok := c.writeParts.Peek(key)
	if !ok || !c.writeParts.Remove(key) || part.end != in.Offset {
		return nil
	}
	return &part
}

// recordPart follows a request that was applied without a callRemainder.
func (c *splitCalls) recordPart(in *fuse.WriteIn, mayBeAppend bool) {
	if in.Size >= caller.MinSplitSize {
		c.writeParts.Add(writerKey{in.Fh, in.Pid}, writePart{in.Offset + uint64(in.Size), mayBeAppend})
	}
}

// applyTracedWrite applies the whole call, up to maxJoinedSize unless it appends, if the request with data is its first. It applies
// only data for any other request, and if the kernel will stop at an unreadable address.
func (f *fileSystem) applyTracedWrite(ctx context.Context, opened *openHandle, in *fuse.WriteIn, call caller.DataCall, data []byte, previous *writePart) error {
	c, isAppend, size := f.splitCalls, call.IsAppend, call.Size
	switch {
	case size == uint64(len(data)):
	case isAppend && previous != nil && previous.mayBeAppend:
		// The arguments of an append have no offset, so this request can be any part. A later one ends the call.
		return errnoError(syscall.EINTR)
	case size > uint64(len(data)) && (isAppend || call.Offset == in.Offset):
		size = min(size, max(caller.ReadFileSizeLimit(in.Pid), in.Offset)-in.Offset, maxCallSize) // The kernel ends the call there.
	default:
		size = 0
	}
	joinedSize := min(size, maxJoinedSize)
	if isAppend { // Another client's append could separate its parts.
		joinedSize = size
	}
	if joinedSize > uint64(len(data)) {
		weight := int64(min(joinedSize, maxJoinedSize))
		if err := c.joinedBytes.Acquire(ctx, weight); err != nil {
			return err
		}
		defer c.joinedBytes.Release(weight)
		buffers, _ := call.ReadBuffers(in.Pid)
		whole, release := content.AcquireData(int(joinedSize))
		defer release()
		// Another thread can have changed the buffers since the kernel read them.
		if caller.ReadMemory(in.Pid, buffers, whole) && bytes.HasPrefix(whole, data) {
			data = whole
		}
	}
	remainder := callRemainder{call: call, offset: in.Offset + uint64(in.Size), end: in.Offset + size, committedEnd: in.Offset + uint64(len(data))}
	if isAppend && remainder.committedEnd < remainder.end {
		info, err := f.volume.Stat(ctx, opened.fileID)
		if err != nil {
			return err
		}
		remainder.baseGeneration = info.PlaintextGeneration
	}
	if err := f.applyData(ctx, opened, in, data, isAppend, callPart{mayContinue: uint64(len(data)) < joinedSize}); err != nil {
		return err
	}
	if size < uint64(in.Size) {
		c.recordPart(in, isAppend)
	}
	opened.splitWrites.recordRemainder(in.Pid, remainder)
	return nil
}

// applyLaterPart applies a request that continues a call, unless the call's first request has committed it.
func (f *fileSystem) applyLaterPart(ctx context.Context, opened *openHandle, in *fuse.WriteIn, remainder callRemainder, data []byte) (err error) {
	end := in.Offset + uint64(len(data))
	switch {
	case end <= remainder.committedEnd:
	case remainder.call.IsAppend:
		err = f.commitIfPrivate(ctx, opened, in, content.NewAppend(data), end, remainder.baseGeneration)
	default:
		err = f.applyData(ctx, opened, in, data, false, callPart{mayBeLater: true, mayContinue: end < remainder.end})
	}
	if err == nil {
		remainder.offset = end
		opened.splitWrites.recordRemainder(in.Pid, remainder)
	}
	return err
}
