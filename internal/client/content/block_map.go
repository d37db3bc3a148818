package content

import (
	"context"
	"sort"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// extent maps the blocks first to end-1 to one write ID.
type extent struct {
	first, end uint64
	writeID    format.WriteID
	// keyEpoch is the epoch under which the blocks must open. A revoked member can seal under earlier ones.
	keyEpoch uint32
}

// convertExtent converts an extent of this client's own commit.
func convertExtent(e *wire.Extent) extent {
	return extent{first: e.FirstBlock, end: e.FirstBlock + uint64(e.BlockCount), writeID: format.WriteID(e.WriteId), keyEpoch: e.KeyEpoch}
}

// getPiece returns count blocks of the extent, from index first on.
func (e extent) getPiece(first, count uint64) extent {
	e.first, e.end = first, first+count
	return e
}

// openBlock authenticates and decrypts the block of the extent that has the given index.
func (e extent) openBlock(keys *session.FileKeys, destination, sealed []byte, index uint64) error {
	if epoch := seal.GetEpoch(sealed); epoch != e.keyEpoch {
		return errcode.New(errcode.Corrupt, "key epoch is %d, expected %d", epoch, e.keyEpoch)
	}
	return keys.OpenBlock(destination, sealed, index, e.writeID)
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
			return nil, errcode.New(errcode.Corrupt, "map of file %v: extent [%d, %d) is malformed, unordered or past block count %d", f.ID, first, end, state.BlockCount)
		}
		if err := f.Volume.LoadKeys(ctx, received.KeyEpoch); err != nil {
			return nil, err
		}
		result.extents[index], previousEnd = extent{first: first, end: end, writeID: writeID, keyEpoch: received.KeyEpoch}, end
	}
	f.cacheRelayedBlocks(result, reply)
	return result, nil
}

// getVersion returns the extent of one block that the lookup covered, or the zero value for a hole.
func (m *blockMap) getVersion(index uint64) extent {
	if index == m.state.getEdgeIndex() {
		return extent{first: index, end: index + 1, writeID: m.state.edgeWriteID, keyEpoch: m.state.edgeKeyEpoch}
	}
	return findVersion(m.extents, index)
}

// findVersion returns the piece of ascending extents for one block, or the zero value.
func findVersion(extents []extent, index uint64) extent {
	if following := skipExtents(extents, index); len(following) > 0 && following[0].first <= index {
		return following[0].getPiece(index, 1)
	}
	return extent{}
}

// getExtents returns the extents of the blocks first to end-1. Each must be the edge block or covered by the lookup.
func (m *blockMap) getExtents(first, end uint64) []extent {
	edge := m.state.getEdgeIndex()
	extents := appendClipped(nil, m.extents, first, min(end, edge))
	if first <= edge && edge < end {
		return appendBlock(extents, m.getVersion(edge))
	}
	return extents
}

// appendClipped appends the parts of ascending extents from block first to end-1 to clipped.
func appendClipped(clipped, extents []extent, first, end uint64) []extent {
	for _, next := range skipExtents(extents, first) {
		if next.first, next.end = max(next.first, first), min(next.end, end); next.first >= next.end {
			break
		}
		clipped = appendBlock(clipped, next)
	}
	return clipped
}

// skipExtents returns ascending extents without those that end before the block at index.
func skipExtents(extents []extent, index uint64) []extent {
	return extents[sort.Search(len(extents), func(position int) bool { return extents[position].end > index }):]
}
