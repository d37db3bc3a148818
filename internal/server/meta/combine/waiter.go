package combine

// A waiting call has no goroutine or timer of its own.

import (
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// minWaiterScanInterval spaces the scans of a queue for calls that have waited for progressInterval.
const minWaiterScanInterval = timing.Tick

// Call is a request that awaits its reply, as in rpc.Call. Its methods must not block, or use the Coordinator.
type Call[Response any] interface {
	Reply(response *Response, err error)
	ReplyDirectly(response *Response, err error)
	IsAbandoned() bool
	GetDeadline() (deadline time.Time, hasDeadline bool)
}

// waiter is a Submit call.
type waiter struct {
	call      Call[wire.SubmitResponse]
	startTime time.Time
}

// isLive reports whether the client still waits for the reply.
func (w waiter) isLive() bool {
	deadline, hasDeadline := w.call.GetDeadline()
	return !w.call.IsAbandoned() && (!hasDeadline || time.Now().Before(deadline))
}

// addWaiter replies at once if e has its answer, or during a recall.
func (q *queue) addWaiter(e *entry, call Call[wire.SubmitResponse]) {
	if e.isArriving = false; e.isAnswered {
		call.Reply(e.response, e.err)
		return
	}
	if e.waiters = append(e.waiters, waiter{call, time.Now()}); q.isLeaseOverdue {
		q.endWaits(e, len(e.waiters), q.recallID)
	} else {
		q.startWaiterTimer(progressInterval)
	}
}

// endWaits tells the first count calls of e to submit again. e keeps its position.
func (q *queue) endWaits(e *entry, count int, recallID uint64) {
	for _, w := range e.waiters[:count] {
		e.recallID = recallID
		w.call.Reply(&wire.SubmitResponse{InProgress: q.isProgressing(), RecallId: recallID}, nil)
	}
	e.waiters = slices.Delete(e.waiters, 0, count)
}

// batchWaiter is an AwaitBatch call.
type batchWaiter struct {
	call      Call[wire.AwaitBatchResponse]
	request   *wire.AwaitBatchRequest
	startTime time.Time
}

// setBatchWaiter answers the previous call, which the combiner has repeated.
func (q *queue) setBatchWaiter(call Call[wire.AwaitBatchResponse], request *wire.AwaitBatchRequest) {
	q.answerBatchWaiter()
	q.batchWaiter = &batchWaiter{call, request, time.Now()}
	q.startWaiterTimer(progressInterval)
}

// updateBatchWaiter answers the call once the combiner has a batch or is retired.
func (q *queue) updateBatchWaiter() {
	if w := q.batchWaiter; w != nil {
		if next := q.getNextGrant(w.request.CombinerId, w.request.LastLease); next == nil || next.Lease != 0 {
			q.answerBatchWaiter()
		}
	}
}

func (q *queue) answerBatchWaiter() {
	if w := q.batchWaiter; w != nil {
		q.batchWaiter = nil
		response := &wire.AwaitBatchResponse{Next: q.getNextGrant(w.request.CombinerId, w.request.LastLease)}
		q.dueReplies = append(q.dueReplies, func() { w.call.Reply(response, nil) })
	}
}

// startWaiterTimer does nothing if the timer is running, because it is then due no later.
func (q *queue) startWaiterTimer(delay time.Duration) {
	if q.waiterTimer == nil {
		q.waiterTimer = time.AfterFunc(delay, func() { q.tryUpdate((*queue).endOldWaits) })
	}
}

// endOldWaits answers the calls that have waited for progressInterval, and starts the timer for the others.
func (q *queue) endOldWaits() {
	now := time.Now()
	nextDelay, hasWaiters := progressInterval, false
	isYoung := func(startTime time.Time) bool {
		remaining := progressInterval - now.Sub(startTime)
		if remaining > 0 {
			nextDelay, hasWaiters = min(nextDelay, remaining), true
		}
		return remaining > 0
	}
	for _, e := range q.entries {
		count := 0
		for count < len(e.waiters) && !isYoung(e.waiters[count].startTime) {
			count++
		}
		q.endWaits(e, count, 0)
	}
	if q.batchWaiter != nil && !isYoung(q.batchWaiter.startTime) {
		q.answerBatchWaiter()
	}
	if q.waiterTimer = nil; hasWaiters {
		q.startWaiterTimer(max(nextDelay, minWaiterScanInterval))
	}
}

// answeredCalls are the calls of an entry that has left the queue.
type answeredCalls struct {
	waiters  []waiter
	response *wire.SubmitResponse
	err      error
}

// unlockAndReply sends the replies of an update. The combiner's is first, so that it works on the next batch while the
// clients of the last one are answered.
func (q *queue) unlockAndReply() {
	dueReplies, answered := q.dueReplies, q.answered
	q.dueReplies, q.answered = nil, nil
	q.mutex.Unlock()
	for _, send := range dueReplies {
		send()
	}
	if len(answered) <= maxInlineBatchOperations {
		sendAnswers(answered, Call[wire.SubmitResponse].Reply)
		return
	}
	// An executor that wrote these would not read the combiner's commit, or wake the writer of its grant, for milliseconds.
	go sendAnswers(answered, Call[wire.SubmitResponse].ReplyDirectly)
}

func sendAnswers(answered []answeredCalls, reply func(Call[wire.SubmitResponse], *wire.SubmitResponse, error)) {
	for _, calls := range answered {
		for _, w := range calls.waiters {
			reply(w.call, calls.response, calls.err)
		}
	}
}
