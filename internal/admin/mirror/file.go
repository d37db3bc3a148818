package mirror

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// lookupBlocks is the part of a file's map that one lookup reads, after the first window.
	lookupBlocks = 32 * format.FragmentBlocks
	// lookupCost is the number of blocks that the pacer counts for a lookup.
	lookupCost = 4
	// fileConcurrency and windowConcurrency bound what all rounds have in flight, and maxBlocksInFlight their memory.
	fileConcurrency   = 256
	windowConcurrency = 256
	maxBlocksInFlight = 64 * format.FragmentBlocks
)

// limits are shared by all rounds.
type limits struct {
	files, windows, blocks *semaphore.Weighted
	bandwidth              *rate.Limiter
}

func newLimits(bytesPerSecond int64) *limits {
	limit := rate.Inf
	if bytesPerSecond > 0 {
		limit = rate.Limit(bytesPerSecond)
	}
	return &limits{
		files: semaphore.NewWeighted(fileConcurrency), windows: semaphore.NewWeighted(windowConcurrency), blocks: semaphore.NewWeighted(maxBlocksInFlight),
		bandwidth: rate.NewLimiter(limit, format.FragmentBlocks*format.SealedBlockSize),
	}
}

// fileCopy makes the contents of one file on the standby equal to the round's snapshot.
type fileCopy struct {
	*round
	file format.FileID
	// state is that in the snapshot, or nil if that lacks the contents.
	state           *wire.FileState
	mayRepeatWrites bool
	// hasChangedInode is set in a copy, and not in a comparison.
	hasChangedInode bool
}

func (f *fileCopy) getShard(c *client.Client) uint32 {
	return format.GetFileShard(f.file, c.ShardCount())
}

func (f *fileCopy) lookUp(ctx context.Context, c *client.Client, snapshot uint64, ranges ...*wire.BlockRange) (*wire.LookupResponse, error) {
	request := &wire.LookupRequest{Volume: f.target.Volume, File: f.file[:], Snapshot: snapshot, Ranges: ranges, IsMirror: true, AllowIncomplete: true}
	return session.Call(ctx, c.Client, f.getShard(c), wire.Lookup, request)
}

// readMaps returns a nil copied if the standby lacks the file.
func (f *fileCopy) readMaps(ctx context.Context, blocks *wire.BlockRange) (source, copied *wire.LookupResponse, err error) {
	if err := f.waitForPacer(ctx, lookupCost); err != nil {
		return nil, nil, err
	}
	var lookups errgroup.Group
	lookups.Go(func() (err error) {
		if copied, err = f.lookUp(ctx, f.standby, 0, blocks); errors.Is(err, errcode.FileDeleted) {
			return nil
		}
		return err
	})
	source, err = f.lookUp(ctx, f.source, f.snapshot, blocks)
	return source, copied, cmp.Or(lookups.Wait(), err)
}

// copyFile also sets record.IsIncomplete.
func (r *round) copyFile(ctx context.Context, record *wire.TreeRecord) error {
	f := &fileCopy{round: r, file: format.FileID(record.Key.File), mayRepeatWrites: r.mayRepeatWrites || record.WasUnlinked, hasChangedInode: true}
	if shard, count := f.getShard(r.standby), r.standby.Meta().GetCachedCluster().CountShards(); shard > count {
		return errcode.New(errcode.InvalidArgument, "the file belongs to shard %d, but the standby has %d shards; run 'blindfs cluster resize --shards N' there with the primary's count", shard, count)
	}
	if err := r.limits.files.Acquire(ctx, 1); err != nil {
		return err
	}
	imports, ctx := errgroup.WithContext(ctx)
	err := f.visitDifferences(ctx, func(request *wire.ImportWindowRequest) error {
		if err := f.waitForPacer(ctx, countBlocks(request.Extents)); err != nil {
			return err
		}
		if err := r.limits.windows.Acquire(ctx, 1); err != nil {
			return err
		}
		imports.Go(func() error {
			defer r.limits.windows.Release(1)
			return f.copyWindow(ctx, request)
		})
		return nil
	})
	r.limits.files.Release(1)
	if err := cmp.Or(imports.Wait(), err); err != nil {
		return err
	}
	if record.IsIncomplete = lacksContents(f.state, record.Inode.MinContents); record.IsIncomplete {
		r.logger.Error("force-rejoin has lost commits of a file, which the standby also gets as damaged; run 'blindfs fsck'", "file", f.file)
	}
	return nil
}

// lacksContents reports whether a file's state is nil, or older than the minimum in its inode.
func lacksContents(state *wire.FileState, minimum *wire.ContentsVersion) bool {
	generation := state.GetGeneration() - state.GetResealCount()
	return state == nil || generation < minimum.GetGeneration() ||
		generation == minimum.GetGeneration() && state.StoredBlockCount < minimum.GetRestoredBlockCount()
}

// waitForPacer leaves the caller's unit of limits.files to other rounds meanwhile.
func (f *fileCopy) waitForPacer(ctx context.Context, blockCount int) error {
	delay := f.pacer.reserveBlocks(blockCount)
	if delay <= 0 {
		return nil
	}
	f.limits.files.Release(1)
	err := periodic.Sleep(ctx, delay)
	return cmp.Or(f.limits.files.Acquire(context.WithoutCancel(ctx), 1), err)
}

// visitDifferences visits each window that differs, or else the state unless that is the same too. It skips large holes.
func (f *fileCopy) visitDifferences(ctx context.Context, visit func(*wire.ImportWindowRequest) error) error {
	needsState := true
	for first, count := uint64(0), uint64(format.FragmentBlocks); first == 0 || first < f.state.BlockCount; count = lookupBlocks {
		end := min(first+count, format.MaxBlockCount)
		source, copied, err := f.readMaps(ctx, &wire.BlockRange{FirstBlock: first, BlockCount: uint32(end - first)})
		if first == 0 && errors.Is(err, errcode.FileDeleted) { // A recovery has lost all contents, unless the snapshot is gone.
			if isWhole, probeErr := hasSnapshot(ctx, f.target.Volume, f.snapshot, f.source); isWhole || probeErr != nil {
				return probeErr
			}
		}
		if err != nil {
			return err
		}
		if first == 0 {
			// After a divergence, the import also takes the contents out of the standby's trash.
			f.state, needsState = source.State, f.mayRepeatWrites || !isSameState(source.State, copied.GetState())
			// A time in the inode can be bound to any generation of the source.
			if needsState = needsState || f.hasChangedInode && copied.State.Generation < f.state.Generation; !needsState && f.isUnchanged(ctx) {
				return nil
			}
		}
		for _, request := range compareMaps(source.Extents, copied.GetExtents(), first, min(end, f.state.BlockCount)) {
			if err := visit(request); err != nil {
				return err
			}
			needsState = false
		}
		if first = end; len(source.Extents)+len(copied.GetExtents()) == 0 && first < f.state.BlockCount {
			if first, err = f.skipHoles(ctx, first); err != nil {
				return err
			}
		}
	}
	if needsState {
		return visit(&wire.ImportWindowRequest{})
	}
	return nil
}

func isSameState(a, b *wire.FileState) bool {
	return b != nil && a.Generation-a.ResealCount == b.Generation-b.ResealCount && a.CommitTimeNs == b.CommitTimeNs && bytes.Equal(a.EdgeWriteId, b.EdgeWriteId)
}

// isUnchanged spares a large file whose inode alone has changed the comparison of its map.
func (f *fileCopy) isUnchanged(ctx context.Context) bool {
	if f.base == 0 || f.state.BlockCount <= lookupBlocks {
		return false
	}
	base, _ := f.lookUp(ctx, f.source, f.base) // After an error, the maps are compared.
	return base.GetState().GetGeneration() == f.state.Generation
}

// skipHoles returns the first window from the block first on that either cluster may have mapped.
func (f *fileCopy) skipHoles(ctx context.Context, first uint64) (uint64, error) {
	next := f.state.BlockCount - 1
	for _, c := range []*client.Client{f.source, f.standby} {
		hole, err := session.Call(ctx, c.Client, f.getShard(c), wire.SkipHole, &wire.SkipHoleRequest{Volume: f.target.Volume, File: f.file[:], FirstBlock: first, IsMirror: true})
		if err != nil {
			return 0, err
		}
		next = min(next, hole.NextBlock)
	}
	return max(first, next-next%format.FragmentBlocks), nil
}

// compareMaps returns, for each window in the blocks [first, end), the extents and holes that make copied equal to source.
func compareMaps(source, copied []*wire.Extent, first, end uint64) (requests []*wire.ImportWindowRequest) {
	var last *wire.ImportWindowRequest
	var lastWindow uint64
	for block := first; block < end; {
		next := min(end, block-block%format.FragmentBlocks+format.FragmentBlocks)
		expected, actual := findExtent(&source, block, &next), findExtent(&copied, block, &next)
		if !bytes.Equal(expected.GetWriteId(), actual.GetWriteId()) {
			if window := block / format.FragmentBlocks; last == nil || window != lastWindow {
				last, lastWindow = &wire.ImportWindowRequest{}, window
				requests = append(requests, last)
			}
			if expected == nil {
				last.Holes = append(last.Holes, &wire.BlockRange{FirstBlock: block, BlockCount: uint32(next - block)})
			} else {
				last.Extents = appendBlocks(last.Extents, expected, block, uint32(next-block))
			}
		}
		block = next
	}
	return requests
}

// findExtent returns the extent of block, or nil for a hole. It drops the earlier extents, and lowers next to the end of that run.
func findExtent(extents *[]*wire.Extent, block uint64, next *uint64) *wire.Extent {
	for ; len(*extents) > 0; *extents = (*extents)[1:] {
		if e := (*extents)[0]; block < e.FirstBlock {
			*next = min(*next, e.FirstBlock)
			return nil
		} else if end := e.FirstBlock + uint64(e.BlockCount); block < end {
			*next = min(*next, end)
			return e
		}
	}
	return nil
}

// appendBlocks adds count blocks of version from the block first on, to the last of extents if they continue it.
func appendBlocks(extents []*wire.Extent, version *wire.Extent, first uint64, count uint32) []*wire.Extent {
	if len(extents) > 0 {
		if last := extents[len(extents)-1]; last.FirstBlock+uint64(last.BlockCount) == first && bytes.Equal(last.WriteId, version.WriteId) {
			last.BlockCount += count
			return extents
		}
	}
	return append(extents, &wire.Extent{FirstBlock: first, BlockCount: count, WriteId: version.WriteId, KeyEpoch: version.KeyEpoch})
}
