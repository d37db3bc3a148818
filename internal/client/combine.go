package client

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// applyQueued submits the mutation to its file's queue until some combiner, perhaps this client, has
// applied it, and returns its sealed result.
func (t *transaction) applyQueued(ctx context.Context) ([]byte, error) {
	client := t.file.volume.client
	waitContext, cancel := client.withTimeout(ctx)
	defer func() { cancel() }()
	for {
		reply, err := t.submit(waitContext)
		switch {
		case err != nil:
			return nil, err
		case reply.Applied:
			t.file.isShared.Store(true)
			return reply.SealedResult, nil
		case reply.Grant != nil:
			if result, err := t.combineBatch(ctx, reply.Grant); err != nil || result.isApplied {
				return result.sealedResult, err
			}
		}
		if reply.InProgress || reply.Grant != nil {
			cancel()
			waitContext, cancel = client.withTimeout(ctx)
		}
	}
}

func (t *transaction) submit(ctx context.Context) (*wire.SubmitResponse, error) {
	f := t.file
	request := t.newSubmission(f.volume.client.getRoundTrip())
	if m := &t.mutations[0]; len(t.mutations) == 1 && m.isQueueable() && !t.isSolo {
		request.Queued.SealedOperation = f.getKeys().SealMessage(seal.PurposeOperation, encodeMutation(m), getSealContext(t.operation.id))
	}
	if err := ctx.Err(); err != nil {
		return nil, errcode.New(errcode.Unavailable, "wait in the queue of file %v: %v", f.id, err)
	}
	if err := t.operation.markSent(ctx); err != nil {
		return nil, err
	}
	return metaclient.Call(ctx, f.volume.client.meta, f.shard, wire.Submit, request)
}

// newSubmission returns a request without a sealed operation.
func (t *transaction) newSubmission(roundTrip time.Duration) *wire.SubmitRequest {
	f := t.file
	return &wire.SubmitRequest{
		Volume:      uint64(f.volume.id),
		File:        f.id[:],
		Queued:      &wire.QueuedOperation{Operation: t.operation.id},
		Range:       getCoveringRange(t.mutations),
		Relay:       f.volume.client.getBatchRelayMode(1),
		RoundTripUs: uint32(min(roundTrip.Microseconds(), math.MaxUint32)),
	}
}

// combineBatch applies the client's own mutations and a grant's batch in one commit.
func (t *transaction) combineBatch(ctx context.Context, grant *wire.Grant) (result outcome, err error) {
	t.lease = t.file.holdLease(grant.Lease)
	defer func() {
		t.lease.stop(err != nil)
		t.lease = nil
	}()
	t.startStandby(grant)
	current, err := t.file.openMap(ctx, grant.Current)
	if err != nil {
		return outcome{}, err
	}
	if len(grant.Batch) > 0 {
		t.file.isShared.Store(true)
	}
	if len(t.mutations) > 1 {
		current = nil // It has only the first and last block of the submitted range.
	}
	queued := t.file.openBatch(ctx, grant.Batch)
	if !t.file.volume.client.replays.admitBatch(queued) {
		t.isSolo = true // Another client can combine the batch.
		t.lease.sendUpdate(true)
		return outcome{}, nil
	}
	start, err := t.file.loadBase(ctx, slices.Concat(t.mutations, queued), current)
	if err != nil {
		return outcome{}, err
	}
	result, err = t.attemptCommit(ctx, start, queued)
	if errcode.GetCode(err) == errcode.NoSpace && len(grant.Batch) > 0 {
		// Alone, the mutation may fit the quota, and a truncate may use the space reserve.
		t.isSolo = true
		t.lease.sendUpdate(true)
		return outcome{}, nil
	}
	return result, err
}
