package content

import (
	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/kv"
	"github.com/blindfs/blindfs/internal/wire"
)

// validateHole checks the hole of a commit, if it has one.
func validateHole(request *wire.CommitRequest) error {
	hole := request.Hole
	if hole == nil {
		return nil
	}
	if request.Create || request.Edge.GetCutBlockCount() > 0 {
		return newInvalidError("a commit with a hole creates or cuts the file")
	}
	if err := new(rangeValidator).addRange(hole.FirstBlock, hole.BlockCount); err != nil {
		return err
	}
	return checkLimit("hole block count", uint64(hole.BlockCount), MaxCommitBlocks)
}

// removeBlocks unmaps the blocks [first, end) at a generation.
func (e *editor) removeBlocks(first, end, generation uint64) {
	for start, count := range format.SplitRange(first, end-first, pageBlocks) {
		e.replaceBlocks(start, start+count, extent{}, generation, wire.Change_CUT)
	}
}

// FindStoredBlock returns a lower bound for the blocks in [first, end) that any generation of a file
// stores in the placement group of block first, or end if there are none.
func (s Shard) FindStoredBlock(reader kv.Reader, key FileKey, first, end uint64) uint64 {
	group := format.GetPlacementGroup(key.File, first, s.PlacementGroupCount)
	reader.Scan(makePageKey(group, key, getPageStart(first)), makePageKey(group, key, end), func(pageKey, _ []byte) bool {
		_, pageStart, _ := decodePageKey(pageKey)
		end = max(first, pageStart)
		return false
	})
	return end
}
