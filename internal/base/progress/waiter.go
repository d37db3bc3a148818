package progress

import (
	"context"
	"time"
)

// minWatchedWaitCount is the number of consecutive waits under one context from which it counts as long-lived.
const minWatchedWaitCount = 16

// Waiter blocks one goroutine at a time until a signal, a time or the end of a context. It is meant to be reused, and then
// allocates nothing.
type Waiter struct {
	events chan struct{}
	// timer signals the Waiter. It is nil until a wait needs it.
	timer *time.Timer
	// All the goroutines that select on a context's channel contend for its lock. So a long-lived context, whose channel is
	// watched, signals the Waiter instead, until stopWatch.
	watched   <-chan struct{}
	stopWatch func() bool
	// selected is the channel of the last selectCount waits under other contexts.
	selected    <-chan struct{}
	selectCount int
}

// NewWaiter returns a Waiter, which the caller must Close.
func NewWaiter() *Waiter { return &Waiter{events: make(chan struct{}, 1)} }

// Signal ends the current or the next wait. Any goroutine may call it, also on a nil Waiter.
func (w *Waiter) Signal() {
	if w == nil {
		return
	}
	select {
	case w.events <- struct{}{}:
	default:
	}
}

// DiscardSignal undoes Signal.
func (w *Waiter) DiscardSignal() {
	select {
	case <-w.events:
	default:
	}
}

// Wait returns after a signal, at wakeTime unless that is zero, or when ctx ends. It can also return earlier. The caller must
// have found ctx.Err to be nil since the last Wait or DiscardSignal, and wakeTime must not follow the time from CheckExpiry unless
// a signal precedes that.
func (w *Waiter) Wait(ctx context.Context, wakeTime time.Time) {
	c, isOwn := ctx.(*Context)
	switch {
	case !isOwn:
		w.receiveEvent(w.watchContext(ctx), wakeTime)
	case c.timer.timeout < 0:
		w.Wait(c.Context, wakeTime)
	case c.waiter.CompareAndSwap(nil, w):
		if c.err.Load() == nil {
			w.Wait(c.Context, wakeTime)
		}
		c.waiter.Store(nil)
	default:
		w.Wait(c.getCancelable(false), wakeTime)
	}
}

// receiveEvent takes a nil done if the context's end signals w.
func (w *Waiter) receiveEvent(done <-chan struct{}, wakeTime time.Time) {
	if !wakeTime.IsZero() {
		if w.timer == nil {
			w.timer = time.AfterFunc(time.Until(wakeTime), w.Signal)
		} else {
			w.timer.Reset(time.Until(wakeTime))
		}
		defer w.timer.Stop()
	}
	if done == nil {
		<-w.events
		return
	}
	select {
	case <-w.events:
	case <-done:
	}
}

// watchContext returns the channel on which a wait must select, or nil if the end of ctx signals w.
func (w *Waiter) watchContext(ctx context.Context) <-chan struct{} {
	done := ctx.Done()
	switch {
	case done == nil:
		return nil
	case done == w.watched:
		w.selectCount = 0
		return nil
	case done != w.selected:
		w.selected, w.selectCount = done, 0
	}
	if w.selectCount++; w.selectCount < minWatchedWaitCount {
		return done
	}
	w.Close()
	w.watched, w.stopWatch = done, context.AfterFunc(ctx, w.Signal)
	return nil
}

// Close removes w from the context that it watches.
func (w *Waiter) Close() {
	if w.stopWatch != nil {
		w.stopWatch()
		w.watched, w.stopWatch = nil, nil
	}
}
