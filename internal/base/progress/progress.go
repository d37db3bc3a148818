// Package progress provides timeouts that do not count the time in which a call's bytes cross a slow link.
package progress

import (
	"sync"
	"sync/atomic"
	"time"
)

// Timer is a timeout that progress postpones. Time that is credited to a Timer is also credited to those of its
// enclosing contexts. It is safe for concurrent use, and the methods of a nil Timer do nothing.
type Timer struct {
	parent       *Timer
	timeout      time.Duration
	creationTime time.Time
	// extension is added to timeout.
	extension atomic.Int64
	// credits is nil until the first, which most calls never get.
	credits   atomic.Pointer[timerCredits]
	isStopped atomic.Bool
}

// timerCredits is the part of a Timer that progress changes.
type timerCredits struct {
	mutex sync.Mutex
	State
	// delayed is the channel of WatchDelay until it is signalled, or nil.
	delayed  chan struct{}
	maxDelay time.Duration
}

// lockCredits returns the credits with their mutex locked.
func (t *Timer) lockCredits() *timerCredits {
	if t.credits.Load() == nil {
		t.credits.CompareAndSwap(nil, &timerCredits{State: State{StartTime: t.creationTime, ProgressTime: t.creationTime}})
	}
	credits := t.credits.Load()
	credits.mutex.Lock()
	return credits
}

// getExpiryTime returns zero if the Timer is stopped or has no timeout.
func (t *Timer) getExpiryTime() time.Time {
	if t.timeout < 0 || t.isStopped.Load() {
		return time.Time{}
	}
	return t.GetState().ProgressTime.Add(t.timeout + time.Duration(t.extension.Load()))
}

// WatchDelay returns a channel that delivers one value when Advance has credited maxDelay since the start. t must not be nil.
func (t *Timer) WatchDelay(maxDelay time.Duration) <-chan struct{} {
	credits := t.lockCredits()
	defer credits.mutex.Unlock()
	credits.maxDelay, credits.delayed = maxDelay, make(chan struct{}, 1)
	return credits.delayed
}

// Advance makes the timeout count from progressTime, unless it already counts from a later time.
func (t *Timer) Advance(progressTime time.Time) {
	if t == nil || !progressTime.After(t.creationTime) {
		return
	}
	credits := t.lockCredits()
	credit := progressTime.Sub(credits.ProgressTime)
	if credit <= 0 || t.isStopped.Load() {
		credits.mutex.Unlock()
		return
	}
	now := time.Now()
	credits.ProgressTime, credits.CreditTime = progressTime, now
	if credits.delayed != nil && progressTime.Sub(credits.StartTime) >= credits.maxDelay {
		credits.delayed <- struct{}{}
		credits.delayed = nil
	}
	credits.mutex.Unlock()
	for outer := t.parent; outer != nil; outer = outer.parent {
		credits = outer.lockCredits()
		credits.ProgressTime, credits.CreditTime = credits.ProgressTime.Add(min(credit, now.Sub(credits.ProgressTime))), now
		credits.mutex.Unlock()
	}
}

// ExtendToNow excludes the time since the last progress from the timeout, for a call that has not been driven meanwhile or
// has waited behind another. It is no progress.
func (t *Timer) ExtendToNow() { t.extension.Store(int64(time.Since(t.GetState().ProgressTime))) }

// Restart moves the start time to the last progress, for a call that has waited before the request that it sends next.
func (t *Timer) Restart() {
	if t == nil {
		return
	}
	credits := t.lockCredits()
	defer credits.mutex.Unlock()
	credits.StartTime = credits.ProgressTime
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
	if t.credits.Load() == nil {
		return State{StartTime: t.creationTime, ProgressTime: t.creationTime}
	}
	credits := t.lockCredits()
	defer credits.mutex.Unlock()
	return credits.State
}
