package combine

import "time"

// recallTimeout is how long a queue keeps its entries if no client answers a recall.
const recallTimeout = 8 * time.Second

// recallWaiters marks the lease as overdue and asks the waiting clients to submit again. They keep their
// positions. The silence may be the leader's own delay, which then holds up their submissions as long as
// the combiner's renewal. Whichever arrives first decides whether the lease ends (journal/overload.md).
func (q *queue) recallWaiters() {
	if q.isLeaseOverdue {
		return
	}
	q.isLeaseOverdue = true
	close(q.recall)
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
	} else if old := q.entries[submitted.getSlot()]; old != nil && old.recall == q.recall {
		q.answerAll(nil)
	}
}

// clearOverdue lets Submit calls wait again.
func (q *queue) clearOverdue() {
	if q.isLeaseOverdue {
		q.isLeaseOverdue, q.recall = false, make(chan struct{})
	}
}

func (q *queue) stopRecallTimer() {
	if q.recallTimer != nil {
		q.recallTimer.Stop()
		q.recallTimer = nil
	}
}
