package content

import (
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// base is the part of a file that mutations are applied to: its state, and the blocks that they may
// cover only in part. Those blocks are the commit's read set, even if they are overwritten whole.
type base struct {
	state *fileState
	// indices is ascending.
	indices []uint64
	// blocks has those of indices that are no holes.
	blocks blockList
	// damage holds the error for each block that could not be read, and so has no plaintext.
	damage map[uint64]error
	// isPredicted is set unless a lookup or grant has named the versions.
	isPredicted bool
}

// getBaseIndices returns the ascending indices of the blocks that mutations need under state.
// Without a state, it leaves out the edge block that an append needs.
func getBaseIndices(mutations []mutation, state *fileState) []uint64 {
	indices := make([]uint64, 0, 2)
	for index := range mutations {
		if m := &mutations[index]; m.kind != kindAppend {
			first, last := m.getBoundaryBlocks()
			indices = append(indices, first, last)
			if m.rewritesEdge(state) {
				indices = append(indices, state.getEdgeIndex())
			}
		} else if state != nil {
			indices = append(indices, state.getEdgeIndex())
		}
	}
	slices.Sort(indices)
	return slices.Compact(indices)
}

// getCachedBase assembles a base from the cache, or returns nil. It may well be stale.
func (t *transaction) getCachedBase() *base {
	f := t.file
	state := f.lastState.Load()
	if state == nil {
		return nil
	}
	indices := getBaseIndices(t.mutations, state)
	var blocks blockList
	for _, index := range indices {
		if index > state.getEdgeIndex() {
			continue
		}
		plaintext := t.buffers.acquireBuffer()
		writeID, ok := f.engine.blocks.useBlock(f.getBlockKey(index), plaintext)
		if !ok || index == state.getEdgeIndex() && writeID != state.edgeWriteID {
			return nil
		}
		blocks = append(blocks, block{index, writeID, plaintext})
	}
	return &base{state: state, indices: indices, blocks: blocks, isPredicted: true}
}

// loadBase fetches the base of mutations at the versions in current, or in a new lookup if current is
// nil. A version may be collected at any time after it is superseded, so a block counts as damaged
// only if a later, linearizable lookup still names it.
func (t *transaction) loadBase(ctx context.Context, mutations []mutation, current *blockMap, mode fetchMode) (*base, error) {
	f := t.file
	var damaged *base
	for {
		var err error
		if current == nil {
			current, err = f.lookUpBase(ctx, mutations, damaged == nil, mode)
			if err == nil && !areExtensionsAtEnd(mutations, current.state.Size) { // A stale length must not refuse one.
				current, err = f.lookUpBase(ctx, mutations, false, mode)
			}
			if err != nil {
				return nil, err
			}
		}
		if damaged != nil && damaged.hasVersions(current) {
			return damaged, nil
		}
		fetched, err := t.fetchBase(ctx, mutations, current, mode)
		if err != nil || len(fetched.damage) == 0 {
			return fetched, err
		}
		damaged, current = fetched, nil
	}
}

// lookUpBase returns the map entries that mutations need.
func (f *file) lookUpBase(ctx context.Context, mutations []mutation, allowStale bool, mode fetchMode) (*blockMap, error) {
	request := &wire.LookupRequest{Ranges: getBaseRanges(mutations), AllowStale: allowStale}
	f.requestBlocks(request)
	return f.lookUpWithMode(ctx, request, mode)
}

// getBaseRanges returns the blocks that mutations need whatever the file's length.
func getBaseRanges(mutations []mutation) (ranges []*wire.BlockRange) {
	for _, index := range getBaseIndices(mutations, nil) {
		if last := len(ranges) - 1; last >= 0 && ranges[last].FirstBlock+uint64(ranges[last].BlockCount) == index {
			ranges[last].BlockCount++
		} else {
			ranges = append(ranges, &wire.BlockRange{FirstBlock: index, BlockCount: 1})
		}
	}
	return ranges
}

// newBase returns the base of mutations under current, without its blocks, and the versions of those.
func newBase(mutations []mutation, current *blockMap) (result *base, extents []extent) {
	result = &base{state: current.state, indices: getBaseIndices(mutations, current.state)}
	extents = make([]extent, 0, len(result.indices))
	for _, index := range result.indices {
		if version := current.getVersion(index); version != (extent{}) {
			extents = append(extents, version)
		}
	}
	return result, extents
}

// fetchBase reads the blocks that mutations need, at the versions in current. A damaged block is no
// error yet, because a mutation may replace it whole.
func (t *transaction) fetchBase(ctx context.Context, mutations []mutation, current *blockMap, mode fetchMode) (*base, error) {
	result, extents := newBase(mutations, current)
	var err error
	if result.blocks, err = t.file.getBlocks(ctx, &t.buffers, extents, mode, nil); !errcode.IsDamage(err) {
		return result, err
	}
	result.damage = map[uint64]error{}
	for _, single := range extents {
		blocks, err := t.file.getBlocks(ctx, &t.buffers, []extent{single}, mode, nil)
		if errcode.IsDamage(err) {
			result.damage[single.first] = err
		} else if err != nil {
			return nil, err
		}
		result.blocks = append(result.blocks, block{single.first, single.writeID, blocks.getPlaintext(single.first)})
	}
	return result, nil
}

// hasVersions reports whether current names the same version of every block of the base.
func (b *base) hasVersions(current *blockMap) bool {
	return !slices.ContainsFunc(b.indices, func(index uint64) bool {
		found, _ := b.blocks.findBlock(index)
		return found.writeID != current.getVersion(index).writeID
	})
}

func (b *base) getReadSet() []*wire.BlockVersion {
	readSet, versions := make([]*wire.BlockVersion, len(b.indices)), make([]wire.BlockVersion, len(b.indices))
	for position, index := range b.indices {
		readSet[position], versions[position].BlockIndex = &versions[position], index
		if found := b.blocks.getRange(index, index+1); len(found) > 0 {
			versions[position].WriteId = found[0].writeID[:]
		}
	}
	return readSet
}
