package fragment

import (
	"context"
	"time"
)

// semaphore is a mutex that may be held during I/O, which a sync.Mutex in a synctest bubble may not.
type semaphore chan struct{}

func (s semaphore) acquire() { s <- struct{}{} }
func (s semaphore) release() { <-s }

// signal wakes a background task.
type signal chan struct{}

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// wait returns after a notification, the timeout or the end of ctx.
func (s signal) wait(ctx context.Context, timeout time.Duration) error {
	select {
	case <-s:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return ctx.Err()
}
