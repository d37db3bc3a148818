package combine

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// Limits of one batch. A combiner cannot renew its lease before the whole grant has arrived, so the limit in
// bytes starts at minBatchBytes, which takes a link of 1.5 Mbit/s, and follows the durations of the leases.
const (
	maxBatchOperations = 1024
	minBatchBytes      = 128 << 10
	maxBatchBytes      = 4 << 20
	// The limit becomes twice the batch of a lease that was faster than fastLeaseDuration, and half the
	// batch of one that was slower than slowLeaseDuration.
	fastLeaseDuration = LeaseTimeout / 4
	slowLeaseDuration = LeaseTimeout / 2
	// congestedStepCount times the proposal's duration is left out of those durations.
	congestedStepCount = 3
)

// lease is the right of one client to commit a batch without competition.
type lease struct {
	id        uint64
	grantedAt time.Time
	timer     *time.Timer
	combiner  *entry
	// batch holds the other clients' entries.
	batch []*entry
	// batchBytes is the total size of batch.
	batchBytes int64
	// isCommitting is set once the commit is proposed. The proposal's end then ends the lease.
	isCommitting bool
	// duration is the time from the grant to the arrival of its commit. It leaves out the shard's own delay,
	// which smaller batches would only make worse.
	duration time.Duration
}

// covers reports whether the combined operations are a subsequence of the lease's batch.
func (l *lease) covers(combined []*wire.CombinedOperation) bool {
	for _, e := range l.batch {
		if len(combined) == 0 {
			break
		}
		if e.hasOperation(combined[0].Operation) {
			combined = combined[1:]
		}
	}
	return len(combined) == 0
}

// grantLease hands batch to a combiner. If no client is connected, it drops the batch.
func (q *queue) grantLease(reader kv.Reader, batch []*entry) error {
	combiner := q.selectCombiner(batch)
	if combiner == nil {
		for _, e := range batch {
			q.removeEntry(e, &wire.SubmitResponse{}, nil)
		}
		return nil
	}
	lookup := &wire.LookupRequest{Volume: combiner.request.Volume, File: combiner.request.File, Ranges: getBoundaryRanges(batch)}
	current, err := q.coordinator.shard.Lookup(reader, lookup)
	if err != nil {
		return err
	}

	granted := &lease{combiner: combiner}
	q.startLease(granted)
	grant := &wire.Grant{Lease: granted.id, Current: current}
	for _, e := range batch {
		if e != combiner {
			granted.batch, grant.Batch = append(granted.batch, e), append(grant.Batch, e.request.Queued)
			granted.batchBytes += e.getSize()
		}
	}
	if combiner == q.standby {
		q.standby = nil
	}
	combiner.answer(&wire.SubmitResponse{Grant: grant}, nil)
	return nil
}

// startLease gives granted its ID and its timeout.
func (q *queue) startLease(granted *lease) {
	granted.id, granted.grantedAt = rand.Uint64()|1, time.Now()
	granted.timer = time.AfterFunc(LeaseTimeout, func() {
		q.coordinator.updateQueue(q.key, false, func(q *queue) {
			if q.lease == granted && !granted.isCommitting {
				q.recallWaiters()
			}
		})
	})
	q.lease = granted
}

// selectCombiner returns the connected client of batch with the lowest round-trip time, or else the
// standby if that is likely to be faster.
func (q *queue) selectCombiner(batch []*entry) (nearest *entry) {
	for _, e := range batch {
		if e.waiterCount > 0 && (nearest == nil || e.getRoundTrip() < nearest.getRoundTrip()) {
			nearest = e
		}
	}
	// A client that is left alone with the file returns to direct commits only after a grant of its own.
	isContended := len(batch) > 1 || q.batchLength > 1 && nearest != nil && !nearest.isSolo
	if nearest != nil && isContended && q.isStandbyFaster(nearest) {
		return q.standby
	}
	return nearest
}

// getBoundaryRanges returns the first and last block of each entry's range, ascending.
func getBoundaryRanges(batch []*entry) (ranges []*wire.BlockRange) {
	var indices []uint64
	for _, e := range batch {
		if blocks := e.request.Range; blocks != nil {
			indices = append(indices, blocks.FirstBlock, blocks.FirstBlock+uint64(blocks.BlockCount)-1)
		}
	}
	slices.Sort(indices)
	for _, index := range slices.Compact(indices) {
		ranges = append(ranges, &wire.BlockRange{FirstBlock: index, BlockCount: 1})
	}
	return ranges
}

// endLease returns a lease's batch to the head of the queue, where dispatchBatch finds out which operations
// have applied. An operation that a successful commit left out failed, so its own client runs it and
// sees the error.
func (q *queue) endLease(ended *lease, isCommitted bool) {
	if q.lease != ended {
		return
	}
	ended.timer.Stop()
	q.lease = nil
	q.clearOverdue()
	q.removeEntry(ended.combiner, nil, nil)
	if isCommitted {
		q.recordCommit(ended)
	} else {
		q.declineStandby()
	}
	for _, e := range ended.batch {
		e.isSolo = isCommitted
	}
	q.waiting = append(ended.batch, q.waiting...)
	q.dispatchBatch()
	q.scheduleStandbyTimeout()
}

// recordCommit adapts the queue to the speed of a lease that has committed.
func (q *queue) recordCommit(committed *lease) {
	q.committedAt, q.batchLength = time.Now(), len(committed.batch)
	if q.batchLength == 0 {
		return
	}
	q.batchDuration = committed.duration
	q.proposalDuration = q.committedAt.Sub(committed.grantedAt) - committed.duration
	// An overloaded leader delays the grant and the commit as much as the proposal, whatever their size.
	// Smaller batches would only lower the throughput.
	switch transferDuration := q.batchDuration - congestedStepCount*q.proposalDuration; {
	case transferDuration < fastLeaseDuration:
		q.batchByteLimit = max(q.batchByteLimit, min(2*committed.batchBytes, maxBatchBytes))
	case transferDuration > slowLeaseDuration:
		q.batchByteLimit = max(committed.batchBytes/2, minBatchBytes)
	}
}
