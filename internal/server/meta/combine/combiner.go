package combine

import (
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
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
	// at most once per preemptionInterval, because the waiting clients must then seal their operations again.
	preemptionMargin   = timing.WANRoundTrip
	preemptionInterval = LeaseTimeout
	// backlogPeriod is how long a new combiner is not replaced while operations wait for its announcement. A series
	// of nearer clients that crash early would otherwise keep those waiting throughout.
	backlogPeriod = 3 * LeaseTimeout

	// A batch is as large as its combiner can receive and commit in targetBatchDuration. It stops renewing
	// its lease after 5 s, so minBatchBytes needs a link of 1 Mbit/s. maxBatchBytes fits one message.
	targetBatchDuration = 2 * LeaseTimeout
	minBatchBytes       = 512 << 10
	maxBatchBytes       = 7 << 20
	maxBatchOperations  = 2048
)

// combiner is the client that the queued operations are sealed for. Its term starts with the commit
// of its own operation as the candidate, and continues with one lease per batch.
type combiner struct {
	id, session uint64
	roundTrip   time.Duration
	announcements
	// isDraining is set once the term is to end. The combiner then applies only what it was already announced to.
	isDraining         bool
	termStart, termEnd time.Time
	// contactTime is when its last request arrived. It sends renewals while it waits for a batch too.
	contactTime    time.Time
	batchByteLimit int64
	// idleTimer retires the combiner if the queue is empty then.
	idleTimer *time.Timer
}

func isMuchNearer(roundTrip, otherRoundTrip time.Duration) bool {
	return otherRoundTrip > 2*roundTrip+preemptionMargin
}

// electCandidate gives a new entry a lease of its own, if there is no combiner or that one is much farther.
func (q *queue) electCandidate(e *entry) {
	if e.isCombiningDisabled || q.candidate != nil {
		return
	}
	if c := q.combiner; c != nil && (c.isDraining || q.needsProbe(e) || !isMuchNearer(e.getRoundTrip(), c.roundTrip) || time.Since(q.preemptedAt) < preemptionInterval) {
		return
	}
	if c := q.combiner; c != nil && len(q.unsealed)+len(c.withheld) > 0 && time.Since(c.termStart) < backlogPeriod {
		return
	}
	q.candidate, e.isCombiningDisabled = e, true
}

// electSuccessor makes a waiting client the candidate, so that the others need not submit again.
func (q *queue) electSuccessor() {
	var successor *entry
	for _, e := range q.unsealed {
		if e.isAwaited() && (successor == nil || isMuchNearer(e.getRoundTrip(), successor.getRoundTrip())) {
			successor = e
		}
	}
	if successor != nil {
		q.promoteUnsealed(successor)
	}
}

// promoteUnsealed makes an entry of q.unsealed the candidate, unless there is one. The queue has no combiner.
func (q *queue) promoteUnsealed(successor *entry) {
	if q.candidate == nil {
		q.electCandidate(successor)
		q.unsealed = slices.DeleteFunc(q.unsealed, func(e *entry) bool { return e == successor })
		q.waiting = append(q.waiting, successor)
		q.dispatchBatch()
	}
}

// shouldStartTermEarly reports whether one operation waits for the candidate's own commit. Its client can seal a copy
// meanwhile, so that the reply to that commit carries it. A longer queue waits for the commit, because a failure would waste many copies.
func (q *queue) shouldStartTermEarly() bool {
	return q.combiner == nil && q.candidate != nil && q.lease != nil && q.lease.owner == q.candidate && !q.isLeaseOverdue &&
		len(q.entries) == 2 && len(q.unsealed) == 1
}

// isTermProvisional reports whether the combiner has yet to commit its own operation. The term ends if that fails.
func (q *queue) isTermProvisional() bool {
	return q.lease != nil && q.lease.owner != nil && q.hasCombiner(q.lease.combinerID)
}

// endCandidacy starts the term of an elected candidate, unless it is the only writer.
func (q *queue) endCandidacy(isElected bool) {
	candidate := q.candidate
	if q.candidate, q.isCandidateDeferred = nil, false; q.combiner != nil {
		q.preemptedAt = time.Now()
	}
	if !isElected || q.combiner == nil && len(q.entries) == 1 {
		return
	}
	q.retireCombiner()
	elected := &combiner{
		id: candidate.request.CandidateId, session: candidate.getSlot().session, roundTrip: candidate.getRoundTrip(),
		announcements: announcements{credit: initialAnnouncementCredit, expectedSlots: map[slotKey]int{}},
		contactTime:   time.Now(), termStart: time.Now(), termEnd: time.Now().Add(termDuration), batchByteLimit: minBatchBytes,
	}
	elected.idleTimer = time.AfterFunc(progressInterval, func() {
		q.tryUpdate(func(q *queue) {
			switch {
			case q.combiner != elected:
			case len(q.entries) > 0:
				elected.idleTimer.Reset(progressInterval)
			case len(elected.expectedSlots) > 0:
				elected.idleTimer.Reset(idleTimeout)
			default:
				q.retireCombiner()
			}
		})
	})
	q.combiner = elected
}

// retireCombiner ends the term, if any. A lease in progress continues, and takeBatch moves the waiting
// operations to q.unsealed.
func (q *queue) retireCombiner() {
	if c := q.combiner; c != nil {
		if c.idleTimer.Stop(); c.timer != nil {
			c.timer.Stop()
		}
		q.releaseWithheld()
		q.combiner = nil
	}
}

// hasCombiner reports whether id is the current combiner's.
func (q *queue) hasCombiner(id uint64) bool { return q.combiner != nil && q.combiner.id == id }

// isCombinable reports whether the current combiner can apply e.
func (q *queue) isCombinable(e *entry) bool {
	return !e.isCombiningDisabled && !e.isConsumed && q.hasCombiner(e.request.Queued.CombinerId)
}

// isCombinerDrained reports whether a draining combiner has no more operations to expect.
func (q *queue) isCombinerDrained() bool {
	c := q.combiner
	return c != nil && c.isDraining && len(c.expectedSlots) == 0 && (q.lease == nil || q.lease.owner != nil) &&
		!slices.ContainsFunc(q.waiting, func(e *entry) bool { return !e.isAnswered && q.isCombinable(e) })
}

// recordCommit adapts the term and the batch size to a lease that the combiner has committed.
func (c *combiner) recordCommit(committed *lease) {
	c.credit = min(c.credit+announcementCreditFactor*len(committed.batch), maxAnnouncementCredit)
	c.contactTime = time.Now()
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
	return time.Now().After(q.combiner.termEnd) || q.hasSingleWriter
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
