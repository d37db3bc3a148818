package mount

// After a short count, io_uring calls the file system again for the rest of the buffer. Some kernels do not advance the offset of
// an asynchronous call on FUSE, so that continuation starts at the call's first offset again: a read would repeat bytes, and
// a write would misplace them. The mount refuses it, and the program gets the short count (journal/bugs/ring1-continuation-at-old-offset.md).

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// maxShortCalls bounds a continuationGuard. The oldest entries are those of callers that send no continuation.
const maxShortCalls = 1024

// directRequest is a direct READ or WRITE.
type directRequest struct {
	inodeNumber, offset uint64
	threadID, size      uint32
	isWrite, mayBeFull  bool
}

// shortCall is a call that may have ended with a short count.
type shortCall struct {
	threadID uint32
	// The call can have started from firstOffset to lastOffset. It ended at end.
	firstOffset, lastOffset, end uint64
	// remainingSize is the unused part of its last request. mayBeLarger is set if the call can have more bytes.
	remainingSize uint32
	mayBeLarger   bool
	// refusesEnd is set if a continuation at end would mix generations.
	refusesEnd bool
}

// offsetRange has the bytes of consecutive requests.
type offsetRange struct{ start, end uint64 }

// continuationGuard tracks the requests of one direction on one handle. The zero value is ready for use.
type continuationGuard struct {
	mutex sync.Mutex
	// fullRanges maps a thread to its last requests, if they may be the first parts of a call.
	fullRanges map[uint32]offsetRange
	shortCalls []*shortCall
}

// serveRequest calls serve, which returns the byte count of its reply, unless the request may be a continuation to refuse.
func (g *continuationGuard) serveRequest(ctx context.Context, request directRequest, serve func() (byteCount int, isFailed bool)) {
	getCaller := sync.OnceValue(func() callerKind { return classifyCaller(ctx, request) })
	start := g.takeCallStart(request)
	byteCount, isFailed := 0, true
	if !g.takeContinuation(request, start == request.offset, getCaller) {
		byteCount, isFailed = serve()
	}
	end := request.offset + uint64(byteCount)
	if byteCount == int(request.size) && request.mayBeFull {
		g.recordFullRange(request.threadID, offsetRange{start, end})
	} else if byteCount < int(request.size) && start < end {
		call := &shortCall{request.threadID, start, min(request.offset, end-1), end, request.size - uint32(byteCount), false, false}
		if request.mayBeFull || byteCount == 0 {
			// A caller of unknown kind that reads a file to its end must be able to read it again.
			caller := getCaller()
			if caller == synchronousCaller || caller == unknownCaller && byteCount == 0 && !isFailed {
				return
			}
			call.mayBeLarger = request.mayBeFull && (caller != unknownCaller || isFailed)
			call.refusesEnd = caller == ringSubmitter && isFailed && !request.isWrite
		}
		g.recordShortCall(call)
	}
}

// takeCallStart returns the least offset at which the call of a request can have started.
func (g *continuationGuard) takeCallStart(request directRequest) uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	previous, ok := g.fullRanges[request.threadID]
	delete(g.fullRanges, request.threadID)
	if ok && previous.end == request.offset {
		return previous.start
	}
	return request.offset
}

func (g *continuationGuard) recordFullRange(threadID uint32, fullRange offsetRange) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.fullRanges == nil {
		g.fullRanges = map[uint32]offsetRange{}
	}
	g.fullRanges[threadID] = fullRange
}

func (g *continuationGuard) recordShortCall(call *shortCall) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.shortCalls = append(g.shortCalls[max(len(g.shortCalls)+1-maxShortCalls, 0):], call)
}

// takeContinuation removes the shortCall that a request may continue, and reports whether to refuse the request.
func (g *continuationGuard) takeContinuation(request directRequest, isFirstPart bool, getCaller func() callerKind) bool {
	for _, call := range g.listContinuedCalls(request, isFirstPart) {
		if call.threadID != request.threadID && getCaller() != ringWorker {
			continue
		}
		if !g.removeShortCall(call) { // The worker that took it can have recorded an equal call, which is not in this list.
			return g.takeContinuation(request, isFirstPart, getCaller)
		}
		if request.offset != call.end || call.refusesEnd {
			return getCaller() != synchronousCaller
		}
	}
	return false
}

// listContinuedCalls returns the calls whose continuation can have the offset and size of a request. It starts at
// the call's end if the kernel advances the offset, or if the program sends it.
func (g *continuationGuard) listContinuedCalls(request directRequest, isFirstPart bool) (calls []*shortCall) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, call := range g.shortCalls {
		hasSize := request.size == call.remainingSize || call.mayBeLarger && request.size > call.remainingSize
		if isFirstPart && request.offset == call.end || hasSize && mayContinueAtFirstOffset() && call.firstOffset <= request.offset && request.offset <= call.lastOffset {
			calls = append(calls, call)
		}
	}
	return calls
}

func (g *continuationGuard) removeShortCall(call *shortCall) (wasPresent bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	index := slices.Index(g.shortCalls, call)
	if index >= 0 {
		g.shortCalls = slices.Delete(g.shortCalls, index, index+1)
	}
	return index >= 0
}

// callerKind says whether the kernel continues the call of a request.
type callerKind int

const (
	// unknownCaller is not traced, or is in an unrelated call, at whose end io_uring can run operations.
	unknownCaller callerKind = iota
	// synchronousCaller continues no call.
	synchronousCaller
	// ringSubmitter continues its own calls.
	ringSubmitter
	// ringWorker continues any thread's call, for example one with IOSQE_ASYNC.
	ringWorker
)

func classifyCaller(ctx context.Context, request directRequest) callerKind {
	call, isTraced := waitForDataCall(ctx, request.threadID)
	if !isTraced || call == ringWorkerCall {
		name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", request.threadID))
		switch {
		case strings.HasPrefix(string(name), "iou-sqp-"):
			return ringSubmitter
		case strings.HasPrefix(string(name), "iou-wrk-"):
			return ringWorker
		case isKernelThread(request.threadID):
			return synchronousCaller
		}
		return unknownCaller
	}
	switch call.number {
	case unix.SYS_IO_URING_ENTER:
		return ringSubmitter
	case unix.SYS_IO_SUBMIT, unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE, unix.SYS_EXECVE, unix.SYS_EXECVEAT:
		return synchronousCaller
	}
	isSender := request.isWrite && writeCall(call).isSynchronous() || !request.isWrite && call.isRead() && call.mayHaveSent(request)
	if isSender && !hasOtherInode(request.threadID, uint32(call.arguments[0]), request.inodeNumber) {
		return synchronousCaller
	}
	return unknownCaller
}

// mayHaveSent reports false if the range of a read call excludes request, which io_uring then sends as the call returns.
func (c systemCall) mayHaveSent(request directRequest) bool {
	buffers, size := c.readBuffers(request.threadID)
	start, ok := c.readOffset(request.threadID)
	if !ok || len(buffers) == 0 {
		return true
	}
	end, requestEnd := start+size, request.offset+uint64(request.size)
	return start <= request.offset && (requestEnd == end || requestEnd < end && (request.mayBeFull || len(buffers) > 1))
}
