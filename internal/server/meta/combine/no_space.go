package combine

import (
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// The leader cannot tell which operations fit the remaining space, and a lease for each takes a round trip.
// This file bounds the number of those leases.
const (
	// maxSoloAttemptCount is the number of operations that may each take a lease to find out whether they fit.
	maxSoloAttemptCount = 32
	// batchSplitFactor reduces maxBatchOperations to maxSoloAttemptCount in two steps, each of which costs a copy.
	batchSplitFactor = 8
	// batchSplitPeriod is how long batches stay reduced.
	batchSplitPeriod = 5 * time.Second
	// minRefusalCountForBase refusals in a row suggest that few of the waiting appends fit. Only then are they told the
	// base, because the comparison with it costs those that fit one of their drafts.
	minRefusalCountForBase = 4
	// maxNoticeCount bounds the memory of a refusalSeries.
	maxNoticeCount = 1 << 16
)

// splitBatch ends the lease of a batch that was refused with NoSpace. A large one is sealed again for smaller batches.
func (q *queue) splitBatch(refused *lease) {
	if len(refused.batch) <= maxSoloAttemptCount {
		q.endLease(refused, leaseDeclined)
		return
	}
	q.splitOperationLimit, q.splitAt = max(len(refused.batch)/batchSplitFactor, maxSoloAttemptCount), time.Now()
	q.endLease(refused, leaseFailed)
}

func (q *queue) getBatchOperationLimit() int {
	if time.Since(q.splitAt) < batchSplitPeriod {
		return q.splitOperationLimit
	}
	return maxBatchOperations
}

// refusalSeries is the appends that were refused on one generation of the file.
type refusalSeries struct {
	generation uint64
	count      int
	// notices holds what each slot was last told.
	notices map[slotKey]refusalNotice
}

type refusalNotice struct {
	sequence   uint64
	blockCount uint32
	hasBase    bool
}

// shareRefusal follows the lease of an append that was refused with NoSpace. In a long queue it tells the other
// appends, whose clients fail those that need as many blocks on the same base and submit the rest again.
func (q *queue) shareRefusal(refused *lease) {
	q.releaseWithheld()
	base, blockCount := refused.grant.Current.GetState(), refused.draftBlockCount
	if q.refusals.count == 0 || q.refusals.generation != base.GetGeneration() {
		q.refusals = refusalSeries{generation: base.GetGeneration(), notices: map[slotKey]refusalNotice{}}
	}
	if q.refusals.count++; q.refusals.count < minRefusalCountForBase {
		base = nil
	}
	// The series must outlast a queue whose entries all return to their clients. The timer then removes an idle queue.
	q.refusedAt = time.Now()
	time.AfterFunc(maxResubmissionTimeout, func() { q.tryUpdate(func(*queue) {}) })
	if len(q.entries) > maxSoloAttemptCount && blockCount <= maxOperationBytes/format.BlockSize {
		// An append that has had the same notice leaves the queue only so that a write or truncate can overtake it.
		mustMakeWay := slices.ContainsFunc(slices.Concat(q.waiting, q.unsealed), func(e *entry) bool { return e.request.Range != nil && e.isAwaited() })
		if len(q.refusals.notices) > maxNoticeCount {
			clear(q.refusals.notices)
		}
		for slot, e := range q.entries {
			// An append touches at most one block more than its padded copy has.
			sealedSize := len(e.request.Queued.SealedOperation)
			isSmaller := sealedSize > 0 && sealedSize/format.BlockSize+1 < int(blockCount)
			// Space may have been freed between the refusal and the call of an append that arrived during the lease.
			if e.request.Range != nil || isSmaller || e.submitTime.After(refused.grantedAt) {
				continue
			}
			if notice := (refusalNotice{e.request.Queued.Operation.Sequence, blockCount, base != nil}); mustMakeWay || q.refusals.notices[slot] != notice {
				q.refusals.notices[slot] = notice
				q.removeEntry(e, &wire.SubmitResponse{RefusedBlockCount: blockCount, RefusedBase: base}, nil)
			}
		}
		q.unsealed = slices.DeleteFunc(q.unsealed, func(e *entry) bool { return e.isAnswered })
	}
	// No candidate may be able to commit. If all submitted again after each refusal, the farthest would never be first.
	if index := slices.IndexFunc(q.unsealed, (*entry).isAwaited); index >= 0 && q.combiner == nil {
		q.promoteUnsealed(q.unsealed[index])
	}
}

func countCommitBlocks(request *wire.CommitRequest) (blockCount uint32) {
	for _, extent := range request.Extents {
		blockCount += extent.BlockCount
	}
	return blockCount
}
