package combine

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// maxBlockingDuration is as long as still lets the waiting operations finish within 30 s.
const maxBlockingDuration = timing.CallTimeout - 4*LeaseTimeout

// lease is the right of one client to make one commit without competition.
type lease struct {
	grant     *wire.Grant
	grantedAt time.Time
	timer     *time.Timer
	// A lease is either for the holder's own operation, owner, or for a batch of other clients' operations.
	owner *entry
	batch []*entry
	// combinerID is 0 unless the holder is, or was, the combiner or the candidate.
	combinerID uint64
	// expectsNoFreeze is set if an entry of batch has that condition.
	expectsNoFreeze bool
	// attributeVersion is the lowest of the entries of batch that have one, or 0.
	attributeVersion uint64
	// isCommitting is set once the commit is proposed. The proposal's end then ends the lease.
	isCommitting bool
	// isWaitingForShare is set once its commit has failed with a ShareUnavailableError.
	isWaitingForShare bool
	// duration is the time from the grant to the arrival of its commit.
	duration    time.Duration
	freezeDelay freezeDelay
	// draftBlockCount is the size of the holder's draft, once its commit or release has named it.
	draftBlockCount uint32
}

// leaseResult is how a lease ended.
type leaseResult int

const (
	leaseCommitted leaseResult = iota
	// leaseFailed means that another attempt can apply the batch.
	leaseFailed
	// leaseDeclined means that the batch cannot be applied as a whole.
	leaseDeclined
	// leaseRefused means that the holder's own operation has failed with NoSpace.
	leaseRefused
)

// isNamedBy reports whether request refers to l. A combiner names its term, so that it can renew a lease
// whose grant it is still receiving.
func (l *lease) isNamedBy(request *wire.LeaseRequest) bool {
	return request.Lease == l.grant.Lease || l.combinerID != 0 && request.CombinerId == l.combinerID
}

// allowsCommit reports whether request is a commit under l, which may be nil.
func (l *lease) allowsCommit(request *wire.CommitRequest) bool {
	return l != nil && l.grant.Lease == request.Lease && l.covers(request.Combined)
}

// addConditions adds the conditions of the batch's operations to the combiner's commit.
func (l *lease) addConditions(request *wire.CommitRequest) {
	if l.expectsNoFreeze {
		request.ExpectedFreezes = &wire.FreezeCount{}
	}
	if l.attributeVersion != 0 {
		request.AttributeVersion = l.attributeVersion
	}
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

// grantLease hands a result of takeBatch to the client that can apply it. It drops a solo entry whose client
// is not connected. Its reads precede its changes.
func (q *queue) grantLease(reader kv.Reader, batch []*entry) error {
	if len(batch) == 0 {
		return nil
	}
	first := batch[0]
	if first.isCombiningDisabled && !first.isAwaited() {
		q.removeEntry(first, &wire.SubmitResponse{}, nil)
		return nil
	}
	shard := q.coordinator.shard
	current, err := shard.Lookup(reader, q.newLookup(batch))
	if err != nil {
		return err
	}
	if first.isCombiningDisabled && q.needsProbe(first) {
		q.requestProbe(first, current.State)
		return nil
	}
	if first.isCombiningDisabled {
		endedFreezes, modeVersion := shard.FindEndedFreezes(reader, q.key), shard.GetModeVersion(reader, q.key)
		granted := q.startLease(current)
		if granted.owner = first; q.candidate == first {
			granted.combinerID = first.request.CandidateId
		}
		granted.grant.EndedFreezes, granted.grant.ModeVersion = endedFreezes, modeVersion
		first.sendResponse(&wire.SubmitResponse{Grant: granted.grant}, nil)
		return nil
	}
	granted := q.startLease(current)
	granted.batch, granted.combinerID = batch, q.combiner.id
	for _, e := range batch {
		granted.grant.Batch = append(granted.grant.Batch, e.request.Queued)
		granted.expectsNoFreeze = granted.expectsNoFreeze || e.request.ExpectsNoFreeze
		if version := e.request.AttributeVersion; version != 0 {
			granted.attributeVersion = min(version, cmp.Or(granted.attributeVersion, version))
		}
	}
	return nil
}

// startLease sets the queue's lease to a new one that has no holder yet.
func (q *queue) startLease(current *wire.LookupResponse) *lease {
	granted := &lease{grant: &wire.Grant{Lease: rand.Uint64() | 1, Current: current}, grantedAt: time.Now()}
	granted.timer = time.AfterFunc(q.getLeaseTimeout(), func() {
		q.coordinator.updateQueue(q.key, false, func(q *queue) {
			if q.lease == granted && !granted.isCommitting {
				q.recallWaiters()
			}
		})
	})
	q.lease = granted
	return granted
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
// have applied. One that the combiner left out or declined is run by its own client, which sees the error.
func (q *queue) endLease(ended *lease, result leaseResult) {
	if q.lease != ended {
		return
	}
	if result != leaseCommitted && q.isTermProvisional() {
		q.retireCombiner()
	}
	ended.stopTimers()
	q.lease = nil
	q.clearOverdue()
	if result == leaseFailed && ended.owner == nil {
		q.failureTime = time.Now()
	}
	if result == leaseCommitted {
		q.committedLease, q.committedAt = ended, time.Now()
		q.linger.recordCommit(ended)
		if ended.owner != nil && ended.owner == q.candidate {
			q.endCandidacy(true)
		} else if q.hasCombiner(ended.combinerID) {
			q.releaseWithheld()
			if q.combiner.recordCommit(ended); q.isTermOver() {
				q.combiner.isDraining = true
			}
		}
	}
	if ended.owner != nil {
		q.removeEntry(ended.owner, nil, nil)
		if result == leaseRefused && ended.owner.request.Range == nil {
			q.shareRefusal(ended)
		}
		if ended.owner.request.MayYield && time.Since(ended.grantedAt) > LeaseTimeout {
			q.prioritizeSmallEntries()
		}
	}
	for _, e := range ended.batch {
		e.isConsumed, e.isCombiningDisabled = true, result != leaseFailed
	}
	// takeBatch clears the elements of waiting, so it must not share the array of committedLease.
	q.waiting = slices.Concat(ended.batch, q.waiting)
	q.dispatchBatch()
	q.updateUnsealed()
}

// prioritizeSmallEntries keeps the small operations that have waited for one long upload from waiting for the next too.
func (q *queue) prioritizeSmallEntries() {
	var small, others []*entry
	for _, e := range q.waiting {
		if !e.request.MayYield {
			small = append(small, e)
		} else {
			others = append(others, e)
		}
	}
	q.waiting = slices.Concat(small, others)
}

// shouldYield reports whether a small operation has waited for l for maxBlockingDuration. A large one does not
// count, because two would yield to each other for ever.
func (q *queue) shouldYield(l *lease) bool {
	if l.owner == nil || !l.owner.request.MayYield || l.isCommitting || time.Since(l.grantedAt) < maxBlockingDuration {
		return false
	}
	for _, e := range q.entries {
		if !e.request.MayYield && e.isAwaited() && time.Since(e.submitTime) >= maxBlockingDuration {
			return true
		}
	}
	return false
}
