package content

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// maxCombinerCount bounds the files that a client combines for at once. Each takes an operation slot.
	maxCombinerCount = 256
	// maxFilteredSlotCount bounds a combiner's replay filter. The term ends when it is full.
	maxFilteredSlotCount = 1 << 16
	// openChunkLength is the number of operations that one goroutine decrypts, in about 0.3 ms.
	openChunkLength = 64
)

// combiner applies other clients' mutations of one file, batch after batch, until the shard leader ends its term.
type combiner struct {
	file  *file
	lease *lease
	// operation is the ID of the next commit. It keeps the slot of the client's own mutation, because all
	// other slots may be waiting in the queue.
	operation *session.Operation
	// hasDraft is set if operation may have stored fragments or sent a commit.
	hasDraft bool
	replays  replayFilter
}

// startCombiner serves a term in the background, starting with the grant from the reply to a commit.
func (f *file) startCombiner(held *lease, op *session.Operation, first *wire.Grant) {
	c := &combiner{file: f, lease: held, operation: op, replays: replayFilter{}}
	isStarted := f.Volume.Client.StartTask(func(lifetime context.Context) {
		// Close waits for the batch and the release, because an abandoned lease stalls the file until it expires.
		ctx, cancel := context.WithCancel(context.WithoutCancel(lifetime))
		defer cancel()
		termContext, endTerm := context.WithCancel(ctx)
		defer endTerm()
		defer context.AfterFunc(lifetime, func() {
			time.AfterFunc(session.CleanupTimeout, cancel)
			time.AfterFunc(session.CleanupTimeout/2, endTerm)
			if !c.requestDrain(termContext) {
				endTerm()
			}
		})()
		isRetired := c.serveTerm(ctx, termContext, first)
		if held.stop(false); !isRetired {
			held.release(ctx)
		}
		if c.hasDraft {
			c.operation.AbortInBackground()
		} else {
			c.operation.Finish()
		}
	})
	if !isStarted {
		held.stop(false)
		op.Finish()
	}
}

// requestDrain asks the leader to end the term of a closing client. A release would waste the copies that are sealed for it.
func (c *combiner) requestDrain(ctx context.Context) (isAccepted bool) {
	return c.lease.sendRequest(ctx, &wire.LeaseRequest{Drain: true}) != nil
}

// serveTerm reports whether the leader ended the term. It returns no error: the operations go back to their
// own clients, which see any error that lasts.
func (c *combiner) serveTerm(ctx, termContext context.Context, grant *wire.Grant) (isRetired bool) {
	f, client := c.file, c.file.Volume.Client
	isOverLimit := f.engine.combinerCount.Add(1) > maxCombinerCount
	defer f.engine.combinerCount.Add(-1)
	for {
		if grant.Lease != 0 {
			grant = c.commitBatch(ctx, grant)
		}
		f.isShared.Store(true)
		if grant == nil || termContext.Err() != nil || isOverLimit || len(c.replays) > maxFilteredSlotCount {
			return false
		}
		f.combinerID.Store(c.lease.combinerID)
		if grant.Lease == 0 {
			request := &wire.AwaitBatchRequest{Volume: uint64(f.Volume.ID), File: f.ID[:], CombinerId: c.lease.combinerID, LastLease: c.lease.getID()}
			c.lease.setAwaitingBatch(true)
			reply, err := session.Call(termContext, client, f.Shard, wire.AwaitBatch, request)
			c.lease.setAwaitingBatch(false)
			if grant = reply.GetNext(); grant == nil {
				return err == nil
			}
		}
	}
}

// commitBatch returns the next grant, which is empty if there is no batch yet, or nil to end the term.
func (c *combiner) commitBatch(ctx context.Context, grant *wire.Grant) *wire.Grant {
	t := &transaction{file: c.file, operation: c.operation, retrier: c.file.Volume.NewRetrier()}
	defer t.buffers.release()
	result, err := t.commitGrant(ctx, c.lease, grant, c.openBatch(ctx, grant.Batch))
	if c.hasDraft = !result.isApplied; result.isApplied {
		c.operation = c.operation.NewSuccessor()
	}
	if errors.Is(err, errcode.NoSpace) || errors.Is(err, errcode.Conflict) {
		// AwaitBatch declines the batch. Alone, a mutation may fit the quota, and a truncate may use the space reserve.
		return &wire.Grant{}
	}
	return result.next
}

// openBatch leaves out the operations that it cannot authenticate or has seen before. Their own clients then
// apply them.
func (c *combiner) openBatch(ctx context.Context, batch []*wire.QueuedOperation) []mutation {
	opened := make([]mutation, len(batch))
	openChunk := func(start int) {
		for index := start; index < min(start+openChunkLength, len(batch)); index++ {
			if m, err := c.file.openCopy(ctx, batch[index], c.lease.combinerID); err == nil {
				opened[index] = m
			}
		}
	}
	var opening sync.WaitGroup
	for start := openChunkLength; start < len(batch); start += openChunkLength {
		opening.Go(func() { openChunk(start) })
	}
	openChunk(0)
	opening.Wait()
	mutations := opened[:0]
	for index, m := range opened {
		if m.operation != nil && c.replays.admitCopy(batch[index]) {
			mutations = append(mutations, m)
		}
	}
	return mutations
}
