package progress

import (
	"context"
	"sync"
	"time"
)

type timerKey struct{}

// Context is the result of WithTimeout. It creates its runtime timer only once Done is called, so a Waiter needs none.
type Context struct {
	context.Context
	timer Timer

	mutex sync.Mutex
	// err is set once Err has seen the end, or by Cancel.
	err error
	// cancelable is nil until the first wait. Value hides it, so that derived contexts take their error from Err.
	cancelable context.Context
	cancel     context.CancelFunc
	expiry     *time.Timer
	// waiter, if not nil, is signalled at the end.
	waiter *Waiter
}

// WithTimeout returns a context that ends with context.DeadlineExceeded after timeout without progress. With a negative
// timeout it ends only with parent, but still records progress. The context's Deadline is that of parent.
func WithTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	c := new(Context)
	c.Initialize(parent, timeout)
	return c, c.Cancel
}

// Initialize is WithTimeout for a zero Context that is part of another value.
func (c *Context) Initialize(parent context.Context, timeout time.Duration) {
	now := time.Now()
	c.Context, c.timer = parent, Timer{parent: GetTimer(parent), timeout: timeout, startTime: now, progressTime: now}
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
		if expiryTime := t.getExpiryTime(); time.Until(expiryTime) > 0 && (!hasDeadline || expiryTime.Before(deadline)) {
			deadline, hasDeadline = expiryTime, true
		}
	}
	return deadline, hasDeadline
}

// GetExpiryTime returns the time from which ctx can end without a signal to its Waiter, or zero. It accepts any context.
func GetExpiryTime(ctx context.Context) time.Time {
	if c := getExpiringContext(ctx); c != nil {
		return c.timer.getExpiryTime()
	}
	return time.Time{}
}

// getExpiringContext returns nil unless ctx itself is a result of WithTimeout that can expire.
func getExpiringContext(ctx context.Context) *Context {
	if c, ok := ctx.(*Context); ok && c.timer.timeout >= 0 {
		return c
	}
	return nil
}

// Value implements context.Context.
func (c *Context) Value(key any) any {
	if key == (timerKey{}) {
		return &c.timer
	}
	return c.Context.Value(key)
}

// Done implements context.Context.
func (c *Context) Done() <-chan struct{} { return c.getCancelable(true).Done() }

// AfterFunc lets package context cancel derived contexts without a goroutine for each.
func (c *Context) AfterFunc(f func()) (stop func() bool) {
	return context.AfterFunc(c.getCancelable(true), f)
}

// Err implements context.Context.
func (c *Context) Err() error {
	err := c.Context.Err()
	if c.timer.timeout < 0 {
		return err
	}
	if expiryTime := c.timer.getExpiryTime(); err == nil && !expiryTime.IsZero() && time.Until(expiryTime) <= 0 {
		err = context.DeadlineExceeded
	}
	return c.recordEnd(err)
}

// Cancel is the cancel function of WithTimeout.
func (c *Context) Cancel() {
	if c.timer.stop(); c.timer.timeout >= 0 {
		_ = c.recordEnd(context.Canceled)
	}
}

// recordEnd ends the context unless err is nil, and returns its first error.
func (c *Context) recordEnd(err error) error {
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
	c.waiter.Signal()
	return err
}

// replaceWaiter fails unless previous is the current waiter, or if the context has ended.
func (c *Context) replaceWaiter(previous, next *Waiter) (isReplaced bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isReplaced = c.waiter == previous && c.err == nil; isReplaced {
		c.waiter = next
	}
	return isReplaced
}

func (c *Context) getCancelable(needsTimer bool) context.Context {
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

func (c *Context) checkExpiry() {
	_ = c.Err()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if expiryTime := c.timer.getExpiryTime(); c.err == nil && !expiryTime.IsZero() {
		c.expiry.Reset(time.Until(expiryTime))
	}
}
