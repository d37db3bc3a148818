package combine

import (
	"errors"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// shareWaitLifetime is how long a client has to submit an operation again before its ShareWait is forgotten.
const shareWaitLifetime = timing.CallTimeout

// ShareUnavailableError is wrapped by the transient error of a commit that grows its file and got no share of the quota.
// That can last for as long as another shard has no quorum.
type ShareUnavailableError struct{ Request *wire.QuotaShareRequest }

func (*ShareUnavailableError) Error() string { return "the quota share cannot be raised" }

// ShareWait describes an operation that has lost its lease after a ShareUnavailableError.
type ShareWait struct {
	Request *wire.QuotaShareRequest
	// BlockCount is what the file had under that lease.
	BlockCount uint64
}

type operationKey struct {
	slotKey
	sequence uint64
}

func newOperationKey(id *wire.OperationID) operationKey {
	return operationKey{slotKey{id.GetSession(), id.GetSlot()}, id.GetSequence()}
}

// FindShareWait returns nil if the operation has none.
func (c *Coordinator) FindShareWait(id *wire.OperationID) *ShareWait {
	stored, _ := c.shareWaits.Load(newOperationKey(id))
	wait, _ := stored.(*ShareWait)
	return wait
}

// SetShareWait records wait for shareWaitLifetime.
func (c *Coordinator) SetShareWait(id *wire.OperationID, wait ShareWait) {
	key := newOperationKey(id)
	c.shareWaits.Store(key, &wait)
	time.AfterFunc(shareWaitLifetime, func() { c.shareWaits.CompareAndDelete(key, &wait) })
}

// DeleteShareWait ends the operation's wait.
func (c *Coordinator) DeleteShareWait(id *wire.OperationID) { c.shareWaits.Delete(newOperationKey(id)) }

// observeShareRefusal takes the error of the lease's commit.
func (q *queue) observeShareRefusal(held *lease, err error) (hasEndedLease bool) {
	refusal, isRefused := errors.AsType[*ShareUnavailableError](err)
	if !isRefused {
		return false
	}
	held.isWaitingForShare, q.shareRefusedAt = true, time.Now()
	hasEndedLease = q.prioritizeNonGrowingEntries(held)
	if hasEndedLease && held.owner != nil { // The growth of a batch says nothing about one of its operations.
		q.coordinator.SetShareWait(held.owner.request.Queued.Operation, ShareWait{refusal.Request, held.grant.Current.GetState().GetBlockCount()})
	}
	return hasEndedLease
}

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
			e.isCombiningDisabled, prioritized = true, append(prioritized, e)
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
