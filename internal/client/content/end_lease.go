package content

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// EndLease is a file's write lease, taken before the data of its commit is known. Until it ends or expires, other
// commits that change the size wait. No result depends on that. The holder calls either Extend or Release, once.
type EndLease struct {
	store       *Store
	transaction *transaction
	held        *lease
	grant       *wire.Grant
}

// AcquireEndLease waits in the file's queue. The lease expires like that of a stalled client: see leaseStallTimeout.
func (s *Store) AcquireEndLease(ctx context.Context, id format.FileID) (_ *EndLease, err error) {
	t := s.newTransaction(id, mutation{kind: kindAppend})
	t.isSolo = true
	if t.operation, err = t.file.BeginOperation(ctx, t.checks.guard); err != nil {
		return nil, err
	}
	l := &EndLease{store: s, transaction: t}
	waitContext, cancel := t.file.Volume.Client.WithTimeout(ctx)
	defer cancel()
	for l.grant == nil {
		reply, err := t.submit(waitContext, t.newSubmission(0))
		if err != nil {
			t.operation.AbortInBackground()
			return nil, err
		}
		l.grant = reply.Grant
	}
	l.held = t.file.newLease(0, func(error) {})
	l.held.setID(l.grant.Lease)
	return l, nil
}

// Extend commits NewExtension(data, offset), and ends the lease.
func (l *EndLease) Extend(ctx context.Context, data []byte, offset int64) error {
	t := l.store.newTransaction(l.transaction.file.ID, NewExtension(data, offset).mutation)
	if err := t.mutations[0].validate(); err != nil {
		l.Release()
		return err
	}
	t.operation, t.retrier, t.isSolo = l.transaction.operation, t.file.Volume.NewRetrier(), true
	if err := t.checkHistory(ctx); err != nil {
		l.Release()
		return err
	}
	result, err := t.commitGrant(ctx, l.held, l.grant, nil)
	l.held.stop(!result.isApplied)
	if err == nil && result.isApplied {
		t.operation.Finish()
		t.extendHistory(ctx)
		return nil
	}
	_, err = t.runAttempts(ctx) // It continues the same operation, which applies at most once.
	return err
}

// Release ends the lease without a commit, in the background.
func (l *EndLease) Release() {
	l.held.stop(true)
	l.transaction.operation.AbortInBackground()
}
