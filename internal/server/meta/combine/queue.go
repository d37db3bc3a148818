package combine

import (
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

// queue holds the submitted operations of one file.
type queue struct {
	coordinator *Coordinator
	key         content.FileKey

	mutex     sync.Mutex
	isRemoved bool
	// entries holds the waiting entries and those of the lease.
	entries map[slotKey]*entry
	// queuedCopies counts entries.
	queuedCopies copyHistogram
	// waiting is in FIFO order. It can hold answered entries, which dispatchBatch skips.
	waiting []*entry
	// taken is the batch that grantNextLease is forming.
	taken []*entry
	// isLoading is set while a goroutine waits for the state that dispatchBatch needs.
	isLoading bool
	// deferredReplies answer commits after the load, so that they can carry the next batch.
	deferredReplies []func() (send func())
	// dueReplies and answered are sent by unlockAndReply.
	dueReplies []func()
	answered   []answeredCalls
	// unsealed holds the entries that have no copy for the combiner, until it is announced to them.
	unsealed []*entry
	lease    *lease
	linger   linger
	// committedLease is the last lease that ended with a commit.
	committedLease *lease
	// combiner is nil while no queued operation can be combined.
	combiner *combiner
	// candidate is the entry whose client becomes the combiner if it commits, or nil.
	candidate *entry
	// isCandidateDeferred keeps the candidate out of waiting until the copies that were requested for the combiner have arrived.
	isCandidateDeferred bool
	// preemptedAt is when a nearer client last tried to replace a combiner.
	preemptedAt time.Time
	// All operations since lastSlotStart have come from lastSlot.
	lastSlot        slotKey
	lastSlotStart   time.Time
	hasSingleWriter bool
	// failureTime is when the queue was created or dropped, or when a batch last failed.
	failureTime time.Time
	// committedAt is when a lease last ended with a commit.
	committedAt time.Time
	// refusedAt is when an append's lease last ended with NoSpace.
	refusedAt time.Time
	refusals  refusalSeries
	// shareRefusedAt is when a lease's commit last failed with a ShareUnavailableError.
	shareRefusedAt time.Time
	// splitOperationLimit bounds the batches for batchSplitPeriod after splitAt.
	splitOperationLimit int
	splitAt             time.Time
	// probePeriodEnd is until when clients must probe the storage servers before they get a lease.
	probePeriodEnd time.Time
	// probeTimer removes the queue at probePeriodEnd if it is idle.
	probeTimer *time.Timer
	// directCommitCount is the number of admitted commits to the edge that have not yet applied. A
	// lease that was granted before they do would start from a stale state.
	directCommitCount int

	// waiterTimer ends the calls that have waited for progressInterval. It is nil while it is not running.
	waiterTimer *time.Timer
	// batchWaiter is the combiner's AwaitBatch call, or nil.
	batchWaiter *batchWaiter

	// isLeaseOverdue is set during a recall, which ends the waiting Submit calls. The last one began at recalledAt.
	isLeaseOverdue bool
	recallID       uint64
	recalledAt     time.Time
	// recallTimer is not nil from a recall until a client has submitted again.
	recallTimer *time.Timer
	// expiredLease is the last lease that expired with at least longQueueLength entries, at expiredAt.
	expiredLease *lease
	expiredAt    time.Time
	// extendedAt is when the holder of such a lease last proved to be alive.
	extendedAt time.Time
}

func (q *queue) isIdle() bool {
	return len(q.entries) == 0 && q.lease == nil && q.combiner == nil && q.directCommitCount == 0 && !q.isLoading && !q.isInProbePeriod() &&
		time.Since(q.refusedAt) >= maxResubmissionTimeout
}

// isProgressing reports whether, during the last progressInterval, a lease has committed, found no space or kept being renewed.
// The operations that overtake a wait for a quota share are no progress for those behind it.
func (q *queue) isProgressing() bool {
	if time.Since(q.shareRefusedAt) < progressInterval {
		return false
	}
	return time.Since(q.committedAt) < progressInterval || time.Since(q.refusedAt) < progressInterval ||
		q.lease != nil && !q.lease.isWaitingForShare && time.Since(q.lease.grantedAt) > progressInterval-LeaseTimeout
}

// addEntry returns the entry of an operation, which it queues unless an earlier request has.
func (q *queue) addEntry(request *wire.SubmitRequest, hasAccessChanged func() bool) (*entry, error) {
	e := newEntry(request)
	e.hasAccessChanged = hasAccessChanged
	q.observeSubmission(e)
	if c := q.combiner; c != nil {
		e.isConsumed = !c.removeExpectedSlot(e.getSlot()) && c.isDraining
	}
	if old := q.entries[e.getSlot()]; old != nil {
		oldID, newID := old.request.Queued.Operation, request.Queued.Operation
		switch {
		case old.hasOperation(newID) && !q.isOutdatedBy(old, e):
			old.isArriving = true
			q.dispatchBatch()
			return old, nil
		case oldID.Sequence > newID.Sequence:
			return nil, errcode.New(errcode.SessionExpired, "slot %d holds sequence %d, above %d", newID.Slot, oldID.Sequence, newID.Sequence)
		}
		q.removeEntry(old, &wire.SubmitResponse{}, nil)
		isOld := func(other *entry) bool { return other == old }
		q.waiting, q.unsealed = slices.DeleteFunc(q.waiting, isOld), slices.DeleteFunc(q.unsealed, isOld)
	}
	if total := q.coordinator.queuedBytes.Add(e.getSize()); total > maxQueuedBytes {
		q.coordinator.queuedBytes.Add(-e.getSize())
		return nil, errcode.New(errcode.Overloaded, "queued operations would take %d bytes, above %d", total, maxQueuedBytes)
	}
	if q.entries == nil {
		q.entries = map[slotKey]*entry{}
	}
	q.entries[e.getSlot()] = e
	q.countCopies(e, 1)
	q.linger.recordSubmission(e)
	if e.getSlot() != q.lastSlot {
		q.lastSlot, q.lastSlotStart = e.getSlot(), time.Now()
	}
	q.hasSingleWriter = time.Since(q.lastSlotStart) > singleWriterTimeout
	if q.electCandidate(e); q.candidate == e && q.isExpectingCopies() {
		q.isCandidateDeferred = true
	} else if !q.deferIfUnsealed(e) {
		q.waiting = append(q.waiting, e)
	}
	q.dispatchBatch()
	return e, nil
}

// isOutdatedBy reports whether old is from a delayed request, which would make its client seal a copy after that of newer.
func (q *queue) isOutdatedBy(old, newer *entry) bool {
	return !old.isCombiningDisabled && !q.isCombinable(old) && newer.request.Queued.CopyNumber > old.request.Queued.CopyNumber
}

// deferIfUnsealed adds an entry to q.unsealed unless the combiner or its own client can apply it.
func (q *queue) deferIfUnsealed(e *entry) bool {
	if e.isCombiningDisabled || q.isCombinable(e) {
		return false
	}
	q.unsealed = append(q.unsealed, e)
	return true
}

// removeEntry answers an entry, unless it has its answer, and forgets it.
func (q *queue) removeEntry(e *entry, response *wire.SubmitResponse, err error) {
	if e.setAnswer(response, err) {
		q.answered = append(q.answered, answeredCalls{e.waiters, response, err})
		e.waiters = nil
	}
	if q.candidate == e {
		q.endCandidacy(false)
	}
	if q.entries[e.getSlot()] == e {
		delete(q.entries, e.getSlot())
		q.countCopies(e, -1)
		q.coordinator.queuedBytes.Add(-e.getSize())
	}
}

// conflictsWith reports whether a direct commit could invalidate a queued operation's base.
func (q *queue) conflictsWith(request *wire.CommitRequest) bool {
	if request.Edge != nil {
		return len(q.entries) > 0
	}
	for _, e := range q.entries {
		if hasOverlap(e.request.Range, request.Hole) || slices.ContainsFunc(request.Extents, func(extent *wire.Extent) bool { return hasOverlap(e.request.Range, extent) }) {
			return true
		}
	}
	return false
}

// blockRange is an extent or a wire.BlockRange. A nil one is empty.
type blockRange interface {
	GetFirstBlock() uint64
	GetBlockCount() uint32
}

func hasOverlap(a, b blockRange) bool {
	return max(a.GetFirstBlock(), b.GetFirstBlock()) < min(a.GetFirstBlock()+uint64(a.GetBlockCount()), b.GetFirstBlock()+uint64(b.GetBlockCount()))
}

// answerAll ends the lease and the term, and answers every entry: with err, or else with a request to submit again.
func (q *queue) answerAll(err error) {
	q.retireCombiner()
	q.dropEntries(err)
}

// dropEntries is answerAll without the end of the term.
func (q *queue) dropEntries(err error) {
	if q.lease != nil {
		q.lease.stopTimers()
	}
	q.failureTime = time.Now()
	q.releaseWithheld()
	q.lease, q.waiting, q.unsealed = nil, nil, nil
	q.clearOverdue()
	q.stopRecallTimer()
	for _, e := range q.entries {
		if q.combiner != nil {
			q.expectResubmission(e, e.getCopyCount())
		}
		q.removeEntry(e, &wire.SubmitResponse{}, err)
	}
}
