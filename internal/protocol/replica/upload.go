package replica

import (
	"math"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Upload divides the extents of a commit into fragments. The caller passes each of Puts to Client.Put, with a
// concurrency of its choice, and then calls RecordPlacement.
type Upload struct {
	Puts []*wire.PutRequest
	// extents has the extent that each of Puts is part of.
	extents []*wire.Extent
}

// NewUpload returns the Upload of commit. commit.SealedBlocks has all blocks of the extents or none. If it has
// none, the caller sets SealedBlocks in each put.
func NewUpload(commit *wire.CommitRequest) (u Upload) {
	remaining := commit.SealedBlocks
	for _, extent := range commit.Extents {
		for first, count := range format.SplitRange(extent.FirstBlock, uint64(extent.BlockCount), format.FragmentBlocks) {
			put := &wire.PutRequest{
				Range:      &wire.FragmentRange{Volume: commit.Volume, File: commit.File, WriteId: extent.WriteId, FirstBlock: first, BlockCount: uint32(count)},
				Operation:  commit.Operation,
				UseReserve: commit.UseReserve,
			}
			if size := count * format.SealedBlockSize; len(remaining) > 0 {
				put.SealedBlocks, remaining = remaining[:size], remaining[size:]
			}
			u.Puts, u.extents = append(u.Puts, put), append(u.extents, extent)
		}
	}
	return u
}

// RecordPlacement gives each extent the lowest placement epoch of its fragments, so that the shard refuses
// the commit if any of them was stored under a map that is too old.
func (u Upload) RecordPlacement() {
	for _, extent := range u.extents {
		extent.PlacementEpoch = math.MaxUint64
	}
	for index, extent := range u.extents {
		extent.PlacementEpoch = min(extent.PlacementEpoch, u.Puts[index].PlacementEpoch)
	}
}
