package readlease

import (
	"context"
	"time"
)

// WaitForLease returns once the requested lease on object is usable, or its request or renewal has failed. It returns at
// once if there is no request. It waits at most usableDuration for each of the two, and the caller must still use View.
func (c *Cache) WaitForLease(ctx context.Context, object Object) {
	for {
		answered, timeout := c.getPendingAnswer(object)
		if timeout <= 0 {
			return
		}
		select {
		case <-answered:
		case <-time.After(timeout):
			return
		case <-ctx.Done():
			return
		}
	}
}

// getPendingAnswer returns a positive timeout if the shard's next answer can make the lease on object usable.
func (c *Cache) getPendingAnswer(object Object) (answered <-chan struct{}, timeout time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	e, ok := c.entries.Peek(object)
	if !ok || !c.isEnabled || c.isClosed || !e.acceptsFacts() {
		return nil, 0
	}
	s := c.getShard(object)
	switch {
	case !e.isGranted:
		timeout = usableDuration - time.Since(e.requestTime)
	case s.hasRenewalFailed || s.getRemainingTime(c.readClocks()) > 0:
		return nil, 0
	default:
		s.recordUse()
		timeout = usableDuration
	}
	if s.answered == nil {
		s.answered = make(chan struct{})
	}
	return s.answered, timeout
}

func (s *shard) notifyWaiters() {
	if s.answered != nil {
		close(s.answered)
		s.answered = nil
	}
}

func (s *shard) recordRenewalFailure() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasRenewalFailed = true
	s.notifyWaiters()
}
