package mount

// Where io_uring does not advance offsets (see ringOffsets), it can send a request to the offset at which an earlier call
// started. No request shows whether its offset is explicit. So on such a kernel the mount refuses these untraced requests:
//
//   - With O_DIRECT, those of io_uring after a short count. ext4 loses the offset too, so programs pass explicit ones.
//   - Without O_DIRECT, those of io_uring, unless they append through a write-only descriptor.
//   - Without O_DIRECT, a read that may be one of io_uring, unless it starts past the start of each earlier such read.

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
	if maps, isKnown := readMaps(request.ThreadID); isKnown && !strings.Contains(maps, "[io_uring]") {
		return sourceNotRing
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

// recordShortCall precedes a reply after which the call of request has transferred only some of its bytes.
func (h *offsetHistory) recordShortCall(ctx context.Context, offsets *ringOffsets, request caller.DataRequest) {
	if request.OpenFlags&unix.O_DIRECT != 0 && !offsets.areAdvanced(ctx, request.OpenFlags) && !h.hasShortCall.Load() {
		if call, isTraced := request.TraceCall(ctx); !isTraced && getRequestSource(request, call) != sourceNotRing {
			h.hasShortCall.Store(true)
		}
	}
}
