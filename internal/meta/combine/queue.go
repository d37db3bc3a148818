package combine

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/kv"
	"github.com/blindfs/blindfs/internal/meta/content"
	"github.com/blindfs/blindfs/internal/meta/session"
	"github.com/blindfs/blindfs/internal/wire"
)

// Limits of one batch, which a grant must carry in one message.
const (
	maxBatchOperations = 512
	maxBatchBytes      = 4 << 20
)

// slotKey identifies a slot of a session. A queue holds at most one operation per slot.
type slotKey struct {
	session uint64
	slot    uint32
}

// entry is a submitted operation. It is answered once: with its outcome, a grant, an error, or an
// empty response that asks for a resubmission.
type entry struct {
	request *wire.SubmitRequest
	// isSolo is set if only the operation's own client can apply it.
	isSolo bool
	// waiterCount is the number of Submit calls that wait for the answer.
	waiterCount int

	answered   chan struct{}
	isAnswered bool
	response   *wire.SubmitResponse
	err        error
}

func (e *entry) getSlot() slotKey {
	return slotKey{session: e.request.Queued.Operation.Session, slot: e.request.Queued.Operation.Slot}
}

func (e *entry) getSize() int64 {
	return int64(len(e.request.Queued.SealedOperation)) + entryOverheadBytes
}

func (e *entry) answer(response *wire.SubmitResponse, err error) {
	if !e.isAnswered {
		e.isAnswered, e.response, e.err = true, response, err
		close(e.answered)
	}
}

// lease is the right of one client to commit a batch without competition.
type lease struct {
	id        uint64
	grantedAt time.Time
	timer     *time.Timer
	combiner  *entry
	// batch holds the other clients' entries.
	batch []*entry
	// isCommitting is set once the commit is proposed. The proposal's end then ends the lease.
	isCommitting bool
}

// covers reports whether the combined operations are a subsequence of the lease's batch.
func (l *lease) covers(combined []*wire.CombinedOperation) bool {
	for _, e := range l.batch {
		if len(combined) == 0 {
			break
		}
		granted, claimed := e.request.Queued.Operation, combined[0].Operation
		if granted.Session == claimed.GetSession() && granted.Slot == claimed.GetSlot() && granted.Sequence == claimed.GetSequence() && granted.Nonce == claimed.GetNonce() {
			combined = combined[1:]
		}
	}
	return len(combined) == 0
}

// queue holds the submitted operations of one file.
type queue struct {
	coordinator *Coordinator
	key         content.FileKey

	mutex     sync.Mutex
	isRemoved bool
	// entries holds the waiting entries and those of the lease.
	entries map[slotKey]*entry
	// waiting is in FIFO order. It can hold answered entries, which dispatchBatch skips.
	waiting []*entry
	lease   *lease
	// directCommitCount is the number of admitted commits to the edge that have not yet applied. A
	// lease that was granted before they do would start from a stale state.
	directCommitCount int
}

func (q *queue) isIdle() bool {
	return len(q.entries) == 0 && q.lease == nil && q.directCommitCount == 0
}

// addEntry returns the entry of an operation, which it queues unless an earlier request has.
func (q *queue) addEntry(request *wire.SubmitRequest) (*entry, error) {
	e := &entry{request: request, isSolo: len(request.Queued.SealedOperation) == 0, waiterCount: 1, answered: make(chan struct{})}
	if old := q.entries[e.getSlot()]; old != nil {
		oldID, newID := old.request.Queued.Operation, request.Queued.Operation
		switch {
		case oldID.Sequence == newID.Sequence && oldID.Nonce == newID.Nonce:
			old.waiterCount++
			return old, nil
		case oldID.Sequence > newID.Sequence:
			return nil, errcode.New(errcode.SessionExpired, "slot %d holds sequence %d, above %d", newID.Slot, oldID.Sequence, newID.Sequence)
		}
		q.removeEntry(old, &wire.SubmitResponse{}, nil)
	}
	if total := q.coordinator.queuedBytes.Add(e.getSize()); total > maxQueuedBytes {
		q.coordinator.queuedBytes.Add(-e.getSize())
		return nil, errcode.New(errcode.Overloaded, "queued operations would take %d bytes, above %d", total, maxQueuedBytes)
	}
	if q.entries == nil {
		q.entries = map[slotKey]*entry{}
	}
	q.entries[e.getSlot()] = e
	q.waiting = append(q.waiting, e)
	q.dispatchBatch()
	return e, nil
}

// removeEntry answers an entry, unless it has its answer, and forgets it.
func (q *queue) removeEntry(e *entry, response *wire.SubmitResponse, err error) {
	e.answer(response, err)
	if q.entries[e.getSlot()] == e {
		delete(q.entries, e.getSlot())
		q.coordinator.queuedBytes.Add(-e.getSize())
	}
}

// conflictsWith reports whether a direct commit could invalidate a queued operation's base.
func (q *queue) conflictsWith(request *wire.CommitRequest) bool {
	if request.Edge != nil {
		return len(q.entries) > 0
	}
	for _, e := range q.entries {
		queued := e.request.Range
		if queued != nil && slices.ContainsFunc(request.Extents, func(extent *wire.Extent) bool {
			return extent.FirstBlock < queued.FirstBlock+uint64(queued.BlockCount) && queued.FirstBlock < extent.FirstBlock+uint64(extent.BlockCount)
		}) {
			return true
		}
	}
	return false
}

// dispatchBatch answers the finished entries at the head of the queue and grants the next lease, if the
// file is free.
func (q *queue) dispatchBatch() {
	if q.lease != nil || q.directCommitCount > 0 || len(q.waiting) == 0 {
		return
	}
	err := q.coordinator.replica.ReadLocal(func(reader kv.Reader) error {
		for q.lease == nil && len(q.waiting) > 0 {
			if err := q.grantLease(reader, q.takeBatch(reader)); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		q.answerAll(err)
	}
}

// takeBatch removes entries from the head of the queue: one solo entry, or as many others as fit.
func (q *queue) takeBatch(reader kv.Reader) (batch []*entry) {
	var size int64
	for ; len(q.waiting) > 0; q.waiting[0], q.waiting = nil, q.waiting[1:] {
		e := q.waiting[0]
		if e.isAnswered || q.removeIfFinished(reader, e) {
			continue
		}
		size += e.getSize()
		if len(batch) > 0 && (e.isSolo || batch[0].isSolo || len(batch) == maxBatchOperations || size > maxBatchBytes) {
			break
		}
		batch = append(batch, e)
	}
	return batch
}

func (q *queue) removeIfFinished(reader kv.Reader, e *entry) bool {
	operation := e.request.Queued.Operation
	switch state, result := session.GetOutcome(reader, operation); state {
	case session.Pending:
		return false
	case session.Applied:
		q.removeEntry(e, &wire.SubmitResponse{Applied: true, SealedResult: result}, nil)
	default:
		q.removeEntry(e, nil, errcode.New(errcode.SessionExpired, "operation %d of session %d is finished", operation.Sequence, operation.Session))
	}
	return true
}

// grantLease makes the connected client with the lowest round-trip time the combiner of batch.
func (q *queue) grantLease(reader kv.Reader, batch []*entry) error {
	var combiner *entry
	for _, e := range batch {
		if e.waiterCount > 0 && (combiner == nil || e.request.RoundTripUs < combiner.request.RoundTripUs) {
			combiner = e
		}
	}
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

	granted := &lease{id: rand.Uint64() | 1, grantedAt: time.Now(), combiner: combiner}
	grant := &wire.Grant{Lease: granted.id, Current: current}
	for _, e := range batch {
		if e != combiner {
			granted.batch, grant.Batch = append(granted.batch, e), append(grant.Batch, e.request.Queued)
		}
	}
	granted.timer = time.AfterFunc(LeaseTimeout, func() {
		q.coordinator.updateQueue(q.key, false, func(q *queue) {
			// Other clients may have stopped with the combiner. Only live ones submit again.
			if q.lease == granted && !granted.isCommitting {
				q.answerAll(nil)
			}
		})
	})
	q.lease = granted
	combiner.answer(&wire.SubmitResponse{Grant: grant}, nil)
	return nil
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
	q.removeEntry(ended.combiner, nil, nil)
	for _, e := range ended.batch {
		e.isSolo = isCommitted
	}
	q.waiting = append(ended.batch, q.waiting...)
	q.dispatchBatch()
}

// answerAll ends the lease and answers every entry: with err, or else with a request to submit again.
func (q *queue) answerAll(err error) {
	if q.lease != nil {
		q.lease.timer.Stop()
	}
	q.lease, q.waiting = nil, nil
	for _, e := range q.entries {
		q.removeEntry(e, &wire.SubmitResponse{}, err)
	}
}
