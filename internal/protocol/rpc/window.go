package rpc

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/base/progress"
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/peer"
)

// maxSmallTransferSize divides the transfers into two classes, each with the whole window, so that an
// interactive call does not wait for all of a bulk copy.
const maxSmallTransferSize = 64 << 10

// maxReorderingDelay is the time within which transfers can reach a server in another order than they began.
const maxReorderingDelay = time.Second

// Direction is the way in which a transfer's blocks travel.
type Direction int

// The directions. Each has its own window.
const (
	Upload Direction = iota
	Download
)

// Transfer describes a step of a call that moves blocks.
type Transfer struct {
	Direction  Direction
	BlockCount int
	// IsUrgent admits the transfer before others, because other clients wait for it.
	IsUrgent bool
}

// window is the queue that bounds the bytes that a Pool has on its link in one direction to its peer.Rate's estimate.
// Other requests, such as a session's renewals, so never queue for long.
type window struct {
	link *peer.Link

	mutex   sync.Mutex
	rate    peer.Rate
	classes [2]transferClass
	active  []*ActiveTransfer
	// scanTime is when the stalled transfers were last identified.
	scanTime time.Time
}

type transferClass struct {
	// activeBytes leaves out the stalled transfers.
	activeBytes int64
	// waiting has the urgent transfers first.
	waiting []*ActiveTransfer
}

// ActiveTransfer is the context of a transfer that has begun.
type ActiveTransfer struct {
	progress.Context
	window *window
	// activeIndex is its index in window.active.
	activeIndex int
	size        int64
	class       *transferClass
	timer       *progress.Timer
	isUrgent    bool
	// admitted is nil unless the transfer had to wait.
	admitted chan struct{}
	// measured is zero until the admission.
	measured  peer.Transfer
	isStalled bool
}

// RunTransfer calls run once the pool's window has room. The context of run ends after timeout without progress, or
// never if that is negative. The wait counts only while nothing arrives from any server. If it times out, run is
// called with the ended context, and so supplies the error. run must not call RunTransfer.
func (p *Pool) RunTransfer(ctx context.Context, description Transfer, timeout time.Duration, run func(context.Context) error) error {
	if description.BlockCount == 0 {
		limited := new(progress.Context)
		limited.Initialize(ctx, timeout, time.Now())
		defer limited.Cancel()
		return run(limited)
	}
	t := p.newTransfer(ctx, description, timeout)
	if !t.window.tryAdmit(t, true) {
		select {
		case <-t.admitted:
		case <-t.Done():
		case <-p.ctx.Done():
		}
	}
	return t.run(run)
}

// TryBeginTransfer admits a transfer whose caller sends a request and turns to other work. It returns nil if the window
// has no room. Resume or Discard must follow.
func (p *Pool) TryBeginTransfer(ctx context.Context, description Transfer, timeout time.Duration) *ActiveTransfer {
	if t := p.newTransfer(ctx, description, timeout); t.window.tryAdmit(t, false) {
		return t
	}
	return nil
}

// Resume completes the transfer like RunTransfer. The time until now does not count toward its timeout.
// ctx is that of TryBeginTransfer, or derived from it.
func (t *ActiveTransfer) Resume(ctx context.Context, run func(context.Context) error) error {
	if ctx.Done() != t.Context.Context.Done() {
		defer context.AfterFunc(ctx, t.Cancel)()
	}
	t.timer.ExtendToNow()
	return t.run(run)
}

// Discard ends the transfer without a result.
func (t *ActiveTransfer) Discard() {
	t.window.endTransfer(t, false)
	t.Cancel()
}

func (p *Pool) newTransfer(ctx context.Context, description Transfer, timeout time.Duration) *ActiveTransfer {
	w := &p.windows[description.Direction]
	t := &ActiveTransfer{window: w, size: int64(description.BlockCount) * format.SealedBlockSize, class: &w.classes[0], isUrgent: description.IsUrgent}
	if t.size > maxSmallTransferSize {
		t.class = &w.classes[1]
	}
	t.Initialize(ctx, timeout, time.Now())
	t.timer = progress.GetTimer(&t.Context)
	return t
}

func (t *ActiveTransfer) run(run func(context.Context) error) error {
	defer t.Cancel()
	isDelivered := false
	defer func() { t.window.endTransfer(t, isDelivered) }()
	err := run(&t.Context)
	isDelivered = err == nil
	return err
}

// NeedsConcurrency reports whether only many concurrent transfers fill the link in direction.
func (p *Pool) NeedsConcurrency(direction Direction) bool {
	w := &p.windows[direction]
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.rate.NeedsConcurrency
}

// tryAdmit queues t if it returns false and mayQueue is set.
func (w *window) tryAdmit(t *ActiveTransfer, mayQueue bool) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	class := t.class
	if len(class.waiting) == 0 && w.hasRoomLocked(class) {
		w.admitLocked(t, t.timer.GetState().StartTime)
		return true
	}
	if !mayQueue {
		return false
	}
	index := len(class.waiting)
	for t.isUrgent && index > 0 && !class.waiting[index-1].isUrgent {
		index--
	}
	t.admitted, class.waiting = make(chan struct{}), slices.Insert(class.waiting, index, t)
	w.releaseStalledLocked(time.Now())
	return false
}

func (w *window) hasRoomLocked(class *transferClass) bool {
	return class.activeBytes == 0 || class.activeBytes < w.rate.WindowSize
}

func (w *window) admitLocked(t *ActiveTransfer, now time.Time) {
	t.measured = w.rate.BeginTransfer(now)
	t.class.activeBytes += t.size
	t.activeIndex, w.active = len(w.active), append(w.active, t)
}

func (w *window) admitWaitingLocked() {
	for index := range w.classes {
		for class := &w.classes[index]; len(class.waiting) > 0 && w.hasRoomLocked(class); {
			t := class.waiting[0]
			class.waiting[0], class.waiting = nil, class.waiting[1:]
			t.timer.Advance(w.link.GetReceiveTime())
			t.timer.Restart()
			w.admitLocked(t, time.Now())
			close(t.admitted)
		}
	}
}

func (w *window) endTransfer(t *ActiveTransfer, isDelivered bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if t.measured.StartTime.IsZero() {
		t.class.waiting = slices.DeleteFunc(t.class.waiting, func(other *ActiveTransfer) bool { return other == t })
		return
	}
	t.setStalled(true)
	last := len(w.active) - 1
	w.active[t.activeIndex], w.active[last].activeIndex = w.active[last], t.activeIndex
	w.active[last], w.active = nil, w.active[:last]
	var deliveredSize int64
	if isDelivered {
		deliveredSize = t.size
		w.extendLaterTransfersLocked(t)
	}
	w.rate.EndTransfer(time.Now(), w.link, t.measured, deliveredSize, t.timer.GetState().ProgressTime)
	w.admitWaitingLocked()
}

// extendLaterTransfersLocked restarts the timeouts of the large transfers that may have waited behind delivered at a slow
// disk. Those that began before it get no extension, so other traffic cannot keep a transfer to a hung server alive.
func (w *window) extendLaterTransfersLocked(delivered *ActiveTransfer) {
	startTime := delivered.measured.StartTime
	if delivered.size <= maxSmallTransferSize || time.Since(startTime) <= maxReorderingDelay {
		return
	}
	for _, t := range w.active {
		if t.class == delivered.class && startTime.Sub(t.measured.StartTime) <= maxReorderingDelay {
			t.timer.ExtendToNow()
		}
	}
}

// handleActivity follows each tick in which a connection has received bytes.
func (w *window) handleActivity(now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.releaseStalledLocked(now)
}

// releaseStalledLocked credits the waiting transfers, and keeps those that wait for a failed server from blocking them.
// While the link itself is silent, it admits nothing.
func (w *window) releaseStalledLocked(now time.Time) {
	if len(w.classes[0].waiting)+len(w.classes[1].waiting) == 0 || now.Before(w.scanTime.Add(timing.ProbeInterval)) {
		return
	}
	w.scanTime = now
	stallTime, isLinkIdle := w.link.GetStallTime()
	var stalledBytes int64
	for _, t := range w.active {
		if t.setStalled(t.measured.StartTime.Before(stallTime) && t.timer.GetState().ProgressTime.Before(stallTime)); t.isStalled {
			stalledBytes += t.size
		}
	}
	if isLinkIdle {
		w.rate.WindowSize = max(w.rate.WindowSize, 2*stalledBytes) // The queue so drains in a logarithmic number of steps.
	}
	w.admitWaitingLocked()
	receiveTime := w.link.GetReceiveTime()
	for index := range w.classes {
		for _, t := range w.classes[index].waiting {
			t.timer.Advance(receiveTime)
		}
	}
}

func (t *ActiveTransfer) setStalled(isStalled bool) {
	switch {
	case isStalled && !t.isStalled:
		t.class.activeBytes -= t.size
	case !isStalled && t.isStalled:
		t.class.activeBytes += t.size
	}
	t.isStalled = isStalled
}
