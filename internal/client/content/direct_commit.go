package content

// A mount commits its stores into a mapping before it releases a recalled read lease. In the file's queue they could wait
// for the change that has recalled it, so it releases that lease as soon as an own change enters the queue. The stores would
// then follow a later change. So they, and the buffered changes before them, enter the queue only if it has other writers.

import "context"

// maxCurrentBaseCommits bounds the attempts of applyToCurrentBase, which concurrent writers could starve.
const maxCurrentBaseCommits = 4

// MarkBuffered returns the handle for a commit of changes whose calls have already returned. It takes their growth from ClaimQuota.
func (s *Store) MarkBuffered() *Store {
	derived := *s
	derived.checks.isBuffered = true
	return &derived
}

// mayPrecedeStores reports whether stores into a mapping can be waiting for the commit of buffered changes.
func (t *transaction) mayPrecedeStores() bool {
	return t.checks.isBuffered && t.file.store.leases.IsPinned(getLeasedObject(t.file.ID))
}

// applyToCurrentBase commits directly from the base of a linearizable lookup, so an editor's refusal is final.
// If the mutations have not applied and there is no error, they must enter the queue.
func (t *transaction) applyToCurrentBase(ctx context.Context) (outcome, error) {
	// As in selectBase, an append uses at most one of its drafts without the queue's lease.
	for commitCount := 0; commitCount < maxCurrentBaseCommits && t.disclosures.count == 0; commitCount++ {
		current, err := t.file.lookUpBase(ctx, t.mutations, false, fetchNormal)
		if err != nil {
			return outcome{}, err
		}
		start, err := t.loadBase(ctx, t.mutations, current, fetchNormal)
		if err != nil {
			return outcome{}, err
		}
		if result, err := t.attemptCommit(ctx, start, nil); err != nil || !result.isConflict {
			return result, err
		}
	}
	return outcome{}, nil
}
