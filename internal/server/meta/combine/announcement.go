package combine

import (
	"cmp"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// An operation can be sealed for only four combiners, and then takes a lease of its own. So a combiner is announced
// to few operations at first, and to more as it commits.
const (
	initialAnnouncementCredit = 32
	// announcementCreditFactor is the credit that a combiner gains for each operation that it commits.
	announcementCreditFactor = 4
	maxAnnouncementCredit    = 1 << 20
	// maxResubmissionTimeout bounds the wait for a client that reports a long round trip.
	maxResubmissionTimeout = 2 * LeaseTimeout
)

// announcements limits the operations that are asked to seal a copy for one combiner.
type announcements struct {
	credit int
	// withheld holds the entries of queue.unsealed for which canSealCopy was false.
	withheld []*entry
	// lastRefill is the credit that was last added because the announced clients did not submit again.
	lastRefill int
	// expectedSlots holds the operations that have left the queue, and that their clients are to submit again, with
	// their next copy counts. expectedCopies is the histogram of those.
	expectedSlots  map[slotKey]int
	expectedCopies copyHistogram
	// timer ends the wait for those at deadline. It is nil while it is not running.
	timer    *time.Timer
	deadline time.Time
}

// isExpectingCopies reports whether clients are sealing copies that a change of the combiner would waste.
func (q *queue) isExpectingCopies() bool {
	return q.combiner != nil && len(q.combiner.expectedSlots) > 0
}

// updateUnsealed ends a term that has drained, and answers the entries of q.unsealed that need not wait any longer.
func (q *queue) updateUnsealed() {
	if q.isLoading {
		return // It needs the result of the dispatch.
	}
	if q.isCandidateDeferred && !q.isExpectingCopies() {
		q.waiting, q.isCandidateDeferred = append(q.waiting, q.candidate), false
		q.dispatchBatch()
	}
	if q.isCombinerDrained() {
		q.retireCombiner()
		q.electSuccessor()
	}
	if q.shouldStartTermEarly() {
		q.endCandidacy(true)
	}
	switch c := q.combiner; {
	case len(q.unsealed) == 0 || q.candidate != nil:
	case c == nil:
		// Only live clients submit again, and the first becomes the candidate.
		for _, e := range q.unsealed {
			q.removeEntry(e, &wire.SubmitResponse{}, nil)
		}
		q.unsealed = nil
	case !c.isDraining && !q.isLeaseOverdue:
		q.announceCombiner()
	}
}

// announceCombiner makes clients submit again, sealed for the current combiner. Those with the fewest copies left are first.
func (q *queue) announceCombiner() {
	c := q.combiner
	if c.credit > 0 && c.credit < len(q.unsealed) {
		slices.SortStableFunc(q.unsealed, func(a, b *entry) int {
			return cmp.Compare(b.request.Queued.CopyNumber, a.request.Queued.CopyNumber)
		})
	}
	for ; len(q.unsealed) > 0 && c.credit > 0; q.unsealed[0], q.unsealed = nil, q.unsealed[1:] {
		e := q.unsealed[0]
		if e.isAwaited() {
			if !q.canSealCopy(e) {
				c.withheld = append(c.withheld, e)
				continue
			}
			c.credit--
			q.expectResubmission(e, e.getCopyCount()+1)
		}
		q.removeEntry(e, &wire.SubmitResponse{CombinerId: c.id}, nil)
	}
	if len(q.unsealed)+len(c.withheld) > 0 && c.timer == nil {
		q.extendResubmissionDeadline(idleTimeout)
	}
}

// releaseWithheld makes announceCombiner consider the withheld entries again.
func (q *queue) releaseWithheld() {
	if c := q.combiner; c != nil && len(c.withheld) > 0 {
		q.unsealed, c.withheld = append(slices.DeleteFunc(c.withheld, func(e *entry) bool { return e.isAnswered }), q.unsealed...), nil
	}
}

// expectResubmission keeps the combiner's term open for an entry that is about to return to its client.
func (q *queue) expectResubmission(e *entry, copyCount int) {
	c := q.combiner
	c.removeExpectedSlot(e.getSlot())
	c.expectedSlots[e.getSlot()] = min(copyCount, maxCopyCount)
	c.expectedCopies[min(copyCount, maxCopyCount)]++
	q.extendResubmissionDeadline(min(idleTimeout+2*e.getRoundTrip(), maxResubmissionTimeout))
}

func (a *announcements) removeExpectedSlot(slot slotKey) (wasExpected bool) {
	copyCount, wasExpected := a.expectedSlots[slot]
	if wasExpected {
		delete(a.expectedSlots, slot)
		a.expectedCopies[copyCount]--
	}
	return wasExpected
}

func (q *queue) extendResubmissionDeadline(timeout time.Duration) {
	c := q.combiner
	if deadline := time.Now().Add(timeout); deadline.After(c.deadline) {
		c.deadline = deadline
	}
	if c.timer != nil {
		c.timer.Reset(time.Until(c.deadline))
		return
	}
	c.timer = time.AfterFunc(time.Until(c.deadline), func() {
		q.tryUpdate(func(q *queue) {
			if q.combiner != c || time.Now().Before(c.deadline) {
				return
			}
			c.timer = nil
			clear(c.expectedSlots)
			c.expectedCopies = copyHistogram{}
			q.releaseWithheld()
			if c.credit == 0 && q.lease == nil { // No commit is going to add credit.
				c.lastRefill = min(max(2*c.lastRefill, initialAnnouncementCredit), maxAnnouncementCredit)
				c.credit = c.lastRefill
			}
		})
	})
}
