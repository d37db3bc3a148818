package mount

// Overwrites share the inode's lock, so one could land between two requests of a call that is not traced, or whose buffers cannot be read, and the file
// would keep a mix of both.
// Instead, a write never overtakes a call whose applied bytes it overwrites. Nothing marks a call's last request, so the
// wait ends after a timeout, and the call is refused if it then sends another.
// A write within the applied bytes follows the call, and so do all writes that start after it. It starts a barrier, behind which
// those wait in the kernel. If one gets past, the call is refused when it reaches that one's bytes (journal/untraced-calls.md).

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
)

// A write waits barrierDelay for the next request of a writeSpan, starts a barrier, and then waits nextRequestTimeout.
const (
	barrierDelay       = 25 * time.Millisecond
	nextRequestTimeout = 100 * time.Millisecond
)

// maxLaterRanges bounds writeSpan.laterRanges while no barrier is granted.
const maxLaterRanges = 256

// allHandles is the ID of no handle.
const allHandles = 0

var errOverwritten = errors.New("another write has changed the bytes of the call's earlier requests")

// callPart says which other requests the call of a request can have. The zero value is a whole call.
type callPart struct{ mayBeLater, mayContinue bool }

// applyInOrder calls apply for a write of size bytes at the offset of a request.
//
// As on ext4, writes with O_DIRECT can mix. The users of a loop device expect no atomicity.
func (f *fileSystem) applyInOrder(ctx context.Context, file *node, in *fuse.WriteIn, size int, part callPart, apply func() error) error {
	request := writeSpan{writer: writerKey{in.Fh, in.Pid}, byteRange: byteRange{in.Offset, in.Offset + uint64(size)}, isLarge: f.mayBeFull(in.Size)}
	// The kernel ends a request at a number of pages, and each of them can hold a buffer of one byte.
	request.mayContinue = part.mayContinue && int(in.Size) >= f.requestSize/os.Getpagesize() && in.Flags&syscall.O_DIRECT == 0 && !caller.IsKernelThread(in.Pid)
	span, err := file.writes.beginWrite(ctx, request, part.mayBeLater, func() {
		go f.resetKernelSize(f.lifetime, file) //nolint:errcheck // Without the barrier, more calls are refused.
	})
	if err == nil {
		err = apply()
		file.writes.endWrite(span, err == nil)
	}
	return err
}

type byteRange struct{ start, end uint64 }

func (r byteRange) overlaps(other byteRange) bool {
	return max(r.start, other.start) < min(r.end, other.end)
}

// writeSpan is the range of a write in progress, or of the consecutive requests of a call that may send another.
type writeSpan struct {
	byteRange
	writer writerKey
	// appliedEnd is the start of the request in progress, or end.
	appliedEnd uint64
	// sequence orders the last requests of a file's spans.
	sequence uint64
	// isLarge is set if the last request was nearly full.
	isLarge bool
	// hasOverwrite is set once another write may have changed applied bytes, and hasSuccessor once a write that may follow the span has ended.
	hasOverwrite, hasSuccessor bool
	// laterRanges are those of the requests past the span that began with hasSuccessor set. The span must not overwrite them.
	laterRanges []byteRange
	// mayContinue is set if another request of the call can follow the one that ends at end.
	mayContinue bool
	// isSplit is set if the span has, or may get, several requests.
	isSplit bool
	// replyTime is zero while a request is in progress.
	replyTime time.Time
	// arrivalTime is that of the last request, and barrierTime is zero until that has started a barrier.
	arrivalTime, barrierTime time.Time
	// isOverwritten is set once a write has stopped waiting for the span, or laterRanges is full.
	isOverwritten bool
}

// recordRequest follows the admission of another span's request, and reports whether that is the first to overwrite s.
func (s *writeSpan) recordRequest(request byteRange) (isFirstOverwrite bool) {
	if !s.mayContinue || s.isOverwritten {
		return false
	}
	if s.hasSuccessor && request.end > s.end {
		s.laterRanges = append(s.laterRanges, request)
		s.isOverwritten = len(s.laterRanges) > maxLaterRanges
	}
	isFirstOverwrite = !s.hasOverwrite && s.overlaps(request)
	s.hasOverwrite = s.hasOverwrite || isFirstOverwrite
	return isFirstOverwrite
}

// mustWait reports whether request, the next of s, could be overwritten by the rest of a call that has to precede it.
// A span with applied bytes waits only for one that is ahead of it, and none waits for an empty span, so the waits form no cycle.
func (s *writeSpan) mustWait(request, other *writeSpan) bool {
	switch {
	case other == s || other.isOverwritten || !s.isSplit && !other.isSplit:
		return false
	case request.overlaps(other.byteRange):
		return request.end > other.appliedEnd
	default:
		return s.overlaps(other.byteRange) && s.end == other.end && other.sequence < s.sequence
	}
}

// writeOrder has the writeSpans of a file. The zero value is empty.
type writeOrder struct {
	mutex sync.Mutex
	spans []*writeSpan
	// requestCount numbers the admitted requests.
	requestCount uint64
	// changed is closed when a request ends. It is nil unless a write waits.
	changed chan struct{}
}

// beginWrite waits until request may be applied. The caller passes the result to endWrite, unless it fails with errOverwritten
// or the error of ctx.
//
// startBarrier must request the inode's exclusive lock in the background, and call removeIdleSpans while that is held. Later
// calls queue behind it, so they cannot prolong the wait, and are not taken for the rest of an overwritten span.
func (o *writeOrder) beginWrite(ctx context.Context, request writeSpan, mayBeLater bool, startBarrier func()) (*writeSpan, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	own := &writeSpan{writer: request.writer, byteRange: byteRange{request.start, request.start}, appliedEnd: request.start, isSplit: request.mayContinue}
	if previous := o.takeIdleSpan(request.writer.threadID); previous != nil && mayBeLater && previous.writer == request.writer && previous.end == request.start {
		own = previous
	}
	own.arrivalTime, own.replyTime, own.barrierTime = time.Now(), time.Time{}, time.Time{}
	o.spans = append(o.spans, own)
	if err := o.waitForAdmission(ctx, own, &request, startBarrier); err != nil {
		o.removeSpans(func(span *writeSpan) bool { return span == own })
		return nil, err
	}
	var needsBarrier bool
	for _, other := range o.spans {
		needsBarrier = other != own && other.recordRequest(request.byteRange) || needsBarrier
	}
	if needsBarrier {
		startBarrier()
	}
	o.requestCount++
	own.end, own.mayContinue, own.isLarge, own.sequence = request.end, request.mayContinue, request.isLarge, o.requestCount
	return own, nil
}

func (o *writeOrder) waitForAdmission(ctx context.Context, own, request *writeSpan, startBarrier func()) error {
	for !own.isOverwritten && !slices.ContainsFunc(own.laterRanges, request.overlaps) {
		index := slices.IndexFunc(o.spans, func(other *writeSpan) bool {
			return own.mustWait(request, other) || o.isAheadOfOverwrite(other, own, request)
		})
		if index < 0 {
			return nil
		}
		if err := o.waitForSpan(ctx, own, o.spans[index], startBarrier); err != nil {
			return err
		}
	}
	return errOverwritten
}

// isAheadOfOverwrite reports whether request, the next of own, would overwrite a large call that can still reach the rest of
// span, another large call. The next request of span could then be a later call, for which the overwritten call would be refused.
func (o *writeOrder) isAheadOfOverwrite(span, own, request *writeSpan) bool {
	isLive := func(s *writeSpan) bool { return s != own && s.isLarge && s.mayContinue && !s.isOverwritten }
	return isLive(span) && slices.ContainsFunc(o.spans, func(other *writeSpan) bool {
		return other != span && isLive(other) && other.end <= span.end && request.overlaps(other.byteRange)
	})
}

// waitForSpan releases o.mutex until any request has ended, or marks span as overwritten.
func (o *writeOrder) waitForSpan(ctx context.Context, waiter, span *writeSpan, startBarrier func()) error {
	var timeout <-chan time.Time
	if !span.replyTime.IsZero() {
		idleTime := time.Since(span.replyTime)
		remainingTime := barrierDelay - max(idleTime, time.Since(waiter.arrivalTime))
		if remainingTime <= 0 {
			if waiter.barrierTime.IsZero() {
				waiter.barrierTime = time.Now()
				startBarrier()
			}
			remainingTime = nextRequestTimeout - min(idleTime, time.Since(waiter.barrierTime))
		}
		if span.isOverwritten = remainingTime <= 0; span.isOverwritten {
			return nil
		}
		timeout = time.After(remainingTime)
	}
	if o.changed == nil {
		o.changed = make(chan struct{})
	}
	changed := o.changed
	o.mutex.Unlock()
	defer o.mutex.Lock()
	select {
	case <-changed:
	case <-timeout:
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (o *writeOrder) endWrite(span *writeSpan, isApplied bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	span.replyTime, span.appliedEnd = time.Now(), span.end
	for _, other := range o.spans { // A write can also follow other through a concurrent one that it overlaps.
		other.hasSuccessor = other.hasSuccessor || other != span && other.hasOverwrite && span.start < other.end
	}
	o.removeSpans(func(other *writeSpan) bool { return other == span && (!isApplied || !span.mayContinue) })
}

// removeIdleSpans forgets the calls through handleID, which may be allHandles. The caller knows that they have returned.
func (o *writeOrder) removeIdleSpans(handleID uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.removeSpans(func(span *writeSpan) bool {
		return !span.replyTime.IsZero() && (handleID == allHandles || span.writer.handleID == handleID)
	})
}

// takeIdleSpan removes and returns the span of a thread's previous request, or nil. The caller holds o.mutex.
func (o *writeOrder) takeIdleSpan(threadID uint32) (taken *writeSpan) {
	index := slices.IndexFunc(o.spans, func(span *writeSpan) bool { return span.writer.threadID == threadID && !span.replyTime.IsZero() })
	if index >= 0 {
		taken = o.spans[index]
		o.removeSpans(func(span *writeSpan) bool { return span == taken })
	}
	return taken
}

// removeSpans also wakes the waiting writes. The caller holds o.mutex.
func (o *writeOrder) removeSpans(matches func(*writeSpan) bool) {
	o.spans = slices.DeleteFunc(o.spans, matches)
	if o.changed != nil {
		close(o.changed)
		o.changed = nil
	}
}
