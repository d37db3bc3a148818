// Package reservation lets a client that keeps losing a race to nearer ones win it: the leader delays other sessions'
// requests meanwhile. A reservation affects only the order of proposals, so it is not replicated, and losing one is
// safe. See journal/contended-inodes.md.
package reservation

import (
	"context"
	"time"

	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/base/timing"
)

const (
	// A reservation lasts for baseTimeout and its owner's two round trips. maxTimeout bounds the delay that a crash causes.
	baseTimeout = timing.QueueLeaseTimeout
	maxTimeout  = 5 * baseTimeout
	// Beyond maxCount, a request reserves nothing.
	maxCount = 4096
)

// Table holds at most one reservation per key. The zero value is empty.
type Table[Key comparable] struct {
	mutex failstop.Mutex
	byKey map[Key]*reservation
}

type reservation struct {
	session uint64
	timer   *time.Timer
	ended   chan struct{}
}

// FindConflict returns a channel that is closed when another session's reservation of key ends, or nil if there is none.
func (t *Table[Key]) FindConflict(key Key, session uint64) <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current := t.byKey[key]; current != nil && current.session != session {
		return current.ended
	}
	return nil
}

// AwaitRelease returns once ctx or another session's reservation of key has ended. It does not wait for
// the next one, so a request is delayed by at most maxTimeout.
func (t *Table[Key]) AwaitRelease(ctx context.Context, key Key, session uint64) {
	if ended := t.FindConflict(key, session); ended != nil {
		select {
		case <-ended:
		case <-ctx.Done():
		}
	}
}

// TryReserve reserves key for session, unless it is reserved already.
func (t *Table[Key]) TryReserve(key Key, session uint64, roundTripMicroseconds uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byKey == nil {
		t.byKey = map[Key]*reservation{}
	}
	if t.byKey[key] == nil && len(t.byKey) < maxCount {
		timeout := min(baseTimeout+2*time.Duration(roundTripMicroseconds)*time.Microsecond, maxTimeout)
		t.byKey[key] = &reservation{session: session, timer: time.AfterFunc(timeout, func() { t.Release(key, session) }), ended: make(chan struct{})}
	}
}

// Release ends session's reservation of key, if any.
func (t *Table[Key]) Release(key Key, session uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current := t.byKey[key]; current != nil && current.session == session {
		current.timer.Stop()
		close(current.ended)
		delete(t.byKey, key)
	}
}
