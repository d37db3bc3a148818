package combine

import (
	"math/rand/v2"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// recallTimeout is how long a queue keeps its entries if no client answers a recall.
	recallTimeout = 8 * time.Second

	// When the lease of a long queue expires, all its clients submit again at once, which can delay the next
	// combiner as much. So if the holder proves to have been only late, leases last for extendedLeaseTimeout
	// during extensionPeriod (journal/scale.md). A crash does not extend them.
	longQueueLength      = 256
	extendedLeaseTimeout = 5 * LeaseTimeout
	extensionPeriod      = 30 * time.Second
)

// getLeaseTimeout returns how long a lease lasts without a renewal.
func (q *queue) getLeaseTimeout() time.Duration {
	if time.Since(q.extendedAt) < extensionPeriod {
		return extendedLeaseTimeout
	}
	return LeaseTimeout
}

// recallWaiters marks the lease as overdue and asks the waiting clients to submit again. They keep their
// positions. The silence may be the leader's own delay, which then holds up their submissions as long as
// the combiner's renewal. Whichever arrives first decides whether the lease ends (journal/overload.md).
func (q *queue) recallWaiters() {
	if q.isLeaseOverdue {
		return
	}
	q.isLeaseOverdue = true
	q.recallID, q.recalledAt = rand.Uint64()|1, time.Now()
	for _, e := range q.entries {
		q.endWaits(e, len(e.waiters), q.recallID)
	}
	q.stopRecallTimer()
	var timer *time.Timer
	timer = time.AfterFunc(recallTimeout, func() {
		q.coordinator.updateQueue(q.key, false, func(q *queue) {
			switch {
			case q.recallTimer != timer:
			case q.isLeaseOverdue:
				q.answerAll(nil)
			default:
				q.stopRecallTimer()
				q.dispatchBatch()
			}
		})
	})
	q.recallTimer = timer
}

// observeSubmission ends an overdue lease if submitted answers its recall. The queue is dropped, because
// other clients may have stopped with the combiner, and only live ones submit again.
func (q *queue) observeSubmission(submitted *entry) {
	if !q.isLeaseOverdue {
		q.stopRecallTimer()
	} else if q.isRecallAnswer(submitted) {
		if len(q.entries) >= longQueueLength {
			q.expiredLease, q.expiredAt = q.lease, time.Now()
		}
		if q.hasCombinerStopped() {
			q.retireCombiner()
		}
		q.dropEntries(nil)
	}
}

// isRecallAnswer reports whether submitted was sent after its client had received the current recall. A client sends
// copies of a slow request, and one of those can arrive at any time.
func (q *queue) isRecallAnswer(submitted *entry) bool {
	if id := submitted.request.RecallId; id != nil {
		return *id == q.recallID
	}
	old := q.entries[submitted.getSlot()]
	return old != nil && old.recallID == q.recallID
}

// hasCombinerStopped reports whether the combiner holds the expired lease, or has fallen silent together with its holder.
// Otherwise the copies that are sealed for it stay valid.
func (q *queue) hasCombinerStopped() bool {
	c, owner := q.combiner, q.lease.owner
	return c != nil && (owner == nil || owner.getSlot().session == c.session || q.recalledAt.Sub(c.contactTime) > LeaseTimeout/2)
}

// observeLateRenewal extends the next leases if that would have saved the expired lease that request names.
func (q *queue) observeLateRenewal(request *wire.LeaseRequest) {
	if l := q.expiredLease; l != nil && !request.Release && l.isNamedBy(request) && time.Since(q.expiredAt) < extendedLeaseTimeout-LeaseTimeout {
		q.extendedAt = time.Now()
	}
}

// clearOverdue lets Submit calls wait again.
func (q *queue) clearOverdue() { q.isLeaseOverdue = false }

func (q *queue) stopRecallTimer() {
	if q.recallTimer != nil {
		q.recallTimer.Stop()
		q.recallTimer = nil
	}
}
