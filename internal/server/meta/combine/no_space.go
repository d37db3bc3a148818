package combine

import (
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// The leader cannot tell which operations fit the remaining space, and a lease for each takes a round trip.
// This file bounds the number of those leases (journal/bug-rec4-full-log-blocks-truncate.md).
const (
	// maxSoloAttemptCount is the number of operations that may each take a lease to find out whether they fit.
	maxSoloAttemptCount = 32
	// batchSplitFactor reduces maxBatchOperations to maxSoloAttemptCount in two steps, each of which costs a copy.
	batchSplitFactor = 8
	// batchSplitPeriod is how long batches stay reduced.
	batchSplitPeriod = 5 * time.Second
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

// shareRefusal follows the lease of an append whose draft of blockCount blocks was refused with NoSpace. In a long
// queue it tells the other appends, whose clients fail those that are as large and submit the rest again.
func (q *queue) shareRefusal(blockCount uint32) {
	q.refusedAt = time.Now()
	if len(q.entries) > maxSoloAttemptCount && blockCount <= maxOperationBytes/format.BlockSize {
		for _, e := range q.entries {
			// An append touches at most one block more than its padded copy has.
			sealedSize := len(e.request.Queued.SealedOperation)
			isSmaller := sealedSize > 0 && sealedSize/format.BlockSize+1 < int(blockCount)
			if e.request.Range == nil && !isSmaller {
				q.removeEntry(e, &wire.SubmitResponse{RefusedBlockCount: blockCount}, nil)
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
