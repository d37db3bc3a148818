package combine

// Executors take a queue's mutex, so its holder reads the shard only from memory. A goroutine loads what is missing.

import (
	"errors"
	"slices"
	"sync"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

// maxLoadCount is the number of loads after which a dispatch waits for the shard itself. A record can be too large for the cache.
const maxLoadCount = 3

// dispatchBatch answers the finished entries at the head of the queue and grants the next lease, if the
// file is free. If the shard's state is not at hand, that happens once it is.
func (q *queue) dispatchBatch() { q.dispatchAfterLoads(0) }

func (q *queue) dispatchAfterLoads(loadCount int) {
	if q.lease != nil || q.directCommitCount > 0 || q.recallTimer != nil || len(q.waiting) == 0 {
		return
	}
	read := q.coordinator.replica.TryReadLocal
	if loadCount == maxLoadCount {
		read = q.coordinator.replica.ReadLocal
	}
	err := read(q.grantNextLease)
	if len(q.taken) > 0 {
		q.waiting, q.taken = slices.Concat(q.taken, q.waiting), nil
	}
	if errors.Is(err, kv.ErrWouldBlock) {
		q.startLoad(loadCount + 1)
	} else if err != nil {
		q.answerAll(err)
	}
}

// grantNextLease can be abandoned at any read. q.taken then has the entries that must return to the head of the queue.
func (q *queue) grantNextLease(reader kv.Reader) error {
	for ; q.lease == nil && len(q.waiting) > 0; q.taken = nil {
		batch := q.takeBatch(reader)
		if q.shouldLinger(batch) {
			return nil
		}
		if err := q.grantLease(reader, batch); err != nil {
			return err
		}
	}
	return nil
}

// startLoad dispatches again once the records of the next batch are cached and the shard has applied its current entry.
func (q *queue) startLoad(loadCount int) {
	if q.isLoading {
		return
	}
	q.isLoading = true
	c, entries := q.coordinator, slices.Clone(q.waiting[:min(len(q.waiting), maxBatchOperations+1)])
	go func() {
		c.replica.Prefetch(func(reader kv.Reader) {
			for _, e := range entries {
				session.GetOutcome(reader, e.request.Queued.Operation)
			}
			c.shard.PrefetchLookup(reader, q.newLookup(entries))
		})
		_ = c.replica.ReadLocal(func(kv.Reader) error { return nil }) // The dispatch meets any error itself.
		q.tryUpdate(func(q *queue) {
			q.isLoading = false
			q.dispatchAfterLoads(loadCount)
			if q.updateUnsealed(); !q.isLoading {
				q.sendDeferredReplies()
			}
		})
	}()
}

func (q *queue) sendDeferredReplies() {
	for _, prepare := range q.deferredReplies {
		q.dueReplies = append(q.dueReplies, prepare())
	}
	q.deferredReplies = nil
}

// newLookup returns the request for the base of a batch. It needs no lock.
func (q *queue) newLookup(batch []*entry) *wire.LookupRequest {
	return &wire.LookupRequest{Volume: uint64(q.key.Volume), File: q.key.File[:], Ranges: getBoundaryRanges(batch)}
}

// takeBatch moves entries from the head of the queue to q.taken: one solo entry, or as many others as fit.
func (q *queue) takeBatch(reader kv.Reader) []*entry {
	var size int64
	var generation uint64
	operationLimit := q.getBatchOperationLimit()
	getModeVersion := sync.OnceValue(func() uint64 { return q.coordinator.shard.GetModeVersion(reader, q.key) })
	for ; len(q.waiting) > 0; q.waiting[0], q.waiting = nil, q.waiting[1:] {
		e := q.waiting[0]
		if e.request.ExpectsNoFreeze && q.coordinator.shard.GetFreezeCount(reader, q.key) != 0 {
			e.isCombiningDisabled = true // Only its client can check the path again.
		}
		if version := e.request.AttributeVersion; version != 0 && version < getModeVersion() {
			e.isCombiningDisabled = true // Only its client can check the mode again.
		}
		if e.isAnswered || q.removeIfFinished(reader, e, &generation) || q.deferIfUnsealed(e) {
			continue
		}
		if !e.isCombiningDisabled && e.hasAccessChanged() {
			if e.isAwaited() {
				q.expectResubmission(e, e.getCopyCount())
			}
			q.removeEntry(e, &wire.SubmitResponse{}, nil) // The gate decides about its resubmission.
			continue
		}
		size += e.getSize()
		if len(q.taken) > 0 && (e.isCombiningDisabled || q.taken[0].isCombiningDisabled || len(q.taken) == operationLimit || size > q.combiner.batchByteLimit) {
			break
		}
		q.taken = append(q.taken, e)
	}
	return q.taken
}

// removeIfFinished caches the plaintext generation that reader shows in generation, which starts as 0.
func (q *queue) removeIfFinished(reader kv.Reader, e *entry, generation *uint64) bool {
	operation := e.request.Queued.Operation
	switch state, result := session.GetOutcome(reader, operation); state {
	case session.Pending:
		return false
	case session.Applied:
		if *generation == 0 {
			*generation = content.GetPlaintextGeneration(reader, q.key)
		}
		q.removeEntry(e, &wire.SubmitResponse{Applied: true, SealedResult: result, AppliedGeneration: *generation}, nil)
	default:
		q.removeEntry(e, nil, errcode.New(errcode.SessionExpired, "operation %d of session %d is finished", operation.Sequence, operation.Session))
	}
	return true
}
