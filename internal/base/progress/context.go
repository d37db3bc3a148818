package progress

import (
	"context"
	"sync"
	"time"
)

type timerKey struct{}

// timerContext creates its runtime timer only once Done is called. A caller that waits through GetEndSignals needs none.
type timerContext struct {
	context.Context
	timer Timer

	mutex sync.Mutex
	// err is set once Err has seen the end, or by stop.
	err error
	// cancelable is nil until the first wait. Value hides it, so that derived contexts take their error from Err.
	cancelable context.Context
	cancel     context.CancelFunc
	expiry     *time.Timer
}

// WithTimeout returns a context that ends with context.DeadlineExceeded after timeout without progress. With a negative
// timeout it ends only with parent, but still records progress. The context's Deadline is that of parent.
func WithTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	now := time.Now()
	c := &timerContext{Context: parent, timer: Timer{parent: GetTimer(parent), timeout: timeout, startTime: now, progressTime: now}}
	return c, c.stop
}

// GetTimer returns the innermost Timer of ctx, or nil.
func GetTimer(ctx context.Context) *Timer {
	t, _ := ctx.Value(timerKey{}).(*Timer)
	return t
}

// GetDeadline returns when ctx ends if there is no further progress.
func GetDeadline(ctx context.Context) (deadline time.Time, hasDeadline bool) {
	if getExpiringContext(ctx) == nil && ctx.Done() == nil { // context.WithoutCancel keeps values, and so the timers.
		return time.Time{}, false
	}
	deadline, hasDeadline = ctx.Deadline()
	for t := GetTimer(ctx); t != nil; t = t.parent {
		if expiryTime := t.getExpiryTime(); time.Now().Before(expiryTime) && (!hasDeadline || expiryTime.Before(deadline)) {
			deadline, hasDeadline = expiryTime, true
		}
	}
	return deadline, hasDeadline
}

// EndSignals replaces Done for a caller that has a timer of its own. The context can end only when Canceled, which may
// be nil, is closed, or from ExpiryTime on unless that is zero. Err tells whether it has.
type EndSignals struct {
	// Canceled is not the parent's channel, because all the calls that select on one channel contend for its lock.
	Canceled   <-chan struct{}
	ExpiryTime time.Time
}

// GetEndSignals accepts any context.
func GetEndSignals(ctx context.Context) EndSignals {
	if c := getExpiringContext(ctx); c != nil {
		return EndSignals{c.getCancelable(false).Done(), c.timer.getExpiryTime()}
	}
	return EndSignals{Canceled: ctx.Done()}
}

// getExpiringContext returns nil unless ctx itself is a result of WithTimeout that can expire.
func getExpiringContext(ctx context.Context) *timerContext {
	if c, ok := ctx.(*timerContext); ok && c.timer.timeout >= 0 {
		return c
	}
	return nil
}

func (c *timerContext) Value(key any) any {
	if key == (timerKey{}) {
		return &c.timer
	}
	return c.Context.Value(key)
}

func (c *timerContext) Done() <-chan struct{} { return c.getCancelable(true).Done() }

// AfterFunc lets package context cancel derived contexts without a goroutine for each.
func (c *timerContext) AfterFunc(f func()) (stop func() bool) {
	return context.AfterFunc(c.getCancelable(true), f)
}

func (c *timerContext) Err() error {
	err := c.Context.Err()
	if c.timer.timeout < 0 {
		return err
	}
	if expiryTime := c.timer.getExpiryTime(); err == nil && !expiryTime.IsZero() && !time.Now().Before(expiryTime) {
		err = context.DeadlineExceeded
	}
	return c.recordEnd(err)
}

func (c *timerContext) stop() {
	if c.timer.stop(); c.timer.timeout >= 0 {
		_ = c.recordEnd(context.Canceled)
	}
}

// recordEnd ends the context unless err is nil, and returns its first error.
func (c *timerContext) recordEnd(err error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil || err == nil {
		return c.err
	}
	if c.err = err; c.expiry != nil {
		c.expiry.Stop()
	}
	if c.cancelable != nil {
		c.cancel()
	}
	return err
}

func (c *timerContext) getCancelable(needsTimer bool) context.Context {
	if c.timer.timeout < 0 {
		return c.Context
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cancelable == nil {
		if c.cancelable, c.cancel = context.WithCancel(c.Context); c.err != nil {
			c.cancel()
		}
	}
	if needsTimer && c.expiry == nil && c.err == nil {
		c.expiry = time.AfterFunc(time.Until(c.timer.getExpiryTime()), c.checkExpiry)
	}
	return c.cancelable
}

func (c *timerContext) checkExpiry() {
	_ = c.Err()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if expiryTime := c.timer.getExpiryTime(); c.err == nil && !expiryTime.IsZero() {
		c.expiry.Reset(time.Until(expiryTime))
	}
}
