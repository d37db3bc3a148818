// Package reservation lets a client that keeps losing a race to nearer ones win it: the leader delays other sessions'
// requests meanwhile. A reservation affects only the order of proposals, so it is not replicated, and losing one is
// safe. See journal/contended-inodes.md.
package reservation

import (
	"context"
	"slices"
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
	// successors get the reservation in order.
	successors []*successor
}

// successor is a request that waits in Reserve.
type successor struct {
	session               uint64
	roundTripMicroseconds uint32
	done                  chan struct{}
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
	t.reserveIfFree(key, session, roundTripMicroseconds)
}

// reserveIfFree returns the reservation of key, which is nil if the table is full.
func (t *Table[Key]) reserveIfFree(key Key, session uint64, roundTripMicroseconds uint32) *reservation {
	if t.byKey == nil {
		t.byKey = map[Key]*reservation{}
	}
	if t.byKey[key] == nil && len(t.byKey) < maxCount {
		timeout := min(baseTimeout+2*time.Duration(roundTripMicroseconds)*time.Microsecond, maxTimeout)
		t.byKey[key] = &reservation{session: session, timer: time.AfterFunc(timeout, func() { t.Release(key, session) }), ended: make(chan struct{})}
	}
	return t.byKey[key]
}

// Reserve returns once session has reserved key or called Release, or ctx has ended. Sessions get a key in the order of their calls.
func (t *Table[Key]) Reserve(ctx context.Context, key Key, session uint64, roundTripMicroseconds uint32) {
	t.mutex.Lock()
	current := t.reserveIfFree(key, session, roundTripMicroseconds)
	if current == nil || current.session == session {
		t.mutex.Unlock()
		return
	}
	waiter := &successor{session, roundTripMicroseconds, make(chan struct{})}
	current.successors = append(current.successors, waiter)
	t.mutex.Unlock()
	select {
	case <-waiter.done:
	case <-ctx.Done():
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if current := t.byKey[key]; current != nil {
			current.successors = slices.DeleteFunc(current.successors, func(other *successor) bool { return other == waiter })
		}
	}
}

// Release ends session's reservation of key, or its wait for one, and passes the key to the first session that waits in Reserve.
func (t *Table[Key]) Release(key Key, session uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.byKey[key]
	if current == nil {
		return
	}
	if current.session != session {
		current.endWaits(session)
		return
	}
	current.timer.Stop()
	close(current.ended)
	if delete(t.byKey, key); len(current.successors) == 0 {
		return
	}
	next := t.reserveIfFree(key, current.successors[0].session, current.successors[0].roundTripMicroseconds)
	next.successors = current.successors
	next.endWaits(next.session) // A repeated request must not reserve the key once more after its client has finished.
}

func (r *reservation) endWaits(session uint64) {
	r.successors = slices.DeleteFunc(r.successors, func(waiter *successor) bool {
		if waiter.session == session {
			close(waiter.done)
		}
		return waiter.session == session
	})
}
