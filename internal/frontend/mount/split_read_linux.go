package mount

import (
	"bytes"
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
)

// The kernel splits a read as it does a write. If the file changes between two requests of a traced call, the mount
// reads the call's whole range from one generation. It serves the rest of the call from that if the caller has received
// a prefix of it. Otherwise it refuses the request, and the kernel returns a short count (journal/split-writes.md).

// errEndOfCall ends a call with a short count. A program sees it only if the request was the first of its call.
const errEndOfCall = errnoError(syscall.EINTR)

// readPart is a thread's last read request that its next one may continue.
type readPart struct {
	handleID, end, generation uint64
	// baseGeneration is that of the handle at the request.
	baseGeneration uint64
}

// findPreviousRead returns the thread's readPart that ends where a request starts, or nil.
func (c *splitCalls) findPreviousRead(in *fuse.ReadIn) *readPart {
	if part, ok := c.readParts.Peek(in.Pid); ok && part.handleID == in.Fh && part.end == in.Offset {
		return part
	}
	return nil
}

// joinedRead is the data of a whole call. It holds cap(data) of splitCalls.joinedReadBytes.
type joinedRead struct {
	call caller.DataCall
	data []byte
}

// restartRead serves a later request of call, after the file has changed.
func (c *splitCalls) restartRead(ctx context.Context, opened *openHandle, in *fuse.ReadIn, call caller.DataCall, buffer []byte) (int, error) {
	buffers, _ := call.ReadBuffers(in.Pid)
	size := min(call.Size, maxJoinedSize)
	if size <= in.Offset-call.Offset || !c.joinedReadBytes.TryAcquire(int64(size)) {
		return 0, errEndOfCall
	}
	data, received := make([]byte, size), make([]byte, in.Offset-call.Offset)
	byteCount, err := opened.file.ReadAt(ctx, data, int64(call.Offset))
	if err != nil || !caller.ReadMemory(in.Pid, buffers, received) || !bytes.HasPrefix(data[:byteCount], received) {
		c.joinedReadBytes.Release(int64(size))
		return 0, errEndOfCall
	}
	return c.serveJoinedRead(opened, in, &joinedRead{call, data[:byteCount]}, buffer), nil
}

// serveJoinedRead serves a request from joined, which it keeps if another request of the call will follow.
func (c *splitCalls) serveJoinedRead(opened *openHandle, in *fuse.ReadIn, joined *joinedRead, buffer []byte) int {
	byteCount := copy(buffer, joined.data[in.Offset-joined.call.Offset:])
	if byteCount == len(buffer) && in.Offset+uint64(byteCount) < joined.call.Offset+joined.call.Size {
		opened.joinedReads.Store(in.Pid, joined)
	} else {
		c.releaseJoinedRead(joined)
	}
	return byteCount
}

// takeJoinedRead returns the joinedRead of the call that a request continues, or nil.
func (c *splitCalls) takeJoinedRead(ctx context.Context, opened *openHandle, in *fuse.ReadIn) *joinedRead {
	value, ok := opened.joinedReads.LoadAndDelete(in.Pid)
	if !ok {
		return nil
	}
	// The kernel abandons a call at an unwritable address, or if its thread is killed.
	joined := value.(*joinedRead)
	if call, ok := traceRead(ctx, opened, in); ok && call == joined.call && call.Offset < in.Offset && in.Offset-call.Offset <= uint64(len(joined.data)) {
		return joined
	}
	c.releaseJoinedRead(joined)
	return nil
}

func (c *splitCalls) releaseJoinedRead(joined *joinedRead) {
	c.joinedReadBytes.Release(int64(cap(joined.data)))
}

// releaseAbandonedReads runs when opened has no request in progress any more.
func (c *splitCalls) releaseAbandonedReads(opened *openHandle) {
	for _, joined := range opened.joinedReads.Range {
		c.releaseJoinedRead(joined.(*joinedRead))
	}
}
