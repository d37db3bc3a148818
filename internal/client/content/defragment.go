package content

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// maxWindowExtents is the most extents that Defragment leaves in the consecutive blocks of a window.
	// Rewriting the window to remove fewer would write more than 128 KiB for each.
	maxWindowExtents = 8
	// defragmentLookupBlocks is a multiple of the window size.
	defragmentLookupBlocks = 16 * format.FragmentBlocks
)

// Defragment rewrites the fragmented windows of a file, and returns the number of extents that this
// removed. It skips a window that is written meanwhile, which would fragment again.
func (s *Store) Defragment(ctx context.Context, id format.FileID) (int, error) {
	f := s.getFile(id)
	var removedCount atomic.Int64
	for offset := int64(0); ; {
		dataOffset, err := s.Seek(ctx, id, offset, SeekData)
		if errors.Is(err, errcode.NotFound) {
			return int(removedCount.Load()), nil
		} else if err != nil {
			return int(removedCount.Load()), err
		}
		first := getBlockIndex(dataOffset) / format.FragmentBlocks * format.FragmentBlocks
		end := min(first+defragmentLookupBlocks, format.MaxBlockCount)
		current, err := f.lookUp(ctx, &wire.LookupRequest{Ranges: []*wire.BlockRange{{FirstBlock: first, BlockCount: uint32(end - first)}}})
		if err == nil {
			err = session.RunParallel(ctx, findFragmentedRuns(current), func(ctx context.Context, run []extent) error {
				err := f.resealBlocks(ctx, current.state, run, false)
				if err == nil {
					removedCount.Add(int64(len(run) - 1))
				}
				// A block goes missing when it is superseded. fsck reports one that is lost.
				if errors.Is(err, errcode.Conflict) || errors.Is(err, errcode.DataMissing) {
					return nil
				}
				return err
			})
		}
		if err != nil {
			return int(removedCount.Load()), err
		}
		offset = getBlockOffset(end)
	}
}

// findFragmentedRuns returns each run of adjacent extents within a window that has more than
// maxWindowExtents. It leaves out the edge block, so that appends cause no conflict.
func findFragmentedRuns(current *blockMap) (runs [][]extent) {
	for _, whole := range current.extents {
		blockCount := min(whole.end, current.state.getEdgeIndex()) - whole.first
		for first, count := range format.SplitRange(whole.first, blockCount, format.FragmentBlocks) {
			last := len(runs) - 1
			if last < 0 || first%format.FragmentBlocks == 0 || runs[last][len(runs[last])-1].end != first {
				runs, last = append(runs, nil), last+1
			}
			// A write ID that spans a map page comes as two extents.
			for index := first; index < first+count; index++ {
				runs[last] = appendBlock(runs[last], whole.getPiece(index, 1))
			}
		}
	}
	return slices.DeleteFunc(runs, func(run []extent) bool { return len(run) <= maxWindowExtents })
}
