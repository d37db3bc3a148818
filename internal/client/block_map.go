package client

import (
	"context"
	"sort"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/wire"
)

// extent maps the blocks first to end-1 to one write ID.
type extent struct {
	first, end uint64
	writeID    format.WriteID
}

// blockMap is a file's state and the requested parts of its map, at one generation.
type blockMap struct {
	state *fileState
	// extents is ascending and disjoint.
	extents []extent
}

// openMap validates a lookup reply, loads the keys that its extents need, and caches its blocks.
func (f *file) openMap(ctx context.Context, reply *wire.LookupResponse) (*blockMap, error) {
	state, err := f.openState(ctx, reply.GetState())
	if err != nil {
		return nil, err
	}
	result := &blockMap{state: state, extents: make([]extent, len(reply.Extents))}
	var previousEnd uint64
	for index, received := range reply.Extents {
		writeID, err := format.ParseID[format.WriteID](received.WriteId)
		first, end := received.FirstBlock, received.FirstBlock+uint64(received.BlockCount)
		if err != nil || first < previousEnd || end <= first || end > state.BlockCount {
			return nil, errcode.New(errcode.Corrupt, "map of file %v: extent [%d, %d) is malformed, unordered or past block count %d", f.id, first, end, state.BlockCount)
		}
		if err := f.volume.loadKeys(ctx, received.KeyEpoch); err != nil {
			return nil, err
		}
		result.extents[index], previousEnd = extent{first: first, end: end, writeID: writeID}, end
	}
	f.cacheRelayedBlocks(result, reply)
	return result, nil
}

// getWriteID returns the version of a block that the lookup covered, or the zero ID for a hole.
func (m *blockMap) getWriteID(index uint64) format.WriteID {
	if index == m.state.getEdgeIndex() {
		return m.state.edgeWriteID
	}
	position := sort.Search(len(m.extents), func(position int) bool { return m.extents[position].end > index })
	if position < len(m.extents) && m.extents[position].first <= index {
		return m.extents[position].writeID
	}
	return format.WriteID{}
}
