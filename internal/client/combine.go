package client

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/metaclient"
	"github.com/blindfs/blindfs/internal/seal"
	"github.com/blindfs/blindfs/internal/wire"
)

const (
	// leaseRenewalInterval is a quarter of the time after which the leader ends a lease.
	leaseRenewalInterval = 250 * time.Millisecond
	// leaseProgressTimeout is how long a combiner keeps its lease without storing a fragment. One
	// that reaches metadata but not storage must not block the file.
	leaseProgressTimeout = 5 * time.Second
)

// runQueued submits the mutation to its file's queue until some combiner, perhaps this client, has
// applied it, and returns its sealed result.
func (t *transaction) runQueued(ctx context.Context) ([]byte, error) {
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
			committed, err := t.combine(ctx, reply.Grant)
			if err != nil || isApplied(committed) {
				return committed.GetSealedResult(), err
			}
		}
		if reply.InProgress || reply.Grant != nil {
			cancel()
			waitContext, cancel = client.withTimeout(ctx)
		}
	}
}

func (t *transaction) submit(ctx context.Context) (*wire.SubmitResponse, error) {
	f, meta := t.file, t.file.volume.client.meta
	request := &wire.SubmitRequest{
		Volume:      uint64(f.volume.id),
		File:        f.id[:],
		Queued:      &wire.QueuedOperation{Operation: t.operation.id},
		Range:       getCoveringRange(t.getOwnMutations()),
		Relay:       f.volume.client.getRelayMode(1),
		RoundTripUs: uint32(min(f.volume.client.getRoundTrip().Microseconds(), math.MaxUint32)),
	}
	if t.own.isQueueable() && len(t.following) == 0 && !t.isSolo {
		request.Queued.SealedOperation = f.getKeys().SealMessage(seal.PurposeOperation, encodeMutation(&t.own), getSealContext(t.operation.id))
	}
	if err := ctx.Err(); err != nil {
		return nil, errcode.New(errcode.Unavailable, "wait in the queue of file %v: %v", f.id, err)
	}
	if err := t.operation.markSent(ctx); err != nil {
		return nil, err
	}
	return metaclient.Call(ctx, meta, f.shard, wire.Submit, request)
}

// combine applies the client's own mutation and a grant's batch in one commit.
func (t *transaction) combine(ctx context.Context, grant *wire.Grant) (reply *wire.CommitResponse, err error) {
	t.lease = t.file.holdLease(grant.Lease)
	defer func() {
		t.lease.stop(err != nil)
		t.lease = nil
	}()
	current, err := t.file.openMap(ctx, grant.Current)
	if err != nil {
		return nil, err
	}
	if len(grant.Batch) > 0 {
		t.file.isShared.Store(true)
	}
	if len(t.following) > 0 {
		current = nil // It has only the first and last block of the range.
	}
	mutations := append(t.getOwnMutations(), t.file.openBatch(ctx, grant.Batch)...)
	start, err := t.loadBase(ctx, mutations, current)
	if err != nil {
		return nil, err
	}
	reply, err = t.attempt(ctx, start, mutations)
	if errcode.GetCode(err) == errcode.NoSpace && len(grant.Batch) > 0 {
		// Alone, the mutation may fit the quota, and a truncate may use the space reserve. A refused
		// commit has ended the lease, so it queues again.
		t.isSolo = true
		t.lease.sendUpdate(true)
		return &wire.CommitResponse{Status: wire.CommitResponse_REDIRECTED}, nil
	}
	return reply, err
}

// lease renews a grant for as long as its holder makes progress.
type lease struct {
	file      *file
	id        uint64
	grantedAt time.Time
	// progressAt is the time from grantedAt to the last progress.
	progressAt atomic.Int64
	timer      *time.Timer
	isStopped  atomic.Bool
}

func (f *file) holdLease(id uint64) *lease {
	l := &lease{file: f, id: id, grantedAt: time.Now()}
	l.timer = time.AfterFunc(leaseRenewalInterval, func() { f.volume.client.startTask(l.renewPeriodically) })
	return l
}

// noteProgress does nothing on a nil lease.
func (l *lease) noteProgress() {
	if l != nil {
		l.progressAt.Store(int64(time.Since(l.grantedAt)))
	}
}

func (l *lease) renewPeriodically(ctx context.Context) {
	ticker := time.NewTicker(leaseRenewalInterval)
	defer ticker.Stop()
	for !l.isStopped.Load() && time.Since(l.grantedAt)-time.Duration(l.progressAt.Load()) < leaseProgressTimeout {
		l.sendUpdate(false)
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// stop ends the renewals. A commit ends the lease by itself; after a failure, release spares the other
// clients its timeout.
func (l *lease) stop(release bool) {
	l.timer.Stop()
	l.isStopped.Store(true)
	if release {
		l.sendUpdate(true)
	}
}

// sendUpdate does not wait for the reply, so renewals keep their pace at any round-trip time.
func (l *lease) sendUpdate(release bool) {
	f := l.file
	request := &wire.LeaseRequest{Volume: uint64(f.volume.id), File: f.id[:], Lease: l.id, Release: release}
	f.volume.client.startTask(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
		defer cancel()
		_, _ = metaclient.Call(ctx, f.volume.client.meta, f.shard, wire.UpdateLease, request)
	})
}
