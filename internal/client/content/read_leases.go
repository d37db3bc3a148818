package content

// The facts about leased contents are the file's state, and the version of each block that a read or commit has named.
// Only reads use them. A commit depends on the commit check alone. Every such state comes from a reply:
// file.lastState is only a prediction.

import (
	"context"

	"github.com/blindfs/blindfs/internal/client/readlease"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

type (
	// stateFactKey is the key of a *fileState.
	stateFactKey struct{}
	// blockFactKey is a block index, and the key of the result of blockMap.getVersion.
	blockFactKey uint64
)

const (
	stateFactBytes = 128
	// maxBlockFacts is the most blocks that one read or commit adds or uses. It covers a read of maxCachedBlocks and the edge block.
	maxBlockFacts = 2 * maxCachedBlocks
)

func getLeasedObject(id format.FileID) readlease.Object {
	return readlease.Object{File: id, IsContents: true}
}

func (s *fileState) getLeasedVersion() readlease.Version {
	return readlease.Version{Number: s.Generation, StoredBlockCount: s.StoredBlockCount}
}

// GetLeasedInfo returns the state of a file's contents, if view has it.
func GetLeasedInfo(view *readlease.View, id format.FileID) (Info, bool) {
	if state, ok := view.Get(getLeasedObject(id), stateFactKey{}).(*fileState); ok {
		return state.Info, true
	}
	return Info{}, false
}

func newStateFact(state *fileState) readlease.Fact {
	return readlease.Fact{Key: stateFactKey{}, Value: state, Size: stateFactBytes}
}

// listFacts returns the state of m, and the versions of the first blocks in ranges, which m must cover.
func (m *blockMap) listFacts(ranges []*wire.BlockRange) []readlease.Fact {
	facts := []readlease.Fact{newStateFact(m.state)}
	for _, blocks := range ranges {
		end := min(blocks.FirstBlock+uint64(blocks.BlockCount), m.state.BlockCount)
		for index := blocks.FirstBlock; index < end && len(facts) <= maxBlockFacts; index++ {
			facts = append(facts, readlease.Fact{Key: blockFactKey(index), Value: m.getVersion(index), Size: int(extentBytes)})
		}
	}
	return facts
}

// leaseMap asks for a read lease on the result of a lookup of ranges.
func (f *file) leaseMap(ranges []*wire.BlockRange, current *blockMap) {
	if f.store.leases.IsEnabled() {
		f.store.leases.Put(getLeasedObject(f.ID), current.state.getLeasedVersion(), current.listFacts(ranges)...)
	}
}

// waitForEdgeLease delays a repeated read of the edge block until the lease that an earlier read has requested is usable.
// Each would otherwise send a lookup, and their number shows how many bytes that block has.
func (f *file) waitForEdgeLease(ctx context.Context, firstBlock uint64) {
	state := f.lastState.Load()
	if state == nil || firstBlock != state.getEdgeIndex() {
		return
	}
	if f.engine.blocks.copyVersion(f.getBlockKey(firstBlock), state.edgeWriteID, nil) {
		f.store.leases.WaitForLease(ctx, getLeasedObject(f.ID))
	}
}

// findLeasedMap returns the current map of the blocks first to last, or nil if that needs a lookup.
func (f *file) findLeasedMap(first, last uint64) *blockMap {
	object, current := getLeasedObject(f.ID), blockMap{}
	isCurrent := f.store.leases.View(func(view *readlease.View) (ok bool) {
		current.state, ok = view.Get(object, stateFactKey{}).(*fileState)
		for index := first; ok && index <= last && index < current.state.getEdgeIndex(); index++ {
			var version extent
			if version, ok = view.Get(object, blockFactKey(index)).(extent); version != (extent{}) {
				current.extents = appendBlock(current.extents, version)
			}
		}
		return ok
	})
	if !isCurrent {
		return nil
	}
	return &current
}

// PinLease returns a pin of the read lease on a file's contents. Only this client changes them while that is usable.
func (s *Store) PinLease(ctx context.Context, id format.FileID) (*readlease.Pin, error) {
	return s.leases.AcquirePin(ctx, getLeasedObject(id), func(ctx context.Context) (readlease.Version, error) {
		info, err := s.StatContent(ctx, id)
		return (&fileState{Info: info}).getLeasedVersion(), err
	})
}

// callCommit sends a commit, and keeps this client's read lease on the file if the reply shows that it has applied.
func (f *file) callCommit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitResponse, error) {
	object := getLeasedObject(f.ID)
	change := f.store.leases.BeginCommit(object, len(request.Combined) > 0)
	if change == nil {
		return f.transferCommit(ctx, request)
	}
	var committed *blockMap
	var written []*wire.BlockRange
	defer func() {
		change.End()
		if request.Create && committed != nil {
			f.leaseMap(written, committed)
		}
	}()
	change.Invalidate(object, stateFactKey{})
	if request.Hole != nil || request.Edge.GetTruncatedBlockCount() != 0 {
		change.InvalidateAll(object)
	}
	for _, e := range request.Extents {
		written = append(written, &wire.BlockRange{FirstBlock: e.FirstBlock, BlockCount: e.BlockCount})
		for offset := range uint64(e.BlockCount) {
			change.Invalidate(object, blockFactKey(e.FirstBlock+offset))
		}
	}
	request.OwnLeases = change.OwnLeases
	reply, err := f.transferCommit(ctx, request)
	if err == nil && reply.GetStatus() == wire.CommitResponse_CONFLICT {
		change.RecordRefusal(object)
	} else if reply.GetStatus() == wire.CommitResponse_COMMITTED {
		if state, err := f.decodeState(ctx, reply.State); err == nil {
			committed = &blockMap{state: state}
			for _, e := range request.Extents {
				committed.extents = append(committed.extents, convertExtent(e))
			}
			change.Confirm(object, state.getLeasedVersion(), committed.listFacts(written)...)
		}
	}
	return reply, err
}
