package client

import (
	"context"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// minStandbyBatchLength is the number of queued operations that exceed TCP's initial congestion window.
	minStandbyBatchLength = 4
	// maxStandbyDuration is how long a client combines for others after a mutation of its own.
	maxStandbyDuration = 30 * time.Second
)

// startStandby offers, in the background, to combine the batch after grant too. This client's connection
// has just carried a batch, whereas another's would spend several round trips in TCP slow start.
func (t *transaction) startStandby(grant *wire.Grant) {
	next := &transaction{file: t.file, standbyDeadline: t.standbyDeadline}
	if len(t.mutations) > 0 && len(grant.Batch) >= minStandbyBatchLength {
		next.standbyDeadline = time.Now().Add(maxStandbyDuration)
	}
	if !time.Now().Before(next.standbyDeadline) {
		return
	}
	session := t.operation.id.Session
	t.file.volume.client.startTask(func(lifetime context.Context) {
		// Close waits for the batch, because an abandoned grant stalls the file until its lease expires.
		ctx, cancel := context.WithCancel(context.WithoutCancel(lifetime))
		defer cancel()
		defer context.AfterFunc(lifetime, func() { time.AfterFunc(cleanupTimeout, cancel) })()
		next.runStandby(ctx, session, grant.Lease)
	})
}

// runStandby makes one offer, and commits the batch if it gets one. It reports no error: the batch
// returns to the queue, and its own clients see any error that lasts.
func (t *transaction) runStandby(ctx context.Context, session, heldLease uint64) {
	client := t.file.volume.client
	var err error
	if t.operation, err = client.newOperation(ctx, t.file.shard, session); err != nil {
		return
	}
	// The client's other estimates include the time that its batches take.
	request := t.newSubmission(client.meta.GetShortestRoundTrip())
	request.StandbyLease = heldLease
	reply, err := callGroup(ctx, client, t.file.shard, wire.Submit, request)
	if err != nil || reply.Grant == nil {
		t.operation.finish()
		return
	}
	t.operation.isSent = true
	if result, _ := t.combineBatch(ctx, reply.Grant); result.isApplied {
		t.operation.finish()
	} else {
		t.operation.abortInBackground()
	}
}
