package content

import (
	"context"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// SeekTarget is what Seek looks for.
type SeekTarget uint8

// The targets. As in lseek(2), the end of the file counts as a hole, and data can hold zeros.
const (
	SeekData SeekTarget = iota
	SeekHole
)

// A seek looks up minSeekBlocks at first, and twice as many each time that they are all data.
const (
	minSeekBlocks = format.StripeBlocks
	maxSeekBlocks = 64 * minSeekBlocks
)

// Seek returns the first offset from offset on that belongs to target, in one generation. It fails with
// NotFound if there is none, or offset is not before the end of the file.
func (s *Store) Seek(ctx context.Context, id format.FileID, offset int64, target SeekTarget) (int64, error) {
	found, isFound, err := s.getFile(id).seekWithin(ctx, offset, target, minSeekBlocks, nil)
	if isFound || err != nil {
		return found, err
	}
	pin, err := s.Pin(ctx, id)
	if err != nil {
		return 0, err
	}
	defer pin.Close()
	return pin.Seek(ctx, offset, target)
}

// Seek is like Store.Seek.
func (p *Pin) Seek(ctx context.Context, offset int64, target SeekTarget) (int64, error) {
	for blockCount := uint64(minSeekBlocks); ; {
		next, isFound, err := p.file.seekWithin(ctx, offset, target, blockCount, p.id)
		if isFound || err != nil {
			return next, err
		}
		if target == SeekHole {
			offset, blockCount = next, min(2*blockCount, maxSeekBlocks)
		} else if offset, err = p.skipHole(ctx, getBlockIndex(next)); err != nil {
			return 0, err
		}
	}
}

// seekWithin searches blockCount blocks with one lookup. If that does not decide the seek, it returns
// the offset of the next block. That is never the edge block, so whether the search continues does not
// depend on the length within that block.
func (f *file) seekWithin(ctx context.Context, offset int64, target SeekTarget, blockCount uint64, pin *wire.PinID) (found int64, isFound bool, err error) {
	if offset < 0 || offset > format.MaxFileSize {
		return 0, false, errcode.New(errcode.NotFound, "offset %d is outside the largest file", offset)
	}
	first := getBlockIndex(offset)
	end := min(first+blockCount, format.MaxBlockCount)
	current, err := f.lookUp(ctx, &wire.LookupRequest{Ranges: []*wire.BlockRange{{FirstBlock: first, BlockCount: uint32(end - first)}}, Pin: pin})
	if err != nil {
		return 0, false, err
	}
	index, state := first, current.state
	if target == SeekData {
		if index = end; len(current.extents) > 0 {
			index = current.extents[0].first
		}
	} else {
		for _, next := range current.extents {
			if next.first == index {
				index = next.end
			}
		}
	}
	if index == end && end < state.getEdgeIndex() {
		return getBlockOffset(end), false, nil
	}
	if target == SeekHole && index >= state.getEdgeIndex() {
		index = state.BlockCount
	}
	found = max(offset, min(getBlockOffset(index), state.Size))
	if offset >= state.Size || target == SeekData && found == state.Size {
		return 0, false, errcode.New(errcode.NotFound, "file %v has no data from offset %d on", f.ID, offset)
	}
	return found, true, nil
}

// skipHole returns an offset before the edge block, such that all blocks from first up to it are holes.
func (p *Pin) skipHole(ctx context.Context, first uint64) (int64, error) {
	f := p.file
	reply, err := session.Call(ctx, f.Volume.Client, f.Shard, wire.SkipHole, &wire.SkipHoleRequest{Volume: uint64(f.Volume.ID), File: f.ID[:], FirstBlock: first})
	return getBlockOffset(max(first, min(reply.GetNextBlock(), p.info.BlockCount-2))), err
}
