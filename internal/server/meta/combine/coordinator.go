// Package combine orders the mutations of contended files on a shard's leader.
//
// A keyless server cannot merge two changes to one block, and clients that race for the block commit
// one change per round trip and starve the slowest. So they submit their operations to a queue
// (queue.go), whose head gets a short lease for one commit (lease.go). The first client that commits becomes the
// combiner (combiner.go), and the others seal their operations for it (announcement.go). The reply to each of its commits
// carries the next batch of those, which it applies as one generation.
//
// # Invariants
//
//   - Nothing here affects consistency. The commit check and the slot table decide what applies, so a lost
//     queue or lease costs a resubmission and nothing else. All state is in memory.
//   - A combiner's commit is admitted only while the client of each operation in its batch may still write.
//   - While a file has queued operations, direct commits that could conflict with them are
//     redirected to the queue. Batches are taken in FIFO order, so no client starves.
//   - A lease that is not renewed ends after LeaseTimeout and one round trip of another client. So an
//     overloaded leader does not take its own delay for a crash of the combiner (recall.go).
//   - The combiner does not change because the leader is slow: a change costs every waiting client a round
//     trip, and sends the next batches over a connection in TCP slow start.
//   - The queued bytes are bounded.
//
// # Terms and batches
//
// An operation can be sealed for only four combiners. So the leader tells 32 at first, and 4 more for each
// operation that the combiner commits. It tells only a few of those that have wasted two or three (copy_limit.go).
// If a single operation waits for the first commit, the term starts before that, and ends if it fails.
//
// The combiner stays however slow the leader is, because another client's connection would be in TCP slow start.
// Its term ends after 200 ms without work, 30 s after its own last mutation, when a much nearer client has
// committed, when its client closes, or when one writer is left. It first applies the operations that the leader
// has had sealed for it, and in its first 3 s it is not replaced while others wait for its ID. While the queue is
// not empty, commits that could overtake it are redirected into it. An operation of 64 KiB or more waits its turn
// and then runs alone. If that is an append, it yields to a smaller one that has waited 26 s.
//
// The holder of a lease renews it for 600 ms and four round trips after each grant or stored fragment. It
// continues, until 5 s after its blocks last moved, only while a grant is arriving, or while it works with storage
// servers that answer. If those do not, it releases the lease, and its client stays out of the queue until that
// attempt ends. For the next 10 s, clients probe the storage servers before they get a lease on that file. A new
// key epoch ends no lease: the holder seals the same draft again. The combiner also sends renewals while it waits for
// another client's lease, so one recall detects the failure of both.
//
// A batch applies its truncates first, so none of its operations sees a longer file than the quota allows. A batch
// that exceeds the quota is split into smaller ones, and from 32 operations down each runs alone. If an append then
// finds no space while over 32 operations wait, the waiting appends that need as many blocks fail with it. Where
// only the exact size decides that, their clients compare it on the same base, after four refusals in a row.
package combine

import (
	"errors"
	"log/slog"
	"maps"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

const (
	// LeaseTimeout is how long a crashed combiner delays the other writers of its file.
	LeaseTimeout = timing.QueueLeaseTimeout
	// progressInterval is how long a Submit call waits before it reports that it is still queued.
	progressInterval = 8 * time.Second
	// maxOperationBytes bounds one sealed operation.
	maxOperationBytes = 128 << 10
	// maxQueuedBytes bounds the operations of all of a shard's queues.
	maxQueuedBytes = 128 << 20
	// maxInlineBatchOperations is the size of a batch above which its replies would delay the shard's next entry.
	maxInlineBatchOperations = 64
	// entryOverheadBytes is the memory that an operation takes beside its payload.
	entryOverheadBytes = 512
)

var errQueuePanicked = errcode.New(errcode.Internal, "the queue of the file panicked; see the server's log")

// Replica is the part of a shard's consensus.Group that the queues use.
type Replica interface {
	ReadLocal(read func(kv.Reader) error) error
	TryReadLocal(read func(kv.Reader) error) error
	Prefetch(read func(kv.Reader))
	AddTakeoverRefusals(delta int64)
}

// Coordinator holds the queues of one shard.
type Coordinator struct {
	shard   content.Shard
	replica Replica
	logger  *slog.Logger

	queuedBytes atomic.Int64
	// shareWaits maps an operationKey to a *ShareWait.
	shareWaits sync.Map
	// mutex guards queues. It is taken after a queue's mutex.
	mutex  sync.Mutex
	queues map[content.FileKey]*queue
}

// NewCoordinator returns a Coordinator without queues.
func NewCoordinator(shard content.Shard, replica Replica, logger *slog.Logger) *Coordinator {
	return &Coordinator{shard: shard, replica: replica, logger: logger, queues: map[content.FileKey]*queue{}}
}

// updateQueue runs change on the queue of a file, under the queue's mutex. Unless create is set, it does
// nothing if the file has no queue. A queue exists for as long as it is not idle.
func (c *Coordinator) updateQueue(key content.FileKey, create bool, change func(*queue)) {
	for {
		if q := c.getQueue(key, create); q == nil || q.tryUpdate(change) {
			return
		}
	}
}

// tryUpdate reports false if the queue has been removed. A panic discards the queue and fails its operations. Ending the
// process would not help, because the operation that caused it would be submitted to the next leader.
func (q *queue) tryUpdate(change func(*queue)) (isCurrent bool) {
	q.mutex.Lock()
	defer q.unlockAndReply()
	if q.isRemoved {
		return false
	}
	defer func() {
		if value := recover(); value != nil {
			failstop.RecordPanic()
			q.coordinator.logger.Error("queue panicked", "file", q.key.File, "panic", value, "stack", string(debug.Stack()))
			for _, e := range q.entries {
				e.sendResponse(nil, errQueuePanicked)
				q.coordinator.queuedBytes.Add(-e.getSize())
				q.countCopies(e, -1)
			}
			q.answerBatchWaiter()
			q.sendDeferredReplies()
			q.remove()
			isCurrent = true
		}
	}()
	change(q)
	q.updateUnsealed()
	if q.updateBatchWaiter(); q.isIdle() {
		q.remove()
	}
	return true
}

func (q *queue) remove() {
	if q.isRemoved = true; q.waiterTimer != nil {
		q.waiterTimer.Stop()
	}
	q.coordinator.mutex.Lock()
	defer q.coordinator.mutex.Unlock()
	delete(q.coordinator.queues, q.key)
}

func (c *Coordinator) getQueue(key content.FileKey, create bool) *queue {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	q := c.queues[key]
	if q == nil && create {
		q = &queue{coordinator: c, key: key, failureTime: time.Now()}
		c.queues[key] = q
	}
	return q
}

// IsQueueEmpty reports whether a file has no queued operation, so that a direct commit would be admitted.
func (c *Coordinator) IsQueueEmpty(key content.FileKey) bool {
	isEmpty := true
	c.updateQueue(key, false, func(q *queue) { isEmpty = len(q.entries) == 0 })
	return isEmpty
}

// Submit queues an operation, and replies to call once it has applied or its client holds the lease. It does not block. A resent
// request keeps its position in the queue. Once hasAccessChanged, which must not block, reports true, no combiner applies it.
func (c *Coordinator) Submit(call Call[wire.SubmitResponse], request *wire.SubmitRequest, hasAccessChanged func() bool) {
	key, err := validateSubmit(request)
	if err == nil {
		err = errQueuePanicked // unless addEntry returns
		c.updateQueue(key, true, func(q *queue) {
			var e *entry
			if e, err = q.addEntry(request, hasAccessChanged); err == nil {
				q.addWaiter(e, call)
			}
		})
	}
	if err != nil {
		call.Reply(nil, err)
	}
}

func validateSubmit(request *wire.SubmitRequest) (content.FileKey, error) {
	key, err := content.NewFileKey(request.Volume, request.File)
	if err != nil {
		return key, err
	}
	if size := len(request.GetQueued().GetSealedOperation()); size > maxOperationBytes {
		return key, errcode.New(errcode.TooLarge, "sealed_operation has %d bytes, expected at most %d", size, maxOperationBytes)
	}
	if r := request.Range; r != nil && (r.BlockCount == 0 || r.FirstBlock > format.MaxBlockCount-uint64(r.BlockCount)) {
		return key, errcode.New(errcode.InvalidArgument, "range of %d blocks at block %d is empty or past the largest file", r.BlockCount, r.FirstBlock)
	}
	return key, session.Validate(request.GetQueued().GetOperation())
}

// CommitReply delivers the result of a commit. It must not block, or use the Coordinator.
type CommitReply = func(*wire.CommitResponse, error)

// Admit decides whether a valid commit may be proposed. If so, the caller passes the proposal's result to
// finish, which calls reply. A combiner's reply gains its next batch on the way.
func (c *Coordinator) Admit(key content.FileKey, request *wire.CommitRequest, reply CommitReply) (finish CommitReply, admitted bool) {
	// Only a lease entitles a client to finish the operations of other sessions.
	finish, admitted = reply, len(request.Combined) == 0
	isDirectEdge := request.Edge != nil && !request.Create
	c.updateQueue(key, isDirectEdge, func(q *queue) {
		switch held, committed := q.lease, q.committedLease; {
		case committed.allowsCommit(request):
			// A client repeats a commit whose reply is slow. The slot table answers it, where a redirection would end the term.
			admitted = true
			committed.addConditions(request)
			finish = func(response *wire.CommitResponse, err error) { c.finishLease(key, committed, response, err, reply) }
		case held.allowsCommit(request) && slices.ContainsFunc(held.batch, func(e *entry) bool { return e.hasAccessChanged() }):
			admitted = false // The combiner releases the lease, and the operations return to their clients.
		case held.allowsCommit(request):
			admitted, held.isCommitting, held.duration = true, true, time.Since(held.grantedAt)
			held.draftBlockCount = countCommitBlocks(request)
			held.addConditions(request)
			q.clearOverdue()
			finish = func(response *wire.CommitResponse, err error) {
				if len(held.batch) > maxInlineBatchOperations {
					go c.finishLease(key, held, response, err, reply)
				} else {
					c.finishLease(key, held, response, err, reply)
				}
			}
		case !admitted || q.conflictsWith(request):
			q.observeLateRenewal(&wire.LeaseRequest{Lease: request.Lease})
			admitted = false
		case isDirectEdge:
			q.directCommitCount++
			finish = func(response *wire.CommitResponse, err error) {
				q.tryUpdate(func(q *queue) { // A queue that has replaced q does not count this commit.
					q.directCommitCount--
					q.dispatchBatch()
				})
				reply(response, err)
			}
		}
	})
	return finish, admitted
}

func (c *Coordinator) finishLease(key content.FileKey, held *lease, response *wire.CommitResponse, err error, reply CommitReply) {
	isQueued := false
	c.updateQueue(key, false, func(q *queue) {
		if q.lease == held && q.observeShareRefusal(held, err) {
			return // The holder's next commit is redirected to the queue.
		}
		mustCheckName := held.owner != nil && response.GetActualFreezes() != nil
		mustCheckModeOrLocks := held.owner != nil && (response.GetModeVersion() != 0 || response.GetHasLaterLocks())
		// A frozen file refuses commits with a transient error, and overlapping freezes would do so for ever.
		if q.lease == held && (mustCheckName || retry.IsTransient(err) && time.Since(held.grantedAt) > LeaseTimeout) {
			held.delayFreezes()
		}
		switch status := response.GetStatus(); {
		case mustCheckName || mustCheckModeOrLocks || status == wire.CommitResponse_NOT_RELAYED || errors.Is(err, errcode.StalePlacement) ||
			errors.Is(err, errcode.StaleKeyEpoch) || retry.IsTransient(err):
			// The holder repeats the commit. A successor would meet the same refusal, and each change of the holder
			// costs the operations one of their few attempts.
			held.isCommitting = false
			held.timer.Reset(q.getLeaseTimeout())
			return
		case status == wire.CommitResponse_COMMITTED || status == wire.CommitResponse_DUPLICATE:
			q.endLease(held, leaseCommitted)
		case errors.Is(err, errcode.NoSpace) && held.owner != nil:
			q.endLease(held, leaseRefused)
		case errors.Is(err, errcode.NoSpace):
			q.splitBatch(held)
		default:
			q.endLease(held, leaseFailed)
		}
		if isQueued = response != nil; !isQueued {
			return
		}
		q.deferredReplies = append(q.deferredReplies, func() func() {
			response.Next = q.getNextGrant(held.combinerID, held.grant.Lease)
			return func() { reply(response, err) }
		})
		if !q.isLoading || q.getNextGrant(held.combinerID, held.grant.Lease) == nil {
			q.sendDeferredReplies()
		}
	})
	if !isQueued {
		reply(response, err)
	}
}

// AwaitBatch replies to call once a combiner has a batch or its term ends, or after progressInterval. It does not block.
func (c *Coordinator) AwaitBatch(call Call[wire.AwaitBatchResponse], request *wire.AwaitBatchRequest) {
	key, err := content.NewFileKey(request.Volume, request.File)
	if err != nil {
		call.Reply(nil, err)
		return
	}
	var next *wire.Grant
	isWaiting := false
	c.updateQueue(key, false, func(q *queue) {
		if held := q.lease; held != nil && held.grant.Lease == request.LastLease && !held.isCommitting {
			q.endLease(held, leaseDeclined)
		}
		if next = q.getNextGrant(request.CombinerId, request.LastLease); next != nil && next.Lease == 0 {
			q.combiner.contactTime = time.Now()
			q.combiner.idleTimer.Reset(idleTimeout)
			q.setBatchWaiter(call, request)
			isWaiting = true
		}
	})
	if !isWaiting {
		call.Reply(&wire.AwaitBatchResponse{Next: next}, nil)
	}
}

// UpdateLease renews or releases a lease, and releases or drains a combiner's term. It ignores those that have ended.
func (c *Coordinator) UpdateLease(request *wire.LeaseRequest) (*wire.LeaseResponse, error) {
	key, err := content.NewFileKey(request.Volume, request.File)
	if err != nil {
		return nil, err
	}
	response := &wire.LeaseResponse{IsLost: true}
	c.updateQueue(key, false, func(q *queue) {
		if request.IsCutOff {
			q.requireProbes()
		}
		if q.hasCombiner(request.CombinerId) {
			q.combiner.contactTime = time.Now()
			if q.combiner.isDraining = q.combiner.isDraining || request.Drain; request.Release {
				q.retireCombiner()
			}
		}
		switch held := q.lease; {
		case held == nil || !held.isNamedBy(request):
			q.observeLateRenewal(request)
		case request.Release && request.RefusedBlockCount != 0 && held.owner != nil:
			held.draftBlockCount = request.RefusedBlockCount
			q.endLease(held, leaseRefused)
		case request.Release:
			q.endLease(held, leaseFailed)
		default:
			held.timer.Reset(q.getLeaseTimeout())
			q.clearOverdue()
			response.IsLost, response.ShouldYield = false, q.shouldYield(held)
		}
	})
	return response, nil
}

// Reset ends every lease and tells every waiting client to submit again. The server calls it when it
// loses the leadership.
func (c *Coordinator) Reset() {
	c.mutex.Lock()
	keys := slices.Collect(maps.Keys(c.queues))
	c.mutex.Unlock()
	for _, key := range keys {
		c.updateQueue(key, false, func(q *queue) { q.answerAll(nil) })
	}
}
