package content

import (
	"context"
	"errors"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// predictMap returns the cached map of ascending ranges, or nil. It loads the missing regions in the background.
func (f *file) predictMap(ranges ...*wire.BlockRange) *blockMap {
	state := f.lastState.Load()
	if state == nil {
		return nil
	}
	predicted := &blockMap{state: state}
	for _, blocks := range ranges {
		end := blocks.FirstBlock + uint64(blocks.BlockCount)
		if end >= state.BlockCount && f.isShared.Load() {
			return nil // Other writers have probably moved the edge.
		}
		if end = min(end, state.getEdgeIndex()); blocks.FirstBlock >= end {
			continue
		}
		extents, isPredicted, regionsToLoad := f.engine.maps.predictExtents(f, blocks.FirstBlock, end)
		for _, region := range regionsToLoad {
			f.Volume.Client.StartTask(func(ctx context.Context) {
				whole := &wire.BlockRange{FirstBlock: region * regionBlocks, BlockCount: regionBlocks}
				_, _ = f.lookUp(ctx, &wire.LookupRequest{Ranges: []*wire.BlockRange{whole}, AllowStale: true})
			})
		}
		if !isPredicted {
			return nil
		}
		if len(predicted.extents) > 0 {
			extents = append(predicted.extents, extents...)
		}
		predicted.extents = extents
	}
	return predicted
}

// predictBase fetches the base by the cached map, without a lookup. It returns nil if there is
// no prediction, or the predicted versions cannot be read at once.
func (t *transaction) predictBase(ctx context.Context) (*base, error) {
	f, mutations := t.file, t.mutations
	predicted := f.predictMap(getBaseRanges(mutations)...)
	if predicted == nil || !areExtensionsAtEnd(mutations, predicted.state.Size) {
		return nil, nil
	}
	result, extents := newBase(mutations, predicted)
	result.isPredicted = true
	var err error
	if result.blocks, err = f.getBlocks(ctx, &t.buffers, extents, fetchPredicted, nil); isMisprediction(err) {
		f.engine.maps.recordMisprediction(f, result.indices)
		return nil, nil
	}
	return result, err
}

// loadBaseAndTestPrediction is loadBase with a lookup, and tells the backoff whether the cached map would have sufficed.
func (t *transaction) loadBaseAndTestPrediction(ctx context.Context) (*base, error) {
	f := t.file
	var predicted []extent
	for _, index := range getBaseIndices(t.mutations, nil) {
		if version := f.engine.maps.peekVersion(f, index); version != (extent{}) {
			predicted = append(predicted, version)
		}
	}
	loaded, err := t.loadBase(ctx, t.mutations, nil, fetchNormal)
	if err == nil {
		isStale := slices.ContainsFunc(predicted, func(version extent) bool {
			found, _ := loaded.blocks.findBlock(version.first)
			return found.writeID != version.writeID
		})
		f.backoff.recordPrediction(!isStale)
	}
	return loaded, err
}

// isMisprediction reports whether a lookup may avoid the failure of a predicted read.
func isMisprediction(err error) bool {
	isFinal := errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) ||
		errors.Is(err, errcode.Closed) || errors.Is(err, errcode.StaleKeyEpoch)
	return err != nil && !isFinal
}

// cacheLookup remembers the map that a lookup of ranges returned.
func (f *file) cacheLookup(ranges []*wire.BlockRange, current *blockMap) {
	for _, blocks := range ranges {
		first, end := blocks.FirstBlock, blocks.FirstBlock+uint64(blocks.BlockCount)
		if end >= current.state.BlockCount {
			end = roundUpToRegion(current.state.BlockCount)
		}
		if first < end {
			f.engine.maps.applyUpdate(f, mapUpdate{first: first, end: end, extents: current.extents, generation: current.state.Generation, isObserved: true})
		}
	}
}

// cacheCommittedMap remembers the changes that a commit made to the map. It leaves the regions that a
// truncate removes whole, because no prediction reaches past the edge.
func (f *file) cacheCommittedMap(d *draft, extents []*wire.Extent, generation uint64) {
	maps := f.engine.maps
	if hole := d.hole; hole != nil {
		maps.applyUpdate(f, mapUpdate{first: hole.FirstBlock, end: hole.FirstBlock + uint64(hole.BlockCount), generation: generation})
	}
	if d.hasEdge {
		// The blocks from the old end or the truncation on are holes, unless the commit wrote them.
		first := d.base.state.BlockCount
		if d.truncatedBlockCount != 0 {
			first = min(first, d.truncatedBlockCount)
		}
		if d.base.state.Generation == 0 {
			first = 0
		}
		end := roundUpToRegion(min(format.GetBlockCount(d.length), first+format.MaxWriteSize/format.BlockSize))
		maps.applyUpdate(f, mapUpdate{first: first, end: max(first, end), generation: generation})
	}
	for _, committed := range extents {
		written := convertExtent(committed)
		maps.applyUpdate(f, mapUpdate{first: written.first, end: written.end, extents: []extent{written}, generation: generation})
	}
}

func roundUpToRegion(index uint64) uint64 {
	return (index + regionBlocks - 1) / regionBlocks * regionBlocks
}
