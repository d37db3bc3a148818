package rpc

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/base/progress"
)

const (
	// targetTransitTime is how much of the link's time the admitted transfers take, beyond targetRoundTrips.
	targetTransitTime = time.Second
	targetRoundTrips  = 4
	// stallTime is how long, beyond targetRoundTrips, a transfer counts against the limit without progress.
	stallTime = 500 * time.Millisecond
	// initialWindowSize applies again after windowIdleTime, because a laptop may have changed its network.
	initialWindowSize = 1 << 20
	windowIdleTime    = 10 * time.Second
	minWindowSize     = 256 << 10
	// maxWindowGrowth bounds the limit by the bytes that were measured, because a burst says little about a rate.
	maxWindowGrowth = 8
	// maxSmallTransferSize divides the transfers into two classes, each with the whole limit, so that an
	// interactive call does not wait for all of a bulk copy.
	maxSmallTransferSize = 64 << 10
)

// Direction is the way in which a transfer's blocks travel.
type Direction int

// The directions. Each has its own window.
const (
	Upload Direction = iota
	Download
)

// window bounds the bytes that a Pool has on its link in one direction to what the link carries in about
// targetTransitTime. Other requests, such as a session's renewals, so never queue for long.
type window struct {
	pool *Pool

	mutex   sync.Mutex
	limit   int64
	classes [2]transferClass
	active  map[*transfer]struct{}
	// deliveredBytes counts the transfers that have succeeded.
	deliveredBytes int64
	lastEndTime    time.Time
	// monitor is set while transfers wait.
	monitor *time.Timer
}

type transferClass struct {
	// activeBytes leaves out the stalled transfers.
	activeBytes int64
	// waiting has the urgent transfers first.
	waiting []*transfer
}

type transfer struct {
	size     int64
	class    *transferClass
	timer    *progress.Timer
	isUrgent bool
	// admitted is nil unless the transfer had to wait.
	admitted      chan struct{}
	admissionTime time.Time
	// priorBytes is the window's deliveredBytes at admissionTime.
	priorBytes int64
	isStalled  bool
}

type urgencyKey struct{}

// WithUrgency returns a context whose transfers are admitted before others, because other clients wait for them.
func WithUrgency(ctx context.Context) context.Context {
	return context.WithValue(ctx, urgencyKey{}, true)
}

// RunTransfer calls run, which moves about size bytes, once the pool's window has room. The context of run ends after
// timeout without progress, or never if that is negative. The wait counts only while nothing arrives from any server. If
// it times out, run is called with the ended context, and so supplies the error. run must not call RunTransfer.
func (p *Pool) RunTransfer(ctx context.Context, direction Direction, size int, timeout time.Duration, run func(context.Context) error) error {
	ctx, cancel := progress.WithTimeout(ctx, timeout)
	defer cancel()
	if size == 0 {
		return run(ctx)
	}
	w := &p.windows[direction]
	t := &transfer{size: int64(size), class: &w.classes[0], timer: progress.GetTimer(ctx), isUrgent: ctx.Value(urgencyKey{}) != nil}
	if size > maxSmallTransferSize {
		t.class = &w.classes[1]
	}
	if !w.tryAdmit(t) {
		select {
		case <-t.admitted:
		case <-ctx.Done():
		case <-p.ctx.Done():
		}
	}
	isDelivered := false
	defer func() { w.endTransfer(t, isDelivered) }()
	err := run(ctx)
	isDelivered = err == nil
	return err
}

// tryAdmit queues t if it returns false.
func (w *window) tryAdmit(t *transfer) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.active) == 0 && time.Since(w.lastEndTime) >= windowIdleTime {
		w.limit = initialWindowSize
	}
	class := t.class
	if len(class.waiting) == 0 && class.activeBytes < w.limit {
		w.admitLocked(t)
		return true
	}
	index := len(class.waiting)
	for t.isUrgent && index > 0 && !class.waiting[index-1].isUrgent {
		index--
	}
	t.admitted, class.waiting = make(chan struct{}), slices.Insert(class.waiting, index, t)
	if w.monitor == nil {
		w.monitor = time.AfterFunc(tickInterval, w.runMonitor)
	}
	return false
}

func (w *window) admitLocked(t *transfer) {
	t.admissionTime, t.priorBytes = time.Now(), w.deliveredBytes
	t.class.activeBytes += t.size
	w.active[t] = struct{}{}
}

func (w *window) admitWaitingLocked() {
	for index := range w.classes {
		for class := &w.classes[index]; len(class.waiting) > 0 && class.activeBytes < w.limit; {
			t := class.waiting[0]
			class.waiting[0], class.waiting = nil, class.waiting[1:]
			t.timer.Advance(w.pool.getTime(&w.pool.receiveAge))
			t.timer.Restart()
			w.admitLocked(t)
			close(t.admitted)
		}
	}
}

func (w *window) endTransfer(t *transfer, isDelivered bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if t.admissionTime.IsZero() {
		t.class.waiting = slices.DeleteFunc(t.class.waiting, func(other *transfer) bool { return other == t })
		return
	}
	t.setStalled(true)
	delete(w.active, t)
	w.lastEndTime = time.Now()
	if isDelivered {
		w.pool.receiveAge.Store(w.pool.getAge())
		w.deliveredBytes += t.size
		w.updateLimitLocked(t)
	}
	w.admitWaitingLocked()
}

// updateLimitLocked takes the rate of delivery during a transfer. That lowers the limit only if the link delayed the
// transfer, and not if a server did, or if there was little to send.
func (w *window) updateLimitLocked(delivered *transfer) {
	target := targetTransitTime + targetRoundTrips*w.pool.GetShortestRoundTrip()
	duration := max(time.Since(delivered.admissionTime), target/maxWindowGrowth)
	measured := int64(float64(w.deliveredBytes-delivered.priorBytes) * float64(target) / float64(duration))
	if measured > w.limit || delivered.timer.GetState().ProgressTime.Sub(delivered.admissionTime) > target {
		w.limit = max(measured, minWindowSize)
	}
}

// runMonitor credits the waiting transfers, and keeps those that wait for a failed server from blocking them. While the
// link itself is silent, it admits nothing.
func (w *window) runMonitor() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	receiveTime := w.pool.getTime(&w.pool.receiveAge)
	stallLimit := receiveTime.Add(-stallTime - targetRoundTrips*w.pool.GetShortestRoundTrip())
	var stalledBytes int64
	for t := range w.active {
		if t.setStalled(t.admissionTime.Before(stallLimit) && t.timer.GetState().ProgressTime.Before(stallLimit)); t.isStalled {
			stalledBytes += t.size
		}
	}
	if w.pool.getTime(&w.pool.transferAge).Before(stallLimit) {
		w.limit = max(w.limit, 2*stalledBytes) // The link is idle, so the queue drains in a logarithmic number of steps.
	}
	w.admitWaitingLocked()
	hasWaiters := false
	for index := range w.classes {
		for _, t := range w.classes[index].waiting {
			t.timer.Advance(receiveTime)
			hasWaiters = true
		}
	}
	if hasWaiters {
		w.monitor.Reset(tickInterval)
	} else {
		w.monitor = nil
	}
}

func (t *transfer) setStalled(isStalled bool) {
	switch {
	case isStalled && !t.isStalled:
		t.class.activeBytes -= t.size
	case !isStalled && t.isStalled:
		t.class.activeBytes += t.size
	}
	t.isStalled = isStalled
}
