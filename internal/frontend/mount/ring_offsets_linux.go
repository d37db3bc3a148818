package mount

// Where io_uring does not advance offsets (see ringOffsets), it can send a request to the offset at which an earlier call
// started. No request shows whether its offset is explicit. So on such a kernel the mount refuses these untraced requests:
//
//   - With O_DIRECT, those of io_uring after a short count. ext4 loses the offset too, so programs pass explicit ones.
//   - Without O_DIRECT, those of io_uring, unless they append through a write-only descriptor.
//   - Without O_DIRECT, a read that may be one of io_uring, unless it starts past the start of each earlier such read.
//
// ext4 does advance the offset of a write with O_DIRECT that extends the file. So on a kernel that does not, the mount
// also refuses a write, traced or not, that may use the descriptor's offset where such an extension may have started.

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
)

// requestSource says whether io_uring has sent a request.
type requestSource int

const (
	sourceNotRing requestSource = iota
	sourceUnknown
	sourceRing
)

// getRequestSource takes the result of TraceCall for an untraced request.
func getRequestSource(request caller.DataRequest, call caller.DataCall) requestSource {
	switch {
	case caller.IsKernelThread(request.ThreadID): // Its call looks like that of a worker of io_uring.
		return sourceNotRing
	case call.Number == unix.SYS_IO_URING_ENTER || caller.IsRingWorker(request.ThreadID):
		return sourceRing
	case request.IsWrite && request.OpenFlags&unix.O_DIRECT == 0: // io_uring passes each such write to a worker.
		return sourceNotRing
	}
	maps, isKnown := readMaps(request.ThreadID)
	if isKnown && !strings.Contains(maps, "[io_uring]") {
		return sourceNotRing
	}
	// A thread runs a linked operation in any call, or outside one. A plain read would have been traced.
	if isKnown && call.Number != unix.SYS_IO_SUBMIT && caller.IsCallReadable(request.ThreadID) {
		return sourceRing
	}
	return sourceUnknown
}

// offsetHistory is what a handle's untraced requests imply for the offsets of later ones. The zero value is empty.
type offsetHistory struct {
	// hasShortCall is set once an untraced call with O_DIRECT has had a short count.
	hasShortCall atomic.Bool

	mutex sync.Mutex
	// minReadOffset is past the start of each admitted read of sourceUnknown without O_DIRECT.
	minReadOffset uint64
	// The offset of each admitted extension with O_DIRECT is at least extensionStart, and less than extensionEnd.
	extensionStart, extensionEnd uint64
}

// needsCheck is false if the offset of every request with openFlags is right.
func (h *offsetHistory) needsCheck(ctx context.Context, offsets *ringOffsets, openFlags uint32) bool {
	return h.hasShortCall.Load() || openFlags&unix.O_DIRECT == 0 && !offsets.areAdvanced(ctx, 0)
}

// admitRequest reports whether an untraced request, for which needsCheck is true, has the right offset.
func (h *offsetHistory) admitRequest(request caller.DataRequest, source requestSource) bool {
	if source != sourceUnknown || h.hasShortCall.Load() {
		return source == sourceNotRing
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if request.Offset < h.minReadOffset {
		return false
	}
	h.minReadOffset = request.Offset + 1
	return true
}

// admitDirectWrite reports whether a write with O_DIRECT that io_uring may have sent has the right offset.
func (h *offsetHistory) admitDirectWrite(request caller.DataRequest, isExtension bool) bool {
	h.mutex.Lock()
	mayRepeatOffset := h.mayHaveExtendedAtLocked(request.Offset)
	if isExtension {
		if h.extensionEnd == 0 || request.Offset < h.extensionStart {
			h.extensionStart = request.Offset
		}
		h.extensionEnd = max(h.extensionEnd, request.Offset+1)
	}
	h.mutex.Unlock()
	return !mayRepeatOffset || !request.MayUseDescriptorOffset()
}

// admitTracedWrite reports whether a traced write has the right offset.
func (h *offsetHistory) admitTracedWrite(call caller.DataCall) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return call.IsAppend || call.HasOffsetArgument() || !h.mayHaveExtendedAtLocked(call.Offset)
}

func (h *offsetHistory) mayHaveExtendedAtLocked(offset uint64) bool {
	return h.extensionStart <= offset && offset < h.extensionEnd
}

// recordShortCall precedes a reply after which the call of request has transferred only some of its bytes.
func (h *offsetHistory) recordShortCall(ctx context.Context, offsets *ringOffsets, request caller.DataRequest) {
	if request.OpenFlags&unix.O_DIRECT != 0 && !offsets.areAdvanced(ctx, request.OpenFlags) && !h.hasShortCall.Load() {
		if call, isTraced := request.TraceCall(ctx); !isTraced && getRequestSource(request, call) != sourceNotRing {
			h.hasShortCall.Store(true)
		}
	}
}
