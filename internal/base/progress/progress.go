// Package progress provides timeouts that do not count the time in which a call's bytes cross a slow link.
package progress

import (
	"context"
	"sync"
	"time"
)

type timerKey struct{}

// Timer is a timeout that progress postpones. Time that is credited to a Timer is also credited to those of its
// enclosing contexts. It is safe for concurrent use, and the methods of a nil Timer do nothing.
type Timer struct {
	parent  *Timer
	timeout time.Duration

	mutex sync.Mutex
	// The timeout counts from progressTime. creditTime is when that last advanced.
	startTime, progressTime, creditTime time.Time
	expiry                              *time.Timer
	isStopped                           bool
}

// WithTimeout returns a context that ends with context.DeadlineExceeded after timeout without progress. A negative
// timeout never expires, but still records progress. The context's Deadline is that of parent.
func WithTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	now := time.Now()
	ctx := &timerContext{Context: parent, timer: Timer{parent: GetTimer(parent), timeout: timeout, startTime: now, progressTime: now}}
	t := &ctx.timer
	if timeout < 0 {
		ctx.cancelable = parent
		return ctx, t.stop
	}
	cancelable, cancel := context.WithCancelCause(parent)
	ctx.cancelable = cancelable
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.expiry = time.AfterFunc(timeout, func() {
		if t.checkExpiry() {
			cancel(context.DeadlineExceeded)
		}
	})
	return ctx, func() {
		t.stop()
		cancel(nil)
	}
}

// GetTimer returns the innermost Timer of ctx, or nil.
func GetTimer(ctx context.Context) *Timer {
	t, _ := ctx.Value(timerKey{}).(*Timer)
	return t
}

// checkExpiry reports whether the timeout has passed, and otherwise schedules the next check.
func (t *Timer) checkExpiry() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	remaining := t.timeout - time.Since(t.progressTime)
	if remaining > 0 && !t.isStopped {
		t.expiry.Reset(remaining)
	}
	return remaining <= 0
}

func (t *Timer) stop() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isStopped = true; t.expiry != nil {
		t.expiry.Stop()
	}
}

// Advance makes the timeout count from progressTime, unless it already counts from a later time.
func (t *Timer) Advance(progressTime time.Time) {
	if t == nil {
		return
	}
	t.mutex.Lock()
	credit := progressTime.Sub(t.progressTime)
	if credit <= 0 || t.isStopped {
		t.mutex.Unlock()
		return
	}
	now := time.Now()
	t.progressTime, t.creditTime = progressTime, now
	t.mutex.Unlock()
	for outer := t.parent; outer != nil; outer = outer.parent {
		outer.mutex.Lock()
		outer.progressTime, outer.creditTime = outer.progressTime.Add(min(credit, now.Sub(outer.progressTime))), now
		outer.mutex.Unlock()
	}
}

// Restart moves the start time to the last progress, for a call that has waited before the request that it sends next.
func (t *Timer) Restart() {
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startTime = t.progressTime
}

// State is a snapshot of a Timer.
type State struct {
	StartTime time.Time
	// ProgressTime is the time from which the timeout counts.
	ProgressTime time.Time
	// CreditTime is when ProgressTime last advanced, or zero.
	CreditTime time.Time
}

// GetState returns the zero State for a nil Timer.
func (t *Timer) GetState() State {
	if t == nil {
		return State{}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return State{t.startTime, t.progressTime, t.creditTime}
}

// GetDeadline returns when ctx ends if there is no further progress.
func GetDeadline(ctx context.Context) (deadline time.Time, hasDeadline bool) {
	if ctx.Done() == nil { // context.WithoutCancel keeps values, and so the timers.
		return time.Time{}, false
	}
	deadline, hasDeadline = ctx.Deadline()
	for t := GetTimer(ctx); t != nil; t = t.parent {
		t.mutex.Lock()
		expiryTime := t.progressTime.Add(t.timeout)
		isRunning := t.timeout >= 0 && !t.isStopped && time.Now().Before(expiryTime)
		t.mutex.Unlock()
		if isRunning && (!hasDeadline || expiryTime.Before(deadline)) {
			deadline, hasDeadline = expiryTime, true
		}
	}
	return deadline, hasDeadline
}

// timerContext hides cancelable from Value, so that derived contexts take their error from Err.
type timerContext struct {
	context.Context
	cancelable context.Context
	timer      Timer
}

func (c *timerContext) Done() <-chan struct{} { return c.cancelable.Done() }

func (c *timerContext) Err() error {
	err := c.cancelable.Err()
	if err != nil && context.Cause(c.cancelable) == context.DeadlineExceeded { //nolint:errorlint // It is the value that WithTimeout passes.
		return context.DeadlineExceeded
	}
	return err
}

func (c *timerContext) Value(key any) any {
	if key == (timerKey{}) {
		return &c.timer
	}
	return c.Context.Value(key)
}

// AfterFunc lets package context cancel derived contexts without a goroutine for each.
func (c *timerContext) AfterFunc(f func()) (stop func() bool) {
	return context.AfterFunc(c.cancelable, f)
}
