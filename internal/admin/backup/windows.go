package backup

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// lookupBlocks is the part of a file's map that one lookup reads.
const lookupBlocks = 64 * format.FragmentBlocks

func (b *exporter) listWindows(ctx context.Context, file format.FileID, snapshotID uint64, blocks *wire.BlockRange) ([][]*wire.Extent, error) {
	request := &wire.LookupRequest{Volume: b.volume, File: file[:], Snapshot: snapshotID, Ranges: []*wire.BlockRange{blocks}}
	reply, err := call(ctx, b.client, format.GetFileShard(file, b.client.ShardCount()), wire.Lookup, request)
	return splitIntoWindows(reply.GetExtents()), err
}

// visitWindows calls visit with the mapped windows of ascending ranges. It skips large holes.
func (b *exporter) visitWindows(ctx context.Context, file format.FileID, firstBlock, blockCount uint64, visit func([][]*wire.Extent) error) error {
	for first := firstBlock; first < blockCount; {
		blocks := &wire.BlockRange{FirstBlock: first, BlockCount: uint32(min(lookupBlocks-first%lookupBlocks, blockCount-first))}
		windows, err := b.listWindows(ctx, file, b.header.Snapshot.Id, blocks)
		if err == nil {
			err = visit(windows)
		}
		if err != nil {
			return err
		}
		if first += uint64(blocks.BlockCount); len(windows) == 0 {
			request := &wire.SkipHoleRequest{Volume: b.volume, File: file[:], FirstBlock: first}
			hole, err := call(ctx, b.client, format.GetFileShard(file, b.client.ShardCount()), wire.SkipHole, request)
			if err != nil {
				return err
			}
			// The edge block is always looked up, which fails if the generation was lost and its map removed.
			first = max(first, min(hole.NextBlock, blockCount-1))
		}
	}
	return nil
}

func splitIntoWindows(extents []*wire.Extent) (windows [][]*wire.Extent) {
	lastWindow := ^uint64(0)
	for _, whole := range extents {
		for first, count := range format.SplitRange(whole.FirstBlock, uint64(whole.BlockCount), format.FragmentBlocks) {
			if window := first / format.FragmentBlocks; window != lastWindow {
				windows, lastWindow = append(windows, nil), window
			}
			last := &windows[len(windows)-1]
			*last = append(*last, &wire.Extent{FirstBlock: first, BlockCount: uint32(count), WriteId: whole.WriteId, KeyEpoch: whole.KeyEpoch})
		}
	}
	return windows
}

// FetchWindow sets the sealed blocks of window. isMirror is that of wire.GetRequest.
func FetchWindow(ctx context.Context, c *client.Client, volume uint64, window *wire.BackupWindow, isMirror bool) error {
	request, blockCount := &wire.GetRequest{IsMirror: isMirror}, 0
	for _, extent := range window.Extents {
		request.Ranges = append(request.Ranges, NewFragmentRange(volume, window.File, extent))
		blockCount += int(extent.BlockCount)
	}
	return c.RunWithTimeout(ctx, func(ctx context.Context) error {
		return c.RunTransfer(ctx, rpc.Transfer{Direction: rpc.Download, BlockCount: blockCount}, func(ctx context.Context) error {
			// Without keys, the storage server's checksum is the only check.
			return c.Storage().Get(ctx, request, func(sealedBlocks []byte) error {
				window.SealedBlocks = sealedBlocks
				return nil
			})
		})
	})
}

// getWindowRange covers whole windows, because the base can have blocks where these have holes or have ended.
func getWindowRange(windows [][]*wire.Extent) *wire.BlockRange {
	first, last := windows[0][0].FirstBlock, windows[len(windows)-1][0].FirstBlock
	first -= first % format.FragmentBlocks
	end := min(last-last%format.FragmentBlocks+format.FragmentBlocks, format.MaxBlockCount)
	return &wire.BlockRange{FirstBlock: first, BlockCount: uint32(end - first)}
}

func containsWindow(windows [][]*wire.Extent, expected []*wire.Extent) bool {
	return slices.ContainsFunc(windows, func(extents []*wire.Extent) bool {
		return extents[0].FirstBlock == expected[0].FirstBlock && slices.EqualFunc(extents, expected, func(a, b *wire.Extent) bool { return proto.Equal(a, b) })
	})
}
