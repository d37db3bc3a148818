package content

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// resealBlocks stores the same plaintext again, under the newest key epoch and one write ID for each run
// of consecutive blocks. It fails with Conflict if any of the blocks has changed or is contended.
func (f *file) resealBlocks(ctx context.Context, state *fileState, extents []extent, allowTrashed bool) error {
	var blocks blockList
	var readSet []*wire.BlockVersion
	for _, old := range extents {
		for index := old.first; index < old.end; index++ {
			blocks, readSet = append(blocks, block{index: index, plaintext: newPlaintext()}), append(readSet, &wire.BlockVersion{BlockIndex: index, WriteId: old.writeID[:]})
		}
	}
	if err := f.fetchBlocks(ctx, extents, fetchNormal, nil, blocks.getPlaintext); err != nil {
		return err
	}
	op, err := f.BeginOperation(ctx, session.AcceptAnySession) // A reseal changes no plaintext, so it depends on no lock.
	if err != nil {
		return err
	}
	err = f.Volume.Retry(ctx, func() error {
		request := f.newCommit(op, readSet)
		request.Reseal, request.AllowTrashed = true, allowTrashed
		transfer := upload{file: f, keys: f.GetKeys(), blocks: blocks, commit: request}
		transfer.assignExtents()
		if err := transfer.putBlocks(ctx); err != nil {
			return err
		}
		if blocks.getPlaintext(state.getEdgeIndex()) != nil {
			request.Edge = newEdgeChange(transfer.keys, state.Size, request.Extents)
			request.Edge.ExpectedWriteId = state.edgeWriteID[:]
		}
		reply, err := f.sendCommit(ctx, op, request)
		if errors.Is(err, errUploadObsolete) || err == nil && !isApplied(reply) {
			return errcode.New(errcode.Conflict, "reseal blocks from %d of file %v", extents[0].first, f.ID)
		}
		if err == nil && reply.Status == wire.CommitResponse_COMMITTED {
			f.updateCachedBlocks(request.Extents, blocks)
		}
		return err
	})
	if err == nil {
		op.Finish()
	} else {
		_, err = op.Abandon(ctx, err)
	}
	return err
}

// updateCachedBlocks replaces the cached versions of resealed blocks, on which the client's next write
// would conflict.
func (f *file) updateCachedBlocks(extents []*wire.Extent, blocks blockList) {
	cache := f.engine.blocks
	for _, written := range extents {
		for index := written.FirstBlock; index < written.FirstBlock+uint64(written.BlockCount); index++ {
			if _, ok := cache.peekVersion(f.getBlockKey(index)); ok {
				cache.setBlock(f.getBlockKey(index), format.WriteID(written.WriteId), blocks.getPlaintext(index))
			}
		}
	}
}

func countBlocks(extents []extent) (blockCount int64) {
	for _, e := range extents {
		blockCount += int64(e.end - e.first)
	}
	return blockCount
}
