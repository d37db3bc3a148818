package combine

// An operation that has wasted its last copy takes a lease of its own, which blocks the file for a round trip. Faults that follow
// each other closely would bring a whole backlog to that, and the file would then need minutes. So only a few operations
// at a time may have their last copy, and only a few more the one before. The others wait, which wastes nothing.

import "time"

const (
	// maxCopyCount is the number of copies that a client seals of one operation.
	maxCopyCount = 4
	// maxProvisionalCopyCount of those may be for a combiner that has not committed yet.
	maxProvisionalCopyCount = 2
	// maxSoloDuration bounds the leases that the operations with their last copy can need after a fault.
	maxSoloDuration = 2 * time.Second
	// soloLeaseOverhead is what such a lease takes beside its round trip.
	soloLeaseOverhead = 10 * time.Millisecond
	minLastCopyCount  = 8
	// The limit on operations with one copy left is a multiple of that on last copies. It rises by one step for each
	// spareCopyInterval without a failure, so it passes what the faults have left behind soon after they end.
	spareCopyInterval  = 250 * time.Millisecond
	maxSpareCopyFactor = 20
	// lastCopyDelay is how long a long queue must work before it risks last copies. Between denser faults, their leases
	// would take all the time, and the faults would then use up their last drafts too.
	lastCopyDelay = 3 * time.Second
)

// copyHistogram counts operations by their getCopyCount.
type copyHistogram [maxCopyCount + 1]int

// getCopyCount returns how many of its copies the operation has used, including its client's own drafts.
func (e *entry) getCopyCount() int { return int(min(e.request.Queued.CopyNumber, maxCopyCount)) }

// countCopies records that e has entered or left the queue. A handover would waste another copy and restart lastCopyDelay, so
// the shard does not return to its preferred leader while an operation has at most one left.
func (q *queue) countCopies(e *entry, delta int) {
	if q.queuedCopies[e.getCopyCount()] += delta; e.getCopyCount() >= maxCopyCount-1 {
		q.coordinator.replica.AddTakeoverRefusals(int64(delta))
	}
}

// canSealCopy reports whether the current combiner may be announced to e. An operation waits only for those with fewer
// copies left, so none starves once the faults end.
func (q *queue) canSealCopy(e *entry) bool {
	if e.getCopyCount() >= maxProvisionalCopyCount && q.isTermProvisional() {
		return false
	}
	limit := max(int(maxSoloDuration/(e.getRoundTrip()+soloLeaseOverhead)), minLastCopyCount)
	stableDuration := q.combiner.contactTime.Sub(q.failureTime) // A leader that is cut off hears from no combiner.
	countOperations := func(copyCount int) int { return q.queuedCopies[copyCount] + q.combiner.expectedCopies[copyCount] }
	switch e.getCopyCount() + 1 {
	case maxCopyCount:
		return countOperations(maxCopyCount) < limit && (len(q.entries) <= limit || stableDuration >= lastCopyDelay)
	case maxCopyCount - 1:
		return countOperations(maxCopyCount)+countOperations(maxCopyCount-1) < limit*min(2+int(stableDuration/spareCopyInterval), maxSpareCopyFactor)
	}
	return true
}
