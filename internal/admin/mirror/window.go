package mirror

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// probeConcurrency is the number of a window's extents that are probed at once.
	probeConcurrency = 16
	// garbageTimeout bounds the wait for the deletion of blocks that the standby has stored before.
	garbageTimeout = 2 * time.Minute
)

// copyWindow completes and sends request, whose extents are those that the standby lacks.
func (f *fileCopy) copyWindow(ctx context.Context, request *wire.ImportWindowRequest) (err error) {
	request.Target, request.File, request.State = f.target, f.file[:], f.state
	if f.mayRepeatWrites && len(request.Extents) > 0 {
		if request.RetainedExtents, request.Extents, err = f.settleExtents(ctx, request.Extents); err != nil {
			return err
		}
	}
	window, blockCount := &wire.BackupWindow{File: f.file[:], Extents: request.Extents}, countBlocks(request.Extents)
	var lost []*wire.Extent
	if blockCount > 0 {
		if err := f.limits.blocks.Acquire(ctx, int64(blockCount)); err != nil {
			return err
		}
		defer f.limits.blocks.Release(int64(blockCount))
		if err := f.limits.bandwidth.WaitN(ctx, blockCount*format.SealedBlockSize); err != nil {
			return err
		}
		if lost, err = fetchReadableBlocks(ctx, f.source, f.target.Volume, window, backup.IsLost); err != nil {
			return err
		}
	}
	if len(lost) > 0 { // They keep their write IDs, so the standby reports them as missing, and refillRange can copy them.
		f.logger.Error("the primary cannot read blocks of a file, which the standby lacks until it can; run 'blindfs fsck'", "file", f.file, "first_block", lost[0].FirstBlock, "block_count", countBlocks(lost))
	}
	operation, err := f.standby.BeginOperation(ctx, f.getShard(f.standby), f.checkSession)
	if err != nil {
		return err
	}
	request.Operation = operation.ID
	err = backup.StoreWindow(ctx, f.standby, f.target.Volume, window, operation.ID, func(extents []*wire.Extent) error {
		for _, extent := range lost {
			extent.PlacementEpoch = f.standby.Meta().GetCachedCluster().Placement.GetEpoch()
		}
		request.Extents = slices.Concat(extents, lost)
		_, err := session.Call(ctx, f.standby.Client, f.getShard(f.standby), wire.ImportWindow, request)
		return err
	})
	if err != nil {
		operation.AbortInBackground()
		return err
	}
	operation.Finish()
	return nil
}

// fetchReadableBlocks reduces window to the blocks that source can read, and returns extents for those whose errors isUnreadable accepts.
func fetchReadableBlocks(ctx context.Context, source *client.Client, volume uint64, window *wire.BackupWindow, isUnreadable func(error) bool) (lost []*wire.Extent, err error) {
	isMirror := acceptsMirrorGets(source.Client)
	if err := backup.FetchWindow(ctx, source, volume, window, isMirror); !isUnreadable(err) {
		return nil, err
	}
	whole := &wire.BackupWindow{File: window.File, Extents: window.Extents}
	window.Extents, window.SealedBlocks = nil, nil
	err = backup.FetchEachBlock(ctx, source, volume, whole, isMirror, func(block *wire.Extent, sealed []byte, err error) error {
		switch {
		case err == nil:
			window.Extents, window.SealedBlocks = appendBlocks(window.Extents, block, block.FirstBlock, 1), append(window.SealedBlocks, sealed...)
		case isUnreadable(err):
			lost = appendBlocks(lost, block, block.FirstBlock, 1)
		default:
			return err
		}
		return nil
	})
	return lost, err
}

func countBlocks(extents []*wire.Extent) (blockCount int) {
	for _, extent := range extents {
		blockCount += int(extent.BlockCount)
	}
	return blockCount
}

func (f *fileCopy) checkSession(_ context.Context, sessionID uint64) error {
	if sessionID != f.target.Session {
		return errcode.New(errcode.SessionExpired, "session %d, which owned the standby, is over", f.target.Session)
	}
	return nil
}

// settleExtents splits extents into the blocks that the standby references, and the others. It returns once no storage
// server has any of those, so that no deletion of an earlier copy follows their put.
func (f *fileCopy) settleExtents(ctx context.Context, extents []*wire.Extent) (referenced, absent []*wire.Extent, err error) {
	ctx, cancel := context.WithTimeout(ctx, garbageTimeout)
	defer cancel()
	errStored := errcode.New(errcode.Unavailable, "blocks of an earlier copy remain on the standby after %v", garbageTimeout)
	for backoff := (retry.Backoff{Initial: 100 * time.Millisecond, Max: time.Second}); ; {
		if referenced, absent, err = f.resolveExtents(ctx, extents); err != nil {
			return nil, nil, err
		}
		err = session.RunWithConcurrency(ctx, probeConcurrency, absent, func(ctx context.Context, extent *wire.Extent) error {
			for _, block := range slices.Compact([]uint64{extent.FirstBlock, extent.FirstBlock + uint64(extent.BlockCount) - 1}) {
				blocks := backup.NewFragmentRange(f.target.Volume, f.file[:], &wire.Extent{FirstBlock: block, BlockCount: 1, WriteId: extent.WriteId})
				if err := f.standby.Storage().ProbeBlocks(ctx, &wire.GetRequest{Ranges: []*wire.FragmentRange{blocks}, IsMirror: acceptsMirrorGets(f.standby.Client)}); err == nil {
					return errStored
				} else if !errors.Is(err, errcode.DataMissing) {
					return err
				}
			}
			return nil
		})
		if err != error(errStored) || !backoff.Wait(ctx) { //nolint:errorlint // Other errors have its code.
			return referenced, absent, err
		}
	}
}

func (f *fileCopy) resolveExtents(ctx context.Context, extents []*wire.Extent) (referenced, unreferenced []*wire.Extent, err error) {
	request := &wire.ResolveFragmentsRequest{Shard: f.getShard(f.standby)}
	for _, extent := range extents {
		request.Fragments = append(request.Fragments, &wire.ResolveFragmentsRequest_Fragment{Range: backup.NewFragmentRange(f.target.Volume, f.file[:], extent)})
	}
	response, err := session.Call(ctx, f.standby.Client, request.Shard, wire.ResolveFragments, request)
	if err != nil {
		return nil, nil, err
	}
	if len(response.Resolutions) != len(extents) {
		return nil, nil, errcode.New(errcode.Corrupt, "the response has %d resolutions, expected %d", len(response.Resolutions), len(extents))
	}
	for index, extent := range extents {
		bits := response.Resolutions[index].Referenced
		for offset := range uint64(extent.BlockCount) {
			if offset/8 < uint64(len(bits)) && bits[offset/8]&(1<<(offset%8)) != 0 {
				referenced = appendBlocks(referenced, extent, extent.FirstBlock+offset, 1)
			} else {
				unreferenced = appendBlocks(unreferenced, extent, extent.FirstBlock+offset, 1)
			}
		}
	}
	return referenced, unreferenced, nil
}

// acceptsMirrorGets reports whether every storage server of a cluster is known to support wire.GetRequest.IsMirror.
func acceptsMirrorGets(c *session.Client) bool {
	return c.Meta().GetCachedCluster().GetPlacement().GetFeatureLevel() >= format.FeatureLevel4
}
