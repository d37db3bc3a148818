package mount

import (
	"bytes"
	"context"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// The kernel splits a write into requests of a limited number of memory pages, and marks none of them. At the
// first request of a traced call, the mount reads all the data from the caller's memory and commits it. The other
// requests then have no effect (journal/split-writes.md).

const (
	// minSplitSize is the least data in a request that is not the last of its call: one byte in each page.
	minSplitSize = 256
	// maxJoinedSize bounds the call that is committed as a whole, and the memory of all such calls in progress.
	maxJoinedSize = 256 << 20
)

// callRemainder is the part of a call that the kernel has yet to send, at the kernel's offsets.
type callRemainder struct {
	call        writeCall
	offset, end uint64
	isCommitted bool
}

// splitWrites maps each thread that is between two requests of one call on a handle to its callRemainder.
type splitWrites struct{ remainders sync.Map }

func (s *splitWrites) recordRemainder(threadID uint32, remainder callRemainder) {
	if remainder.offset < remainder.end {
		s.remainders.Store(threadID, remainder)
	}
}

// takeRemainder returns the remainder that starts with a request.
func (s *splitWrites) takeRemainder(in *fuse.WriteIn) (remainder callRemainder, ok bool) {
	value, _ := s.remainders.LoadAndDelete(in.Pid)
	if remainder, ok = value.(callRemainder); !ok || in.Offset != remainder.offset || in.Offset+uint64(in.Size) > remainder.end {
		return remainder, false
	}
	// The kernel abandons a call at an unreadable address, or if it runs out of memory.
	call, isKnown := readWriteCall(in.Pid)
	return remainder, !isKnown || call == remainder.call
}

// applyTracedWrite applies the whole call whose first request has data. It applies only data if the call is too
// large, or if the kernel will stop at an unreadable address.
func (f *fileSystem) applyTracedWrite(ctx context.Context, opened *openHandle, in *fuse.WriteIn, call writeCall, data []byte) error {
	buffers, size := call.readBuffers(in.Pid)
	if size > uint64(len(data)) {
		size = min(size, max(readFileSizeLimit(in.Pid), in.Offset)-in.Offset) // The kernel ends the call there.
	}
	if size > uint64(len(data)) && size <= maxJoinedSize {
		if err := f.joinedBytes.Acquire(ctx, int64(size)); err != nil {
			return err
		}
		defer f.joinedBytes.Release(int64(size))
		if whole := make([]byte, size); readMemory(in.Pid, buffers, whole) && bytes.HasPrefix(whole, data) {
			data = whole
		}
	}
	err := opened.file.Apply(ctx, newChange(data, in.Offset, call.isAppend(in.Flags)))
	if err == nil {
		opened.splitWrites.recordRemainder(in.Pid, callRemainder{call, in.Offset + uint64(in.Size), in.Offset + size, uint64(len(data)) == size})
	}
	return err
}

// applyLaterPart applies a request that continues a call, unless the call's first request has committed it.
func (f *fileSystem) applyLaterPart(ctx context.Context, opened *openHandle, in *fuse.WriteIn, remainder callRemainder, data []byte) error {
	if !remainder.isCommitted {
		if err := opened.file.Apply(ctx, newChange(data, in.Offset, remainder.call.isAppend(in.Flags))); err != nil {
			return err
		}
	}
	remainder.offset += uint64(len(data))
	opened.splitWrites.recordRemainder(in.Pid, remainder)
	return nil
}
