package content

import (
	"context"
	"fmt"
	"io"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// incompleteChunkBlocks is the number of blocks that CopyIncomplete looks up and fetches at once.
const incompleteChunkBlocks = 1024

// CopyIncomplete writes up to length bytes from offset on of a file that has lost commits in a recovery, as it was
// before them. The lost commits may have superseded blocks, so it writes every byte before the first missing one.
func (s *Store) CopyIncomplete(ctx context.Context, id format.FileID, writer io.Writer, offset, length int64) error {
	f, end := s.getFile(id), offset+min(length, format.MaxFileSize-offset)
	buffer := make([]byte, incompleteChunkBlocks*format.BlockSize)
	var generation uint64
	for first := getBlockIndex(offset); getBlockOffset(first) < end; first += incompleteChunkBlocks {
		blocks := &wire.BlockRange{FirstBlock: first, BlockCount: uint32(min(incompleteChunkBlocks, format.MaxBlockCount-first))}
		current, err := f.lookUp(ctx, &wire.LookupRequest{Ranges: []*wire.BlockRange{blocks}, AllowIncomplete: true})
		if err != nil {
			return err
		}
		if generation != 0 && generation != current.state.Generation {
			return errcode.New(errcode.Conflict, "file %v has changed from generation %d to %d during the read", id, generation, current.state.Generation)
		}
		generation = current.state.Generation
		// An edge block without bytes is requested too, which hides whether the length is a multiple of the block size.
		endBlock := min(first+uint64(blocks.BlockCount), current.state.BlockCount)
		if first >= endBlock {
			return nil
		}
		readCount, readErr := f.readAvailableBlocks(ctx, current, first, endBlock, buffer)
		start, limit := getBlockOffset(first), min(end, current.state.Size)
		readEnd := min(getBlockOffset(first+readCount), limit)
		if from := max(start, offset); from < readEnd {
			if _, err := writer.Write(buffer[from-start : readEnd-start]); err != nil {
				return err
			}
		}
		if readErr != nil && readEnd < limit {
			return fmt.Errorf("the block at offset %d of %d bytes: %w", readEnd, current.state.Size, readErr)
		}
	}
	return nil
}

// readAvailableBlocks reads the blocks first to end-1 into buffer, and returns how many precede the first failure.
func (f *file) readAvailableBlocks(ctx context.Context, current *blockMap, first, end uint64, buffer []byte) (uint64, error) {
	plan := readPlan{first: first, last: end - 1, extents: current.getExtents(first, end), buffer: buffer[:getBlockOffset(end-first)], offset: getBlockOffset(first)}
	err := f.readBlocks(ctx, plan, nil)
	if err == nil {
		return end - first, nil
	}
	if !errcode.IsDamage(err) || end-first == 1 {
		return 0, err
	}
	middle := (first + end) / 2
	if count, err := f.readAvailableBlocks(ctx, current, first, middle, buffer); err != nil {
		return count, err
	}
	count, err := f.readAvailableBlocks(ctx, current, middle, end, buffer[getBlockOffset(middle-first):])
	return middle - first + count, err
}
