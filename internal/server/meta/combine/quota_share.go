package combine

import (
	"errors"
	"slices"
)

// ErrShareUnavailable is wrapped by the transient error of a commit that grows its file and got no share of the quota.
// That can last for as long as another shard has no quorum.
var ErrShareUnavailable = errors.New("the quota share cannot be raised")

// prioritizeNonGrowingEntries ends a lease that waits for a share if operations that need none wait behind it, and gives each of
// those a lease of its own first. Growing operations would meet the same refusal, so they do not end the lease.
func (q *queue) prioritizeNonGrowingEntries(held *lease) (hasEndedLease bool) {
	blockCount := held.grant.Current.GetState().GetBlockCount()
	isNonGrowing := func(e *entry) bool {
		blocks := e.request.Range
		return e.isAwaited() && blocks != nil && blocks.FirstBlock+uint64(blocks.BlockCount) <= blockCount
	}
	var prioritized []*entry
	for _, e := range q.entries {
		if isNonGrowing(e) {
			e.isSolo, prioritized = true, append(prioritized, e)
		}
	}
	if len(prioritized) == 0 {
		return false
	}
	slices.SortFunc(prioritized, func(a, b *entry) int { return a.submitTime.Compare(b.submitTime) })
	for _, e := range held.batch {
		e.isConsumed = true
	}
	q.isCandidateDeferred = q.isCandidateDeferred && !isNonGrowing(q.candidate)
	q.unsealed = slices.DeleteFunc(q.unsealed, isNonGrowing)
	q.waiting = slices.Concat(prioritized, slices.DeleteFunc(slices.Concat(held.batch, q.waiting), isNonGrowing))
	held.batch = nil
	q.endLease(held, leaseFailed)
	return true
}
