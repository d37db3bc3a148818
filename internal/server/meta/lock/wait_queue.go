package lock

import (
	"cmp"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

const (
	// A table is idle after minIdleTimeout and idleRoundTripCount round trips of the last waiter that was woken. That
	// covers its read of the table, its acquisition and its release.
	minIdleTimeout     = timing.Tick / 5
	idleRoundTripCount = 4
	maxIdleTimeout     = 2 * timing.Tick
	maxWakeCount       = 64
	// A session keeps its position for ticketLifetime after the start of its last wait.
	ticketLifetime = 10 * time.Second
	maxTicketCount = 1 << 16
)

// WaitQueues holds the requests that wait for a change of a record, and wakes them in the order in which their sessions
// began to wait for the file. The zero value is empty.
//
// A shard cannot tell which waiters conflict. So a change wakes one whose record has changed. A woken session that gets its
// lock wakes two, which serves n compatible waiters in log n steps. Each idle timeout without a change doubles the number, so
// no waiter depends on the release of a lock that does not conflict with its own. See journal/admission.md.
type WaitQueues struct {
	mutex      failstop.Mutex
	byFile     map[content.FileKey]*waitQueue
	tickets    *simplelru.LRU[ticketKey, *ticket]
	lastNumber uint64
}

type ticketKey struct {
	file    content.FileKey
	session uint64
}

// ticket is a session's position among the waiters of a file. It lasts until the session gets a lock.
type ticket struct {
	number      uint64
	lastUseTime time.Time
	// needsReservation is set from a request for a reservation until one that follows a release.
	needsReservation bool
	// wakingSession is the session whose change has ended the last wait, or 0.
	wakingSession uint64
	// isCanceled is set from Cancel until the next wait.
	isCanceled bool
}

type waitQueue struct {
	// waiters is sorted by ticket number.
	waiters []*Waiter
	// idleTimer is nil unless waiters were woken less than an idle timeout ago.
	idleTimer *time.Timer
}

// Waiter is one request in a queue.
type Waiter struct {
	// Woken receives whether the request is to reserve the file.
	Woken chan bool

	file       content.FileKey
	request    *wire.ReadLocksRequest
	ticket     *ticket
	hasChanged bool
}

// Add must precede the check of request's record, so that no change is missed. Remove must follow.
func (w *WaitQueues) Add(file content.FileKey, request *wire.ReadLocksRequest) *Waiter {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.byFile == nil {
		w.byFile = map[content.FileKey]*waitQueue{}
		w.tickets, _ = simplelru.NewLRU[ticketKey, *ticket](maxTicketCount, nil) // It fails only for a size below 1.
	}
	key, now := ticketKey{file, request.WaiterSession}, time.Now()
	position, _ := w.tickets.Get(key)
	if position == nil || now.Sub(position.lastUseTime) > ticketLifetime {
		w.lastNumber++
		position = &ticket{number: w.lastNumber}
		w.tickets.Add(key, position)
	}
	position.lastUseTime, position.needsReservation = now, position.needsReservation || request.Reserve
	q := w.byFile[file]
	if q == nil {
		q = new(waitQueue)
		w.byFile[file] = q
	}
	waiter := &Waiter{Woken: make(chan bool, 1), file: file, request: request, ticket: position}
	q.waiters = slices.Insert(q.waiters, q.findPosition(position.number+1), waiter)
	// The change has not freed this session's bytes. Those that it has freed may be the next waiter's.
	if position.wakingSession == request.WaitSession {
		w.wakeWaiters(q, 1, false)
	}
	position.wakingSession, position.isCanceled = 0, false
	return waiter
}

// findPosition returns the index of the first waiter whose ticket has at least number.
func (q *waitQueue) findPosition(number uint64) int {
	index, _ := slices.BinarySearchFunc(q.waiters, number, func(waiter *Waiter, number uint64) int { return cmp.Compare(waiter.ticket.number, number) })
	return index
}

// Remove ends the wait of waiter, if it has not been woken.
func (w *WaitQueues) Remove(waiter *Waiter) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if q := w.byFile[waiter.file]; q != nil {
		if index := slices.Index(q.waiters, waiter); index >= 0 {
			q.waiters = slices.Delete(q.waiters, index, index+1)
		}
		if len(q.waiters) == 0 {
			q.stopTimer()
			delete(w.byFile, waiter.file)
		}
	}
}

// Cancel wakes the waiters of session, whose caller has gone. A turn or reservation of theirs would only delay the others.
func (w *WaitQueues) Cancel(file content.FileKey, session uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.tickets != nil {
		if position, _ := w.tickets.Peek(ticketKey{file, session}); position != nil {
			position.isCanceled = true
		}
	}
	if q := w.byFile[file]; q != nil {
		q.waiters = slices.DeleteFunc(q.waiters, func(waiter *Waiter) bool {
			if waiter.request.WaiterSession == session {
				waiter.Woken <- false
			}
			return waiter.request.WaiterSession == session
		})
	}
}

// IsCanceled reports whether Cancel has followed the last wait of the session of waiter, which may have been woken before.
func (w *WaitQueues) IsCanceled(waiter *Waiter) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return waiter.ticket.isCanceled
}

// MarkChanged records that the record of waiter had changed before Add.
func (w *WaitQueues) MarkChanged(waiter *Waiter) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	waiter.hasChanged = true
	if q := w.byFile[waiter.file]; q != nil && q.idleTimer == nil {
		w.wakeWaiters(q, 1, true)
	}
}

// RecordChange follows a change of session's record. isRelease is UpdateLocksRequest.release, and hasLocks is set unless the
// record was deleted. It does not block.
func (w *WaitQueues) RecordChange(file content.FileKey, session uint64, isRelease, hasLocks bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	count := 1
	if hasLocks && w.tickets != nil && w.tickets.Remove(ticketKey{file, session}) {
		count = 2
	}
	if q := w.byFile[file]; q != nil {
		for _, waiter := range q.waiters {
			waiter.hasChanged = waiter.hasChanged || waiter.request.WaitSession == session
		}
		w.wakeWaiters(q, count, isRelease)
	}
}

// wakeWaiters wakes the first count waiters whose records have changed. Only the very first may reserve the file.
func (w *WaitQueues) wakeWaiters(q *waitQueue, count int, isRelease bool) {
	var wokenCount int
	var roundTrip time.Duration
	q.waiters = slices.DeleteFunc(q.waiters, func(waiter *Waiter) bool {
		if wokenCount == count || !waiter.hasChanged {
			return false
		}
		shouldReserve := wokenCount == 0 && waiter.ticket.needsReservation
		if shouldReserve && isRelease {
			waiter.ticket.needsReservation = false
		}
		waiter.ticket.wakingSession = waiter.request.WaitSession
		waiter.Woken <- shouldReserve
		wokenCount, roundTrip = wokenCount+1, time.Duration(waiter.request.RoundTripUs)*time.Microsecond
		return true
	})
	if q.stopTimer(); wokenCount == 0 {
		return
	}
	var timer *time.Timer
	timer = time.AfterFunc(min(minIdleTimeout+idleRoundTripCount*roundTrip, maxIdleTimeout), func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if q.idleTimer == timer {
			w.wakeWaiters(q, min(2*count, maxWakeCount), false)
		}
	})
	q.idleTimer = timer
}

func (q *waitQueue) stopTimer() {
	if q.idleTimer != nil {
		q.idleTimer.Stop()
		q.idleTimer = nil
	}
}
