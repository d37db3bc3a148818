package mount

// Overwrites share the inode's lock, so one could land between two requests of an untraced call, and the file would keep a mix
// of both. Instead, it waits for a call whose applied requests it overlaps. Nothing marks a call's last request, so the wait ends
// after nextRequestTimeout, and the call is refused if it then sends another (journal/untraced-calls.md).

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
)

// nextRequestTimeout is how long a write waits for the next request of a writeSpan.
const nextRequestTimeout = 100 * time.Millisecond

// allHandles is the ID of no handle.
const allHandles = 0

var errOverwritten = errors.New("another write has changed the bytes of the call's earlier requests")

// applyInOrder calls apply for a write of size bytes at the offset of a request.
//
// As on ext4, writes with O_DIRECT can mix. The users of a loop device expect no atomicity.
func (f *fileSystem) applyInOrder(ctx context.Context, file *node, in *fuse.WriteIn, size int, isTraced bool, apply func() error) error {
	request := writeSpan{writer: writerKey{in.Fh, in.Pid}, start: in.Offset, end: in.Offset + uint64(size)}
	request.mayContinue = !isTraced && f.mayBeFull(in.Size) && in.Flags&syscall.O_DIRECT == 0 && !caller.IsKernelThread(in.Pid)
	span, err := file.writes.beginWrite(ctx, request, isTraced, func() {
		go f.resetKernelSize(f.lifetime, file) //nolint:errcheck // Without the barrier, more calls are refused.
	})
	if err == nil {
		err = apply()
		file.writes.endWrite(span, err == nil)
	}
	return err
}

// writeSpan is the range of a write in progress, or of the consecutive requests of an untraced call that may send another.
type writeSpan struct {
	writer     writerKey
	start, end uint64
	// mayContinue is set if another request of the call can follow the one that ends at end.
	mayContinue bool
	// isSplit is set if the span has, or may get, several requests.
	isSplit bool
	// replyTime is zero while a request is in progress.
	replyTime time.Time
	// hasBarrier is set once a write has started a barrier for the span, and isOverwritten once one has stopped waiting for it.
	hasBarrier, isOverwritten bool
}

// writeOrder has the writeSpans of a file. The zero value is empty.
type writeOrder struct {
	mutex sync.Mutex
	spans []*writeSpan
	// changed is closed when a request ends. It is nil unless a write waits.
	changed chan struct{}
}

// beginWrite waits until request may be applied. The caller passes the result to endWrite, unless it fails with errOverwritten
// or the error of ctx.
//
// startBarrier must request the inode's exclusive lock in the background, and call removeIdleSpans while that is held. Later
// calls queue behind it, so they cannot prolong the wait, and are not taken for the rest of an overwritten span.
func (o *writeOrder) beginWrite(ctx context.Context, request writeSpan, isTraced bool, startBarrier func()) (*writeSpan, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	own := &writeSpan{writer: request.writer, start: request.start, end: request.start, isSplit: request.mayContinue}
	if previous := o.takeIdleSpan(request.writer.threadID); previous != nil && !isTraced && previous.writer == request.writer && previous.end == request.start {
		if previous.isOverwritten {
			return nil, errOverwritten
		}
		own.start, own.isSplit, own.hasBarrier = previous.start, true, previous.hasBarrier
	}
	o.spans = append(o.spans, own)
	for {
		// A span waits only for one with a higher end, so the waits form no cycle.
		index := slices.IndexFunc(o.spans, func(other *writeSpan) bool {
			return other != own && (own.isSplit || other.isSplit) && !other.isOverwritten && max(request.start, other.start) < min(request.end, other.end)
		})
		if index < 0 {
			own.end, own.mayContinue = request.end, request.mayContinue
			return own, nil
		}
		if err := o.waitForSpan(ctx, o.spans[index], startBarrier); err != nil {
			o.removeSpans(func(span *writeSpan) bool { return span == own })
			return nil, err
		}
	}
}

// waitForSpan releases o.mutex until any request has ended, or marks span as overwritten.
func (o *writeOrder) waitForSpan(ctx context.Context, span *writeSpan, startBarrier func()) error {
	if span.isSplit && !span.hasBarrier {
		span.hasBarrier = true
		startBarrier()
	}
	var timeout <-chan time.Time
	if !span.replyTime.IsZero() {
		remainingTime := nextRequestTimeout - time.Since(span.replyTime)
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
	span.replyTime = time.Now()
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
