package buffered

// The servers charge a batch only for its net growth. A rewrite that fits into the file's committed blocks needs no quota as
// one commit, but the early commit of a prefix would release the quota of the rest (journal/bugs/round2-rewrite-emptied-at-quota.md).

import (
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// isRewriteWithin reports whether batch leaves at most blockCount blocks, whatever the file's size before it.
func isRewriteWithin(batch content.Batch, blockCount uint64) bool {
	size, isKnown := batch.GetFinalSize()
	return isKnown && size <= format.MaxFileSize && format.GetBlockCount(size) <= blockCount
}

// holdRewrite returns the pending batch and the file's committed block count, if that batch has a truncate and the cluster
// has space for the counted changes. Otherwise blockCount is 0. No commit of b starts before release.
func (b *writeBuffer) holdRewrite(ctx context.Context) (batch content.Batch, blockCount uint64, release func()) {
	if !slices.ContainsFunc(b.getPendingBatch(), content.Change.IsTruncate) || b.volume.clusterLimit.isExceededAfterRefresh() || b.access.Acquire(ctx, 1) != nil {
		return nil, 0, func() {}
	}
	if info, err := b.volume.StatContent(ctx, b.id); err == nil { // Otherwise the caller's commit reports the error.
		blockCount = info.BlockCount
	}
	return b.getPendingBatch(), blockCount, func() { b.access.Release(1) }
}

func (b *writeBuffer) getPendingBatch() content.Batch {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.pending.batch
}

// hasFittingRewrite reports whether the uncommitted changes are a rewrite that needs no quota.
func (b *writeBuffer) hasFittingRewrite(ctx context.Context) bool {
	batch, blockCount, release := b.holdRewrite(ctx)
	defer release()
	return isRewriteWithin(batch, blockCount)
}

// tryJoinRewrite is tryAdd for a change that may not fit into the free space, if the batch then needs no quota.
func (b *writeBuffer) tryJoinRewrite(ctx context.Context, writer uint64, change content.Change, space spaceUse) (isAdded bool) {
	_, blockCount, release := b.holdRewrite(ctx)
	defer release()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	batch := b.pending.batch
	if b.err != nil || len(batch) == 0 || !b.pending.hasRoomFor(change) || !isRewriteWithin(append(batch, change), blockCount) {
		return false
	}
	b.appendChange(writer, change, space)
	return true
}
