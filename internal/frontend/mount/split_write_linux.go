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
	// maxJoinedSize bounds the count of a traced write or of a joinedRead, and the memory of all calls of either kind.
	maxJoinedSize = 256 << 20
)

// callRemainder is the part of a call that the kernel has yet to send, at the kernel's offsets.
type callRemainder struct {
	call        writeCall
	offset, end uint64
	// limit is the offset, at most end, at which the mount ends the call.
	limit       uint64
	isCommitted bool
}

// splitWrites maps each thread that is between two requests of one call on a handle to its callRemainder.
type splitWrites struct{ remainders sync.Map }

func (s *splitWrites) recordRemainder(threadID uint32, remainder callRemainder) {
	if remainder.offset < remainder.end {
		s.remainders.Store(threadID, remainder)
	}
}

// takeRemainder returns the remainder that starts with a request, or nil.
func (s *splitWrites) takeRemainder(in *fuse.WriteIn) *callRemainder {
	value, _ := s.remainders.LoadAndDelete(in.Pid)
	remainder, ok := value.(callRemainder)
	if !ok || in.Offset != remainder.offset || in.Offset+uint64(in.Size) > remainder.end {
		return nil
	}
	// The kernel abandons a call at an unreadable address, or if it runs out of memory.
	if call, isKnown := readWriteCall(in.Pid); isKnown && call != remainder.call {
		return nil
	}
	return &remainder
}

// applyTracedWrite applies the whole call whose first request has data, up to maxJoinedSize. It applies only data
// if the kernel will stop at an unreadable address.
func (f *fileSystem) applyTracedWrite(ctx context.Context, opened *openHandle, in *fuse.WriteIn, call writeCall, data []byte) error {
	buffers, size := systemCall(call).readBuffers(in.Pid)
	if size > uint64(len(data)) {
		size = min(size, max(readFileSizeLimit(in.Pid), in.Offset)-in.Offset) // The kernel ends the call there.
	}
	joinedSize := min(size, maxJoinedSize)
	if joinedSize > uint64(len(data)) {
		if err := f.joinedBytes.Acquire(ctx, int64(joinedSize)); err != nil {
			return err
		}
		defer f.joinedBytes.Release(int64(joinedSize))
		if whole := make([]byte, joinedSize); readMemory(in.Pid, buffers, whole) && bytes.HasPrefix(whole, data) {
			data = whole
		}
	}
	err := opened.file.Apply(ctx, newChange(data, in.Offset, call.isAppend(in.Flags)))
	if err == nil {
		opened.splitWrites.recordRemainder(in.Pid, callRemainder{call, in.Offset + uint64(in.Size), in.Offset + size, in.Offset + joinedSize, uint64(len(data)) == joinedSize})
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
