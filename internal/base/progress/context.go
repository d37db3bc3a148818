package progress

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

type timerKey struct{}

// Context is the result of WithTimeout. It has no channel, runtime timer or registration with its parent until Done is
// called, which a Waiter does not.
type Context struct {
	context.Context
	timer Timer
	// err is set once the end has been seen, or by Cancel.
	err atomic.Pointer[error]
	// waiter, if not nil, is signalled at the end.
	waiter atomic.Pointer[Waiter]
	// channel is nil until a caller needs it.
	channel atomic.Pointer[doneChannel]
}

// doneChannel is the part of a Context that Done needs.
type doneChannel struct {
	mutex sync.Mutex
	// Value hides cancelable, so that derived contexts take their error from Err.
	cancelable context.Context
	cancel     context.CancelFunc
	expiry     *time.Timer
}

// WithTimeout returns a context that ends with context.DeadlineExceeded after timeout without progress. With a negative
// timeout it ends only with parent, but still records progress. The context's Deadline is that of parent.
func WithTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	c := new(Context)
	c.Initialize(parent, timeout, time.Now())
	return c, c.Cancel
}

// Initialize is WithTimeout for a zero Context that is part of another value.
func (c *Context) Initialize(parent context.Context, timeout time.Duration, now time.Time) {
	c.Context, c.timer.parent, c.timer.timeout, c.timer.creationTime = parent, GetTimer(parent), timeout, now
}

// GetTimer returns the innermost Timer of ctx, or nil.
func GetTimer(ctx context.Context) *Timer {
	if c, isOwn := ctx.(*Context); isOwn {
		return &c.timer
	}
	t, _ := ctx.Value(timerKey{}).(*Timer)
	return t
}

// GetDeadline returns when ctx ends if there is no progress after now.
func GetDeadline(ctx context.Context, now time.Time) (deadline time.Time, hasDeadline bool) {
	canExpire := false
	for c, isOwn := ctx.(*Context); isOwn && !canExpire; c, isOwn = c.Context.(*Context) {
		canExpire = c.timer.timeout >= 0
	}
	if !canExpire && ctx.Done() == nil { // context.WithoutCancel keeps values, and so the timers.
		return time.Time{}, false
	}
	deadline, hasDeadline = ctx.Deadline()
	for t := GetTimer(ctx); t != nil; t = t.parent {
		if expiryTime := t.getExpiryTime(); expiryTime.After(now) && (!hasDeadline || expiryTime.Before(deadline)) {
			deadline, hasDeadline = expiryTime, true
		}
	}
	return deadline, hasDeadline
}

// CheckExpiry returns ctx.Err as of now, and the time from which ctx can end without a signal to its Waiter, or zero.
// It accepts any context.
func CheckExpiry(ctx context.Context, now time.Time) (expiryTime time.Time, err error) {
	c, isOwn := ctx.(*Context)
	if !isOwn {
		return time.Time{}, ctx.Err()
	}
	if expiryTime, err = CheckExpiry(c.Context, now); c.timer.timeout < 0 {
		return expiryTime, err
	}
	own := c.timer.getExpiryTime()
	switch {
	case err != nil:
		c.recordEnd(new(err))
	case own.IsZero():
	case !own.After(now):
		c.recordEnd(&context.DeadlineExceeded)
	case expiryTime.IsZero() || own.Before(expiryTime):
		expiryTime = own
	}
	if first := c.err.Load(); first != nil {
		return expiryTime, *first
	}
	return expiryTime, nil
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
	_, err := CheckExpiry(c, time.Now())
	return err
}

// Cancel is the cancel function of WithTimeout.
func (c *Context) Cancel() {
	if c.timer.timeout >= 0 {
		c.recordEnd(&context.Canceled)
	}
	c.timer.isStopped.Store(true)
}

// recordEnd ends the context, unless it has ended.
func (c *Context) recordEnd(err *error) {
	if !c.err.CompareAndSwap(nil, err) {
		return
	}
	if d := c.channel.Load(); d != nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.close()
	}
	c.waiter.Load().Signal()
}

// close needs the mutex.
func (d *doneChannel) close() {
	if d.expiry != nil {
		d.expiry.Stop()
	}
	if d.cancel != nil {
		d.cancel()
	}
}

func (c *Context) getCancelable(needsTimer bool) context.Context {
	if c.timer.timeout < 0 {
		return c.Context
	}
	if c.channel.Load() == nil {
		c.channel.CompareAndSwap(nil, new(doneChannel))
	}
	d := c.channel.Load()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.cancelable == nil {
		d.cancelable, d.cancel = context.WithCancel(c.Context)
	}
	if c.err.Load() != nil {
		d.close()
	} else if needsTimer && d.expiry == nil {
		d.expiry = time.AfterFunc(time.Until(c.timer.getExpiryTime()), c.handleExpiryTimer)
	}
	return d.cancelable
}

func (c *Context) handleExpiryTimer() {
	_ = c.Err()
	d := c.channel.Load()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if expiryTime := c.timer.getExpiryTime(); c.err.Load() == nil && !expiryTime.IsZero() {
		d.expiry.Reset(time.Until(expiryTime))
	}
}
