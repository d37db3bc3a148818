package combine

import (
	"time"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// idleTimeout is how long a combiner waits on an empty queue. It counts from the arrival of its
	// AwaitBatch call, which an overloaded leader delays as much as the next submissions.
	idleTimeout = 200 * time.Millisecond
	// termDuration is how long a client combines for others after an operation of its own.
	termDuration = 30 * time.Second
	// singleWriterTimeout is how long all operations must come from one slot before it returns to direct commits.
	singleWriterTimeout = 500 * time.Millisecond
	// A client replaces a combiner whose round trip exceeds twice its own plus preemptionMargin. That happens
	// at most once per preemptionInterval, because all waiting clients must then seal their operations again.
	preemptionMargin   = 5 * time.Millisecond
	preemptionInterval = time.Second

	// A batch is as large as its combiner can receive and commit in targetBatchDuration. It stops renewing
	// its lease after 5 s, so minBatchBytes needs a link of 1 Mbit/s. maxBatchBytes fits one message.
	targetBatchDuration = 2 * time.Second
	minBatchBytes       = 512 << 10
	maxBatchBytes       = 7 << 20
	maxBatchOperations  = 2048
)

// combiner is the client that the queued operations are sealed for. Its term starts with a lease for its
// own operation, and continues with one lease per batch.
type combiner struct {
	id, session uint64
	roundTrip   time.Duration
	// firstEntry is the combiner's own operation until that has been committed.
	firstEntry *entry
	// isAnnounced is set once another client has been told the ID.
	isAnnounced    bool
	termEnd        time.Time
	batchByteLimit int64
	// changed is closed and replaced when the combiner gets a batch or is retired.
	changed chan struct{}
	// idleTimer retires the combiner if the queue is empty then.
	idleTimer *time.Timer
}

func (c *combiner) notifyWaiters() {
	close(c.changed)
	c.changed = make(chan struct{})
}

// electCombiner makes the client of a new entry the combiner, if there is none or that one is much farther.
func (q *queue) electCombiner(candidate *entry) {
	if candidate.isSolo {
		return
	}
	if current := q.combiner; current != nil {
		if current.roundTrip <= 2*candidate.getRoundTrip()+preemptionMargin || time.Since(q.preemptedAt) < preemptionInterval {
			return
		}
		q.preemptedAt = time.Now()
		q.retireCombiner()
	}
	elected := &combiner{
		id: candidate.request.CandidateId, session: candidate.getSlot().session, roundTrip: candidate.getRoundTrip(),
		firstEntry: candidate, termEnd: time.Now().Add(termDuration), batchByteLimit: minBatchBytes, changed: make(chan struct{}),
	}
	elected.idleTimer = time.AfterFunc(progressInterval, func() {
		q.coordinator.updateQueue(q.key, false, func(q *queue) {
			if q.combiner == elected && len(q.entries) == 0 {
				q.retireCombiner()
			} else if q.combiner == elected {
				elected.idleTimer.Reset(progressInterval)
			}
		})
	})
	q.combiner, candidate.isSolo = elected, true
}

// retireCombiner ends the term, if any. A lease in progress continues, and takeBatch returns the waiting
// operations to their clients.
func (q *queue) retireCombiner() {
	if c := q.combiner; c != nil {
		c.idleTimer.Stop()
		c.notifyWaiters()
		q.combiner = nil
	}
}

// hasCombiner reports whether id is the current combiner's.
func (q *queue) hasCombiner(id uint64) bool { return q.combiner != nil && q.combiner.id == id }

// announceCombiner returns the response that makes a client submit again, sealed for the current combiner.
func (q *queue) announceCombiner() *wire.SubmitResponse {
	if q.combiner == nil {
		return &wire.SubmitResponse{}
	}
	q.combiner.isAnnounced = true
	return &wire.SubmitResponse{CombinerId: q.combiner.id}
}

// recordCommit adapts the term and the batch size to a lease that the combiner has committed.
func (c *combiner) recordCommit(committed *lease) {
	c.firstEntry = nil
	c.idleTimer.Reset(progressInterval)
	var batchBytes int64
	for _, e := range committed.batch {
		batchBytes += e.getSize()
		// A slow combiner's term ends although it keeps writing.
		if e.getSlot().session == c.session && committed.duration < targetBatchDuration/4 {
			c.termEnd = time.Now().Add(termDuration)
		}
	}
	// The limit falls only after a batch that took longer than the target. So a delay that does not depend on
	// the size, like that of a busy leader, does not lower the throughput further.
	affordableBytes := batchBytes * int64(targetBatchDuration) / int64(max(committed.duration, 1))
	c.batchByteLimit = min(max(affordableBytes, minBatchBytes), maxBatchBytes)
}

// isTermOver reports whether the combiner, which has just committed, is no longer needed or due to leave.
func (q *queue) isTermOver() bool {
	c := q.combiner
	return !c.isAnnounced || time.Now().After(c.termEnd) || q.hasSingleWriter
}

// getNextGrant returns the batch that follows lastLease for the combiner with the given ID. The grant is
// empty if there is no batch yet, and nil if the term has ended.
func (q *queue) getNextGrant(combinerID, lastLease uint64) *wire.Grant {
	switch held := q.lease; {
	case held != nil && held.owner == nil && held.combinerID == combinerID && held.grant.Lease != lastLease:
		return held.grant
	case q.hasCombiner(combinerID):
		return &wire.Grant{}
	}
	return nil
}
