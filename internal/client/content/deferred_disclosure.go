package content

import (
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// A pause or failover during an upload ends the lease, and would waste one of the append's few drafts. But the block
// counts of an append's drafts differ by at most 1, so only a draft's last blocks disclose anything new. An append
// that has lost drafts therefore uploads the other blocks first, and the last ones only if it still holds the lease.
// A server that falsely reports the lease as lost learns nothing, and one that falsely confirms it uses up a draft.

const (
	// minDeferredDisclosureCount is the number of disclosures from which a large append pays two round trips for
	// that. A small one, whose upload a fault rarely hits, does so only for its last draft.
	minDeferredDisclosureCount = 2
	// maxUndisclosedDraftCount ends the attempts of a client that can never keep a lease.
	maxUndisclosedDraftCount = 32
)

// getPrefixBlockCount returns a count that is below that of every draft, and follows from one that is disclosed.
func (t *transaction) getPrefixBlockCount() int {
	if slices.ContainsFunc(t.mutations, func(m mutation) bool { return m.kind != kindAppend }) {
		return 0
	}
	return max(t.disclosures.lastBlockCount-2, 0)
}

// shouldDeferDisclosure reports whether uploadPrefix must precede a draft on start.
func (t *transaction) shouldDeferDisclosure(start *base) bool {
	d := &t.disclosures
	if t.lease == nil || !t.isNewDisclosure(start) || d.isExhausted() || d.undisclosedCount == maxUndisclosedDraftCount {
		return false
	}
	return d.count >= maxDisclosureCount-1 || d.count >= minDeferredDisclosureCount && t.getPrefixBlockCount() >= maxQueuedSize/format.BlockSize
}

// uploadPrefix stores the first blocks of the draft on start, and reports whether the lease has outlasted that.
// It sets t.interior to those blocks, which the caller must clear before it uses another base.
func (t *transaction) uploadPrefix(ctx context.Context, start *base) (isLeaseHeld bool, err error) {
	f := t.file
	if blockCount := t.getPrefixBlockCount(); blockCount > 0 {
		keys := f.GetKeys()
		d, request, err := t.buildDraft(keys, start, nil)
		if err != nil {
			return false, err
		}
		prefix := upload{file: f, keys: keys, blocks: d.blocks[:blockCount], commit: request, lease: t.lease}
		prefix.assignExtents()
		if err := prefix.putBlocks(ctx); err != nil {
			return false, err
		}
		t.interior = request.Extents[0]
	}
	reply, err := session.Call(ctx, f.Volume.Client, f.Shard, wire.UpdateLease, &wire.LeaseRequest{Volume: uint64(f.Volume.ID), File: f.ID[:], Lease: t.lease.getID()})
	if err != nil || reply.IsLost {
		t.disclosures.undisclosedCount++
		return false, err
	}
	t.lease.noteProgress()
	return true, nil
}
