// Package progress provides timeouts that do not count the time in which a call's bytes cross a slow link.
package progress

import (
	"sync"
	"time"
)

// Timer is a timeout that progress postpones. Time that is credited to a Timer is also credited to those of its
// enclosing contexts. It is safe for concurrent use, and the methods of a nil Timer do nothing.
type Timer struct {
	parent  *Timer
	timeout time.Duration

	mutex sync.Mutex
	// The timeout counts from progressTime. creditTime is when that last advanced.
	startTime, progressTime, creditTime time.Time
	isStopped                           bool
	// extension is added to timeout.
	extension time.Duration
	// delayed is the channel of WatchDelay until it is signalled, or nil.
	delayed  chan struct{}
	maxDelay time.Duration
}

// getExpiryTime returns zero if the Timer is stopped or has no timeout.
func (t *Timer) getExpiryTime() time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.timeout < 0 || t.isStopped {
		return time.Time{}
	}
	return t.progressTime.Add(t.timeout + t.extension)
}

func (t *Timer) stop() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isStopped = true
}

// WatchDelay returns a channel that delivers one value when Advance has credited maxDelay since the start. t must not be nil.
func (t *Timer) WatchDelay(maxDelay time.Duration) <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.maxDelay, t.delayed = maxDelay, make(chan struct{}, 1)
	return t.delayed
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
	if t.delayed != nil && progressTime.Sub(t.startTime) >= t.maxDelay {
		t.delayed <- struct{}{}
		t.delayed = nil
	}
	t.mutex.Unlock()
	for outer := t.parent; outer != nil; outer = outer.parent {
		outer.mutex.Lock()
		outer.progressTime, outer.creditTime = outer.progressTime.Add(min(credit, now.Sub(outer.progressTime))), now
		outer.mutex.Unlock()
	}
}

// ExtendToNow excludes the time since the last progress from the timeout, for a call that has not been driven meanwhile. It is no progress.
func (t *Timer) ExtendToNow() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.extension = time.Since(t.progressTime)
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
