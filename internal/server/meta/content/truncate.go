package content

import (
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// maxImmediateTruncationBlocks is the longest truncation that is applied to the pages at once.
	maxImmediateTruncationBlocks = 1024
	// maxRangeTombstoneCount bounds a file's range tombstones. Only its deletion may add one more.
	maxRangeTombstoneCount = 64
	// MaxImmediateHoleExtents lets the longest hole apply at once if it has one extent in each page.
	MaxImmediateHoleExtents = MaxCommitBlocks/pageBlocks + 2
)

// MayRetireManyExtents reports whether a commit needs wire.LimitedCommitCommand.MaxHoleExtents.
func MayRetireManyExtents(request *wire.CommitRequest) bool {
	var blockCount uint64
	for _, e := range request.Extents {
		blockCount += uint64(e.BlockCount) + 2*pageBlocks // A range tombstone is applied to whole pages.
	}
	return request.Hole != nil || blockCount > MaxImmediateHoleExtents
}

// needsRangeTombstone reports whether removing the blocks from firstBlock on is left to the sweep.
func (f *file) needsRangeTombstone(firstBlock uint64) bool {
	return firstBlock+maxImmediateTruncationBlocks < f.record.State.BlockCount
}

// truncateBlocks removes the blocks at or past firstBlock at a generation, in bounded time.
func (e *editor) truncateBlocks(firstBlock, generation uint64) {
	endBlock := e.record.State.BlockCount
	switch {
	case e.needsRangeTombstone(firstBlock):
		e.addRangeTombstone(&wire.RangeTombstone{Generation: generation, FirstBlock: firstBlock, EndBlock: endBlock})
	case firstBlock < endBlock:
		e.removeBlocks(firstBlock, endBlock, generation)
	}
}

// needsHoleTombstone reports whether removing the blocks of a commit's hole is left to the sweep.
func (e *editor) needsHoleTombstone(request *wire.CommitRequest) bool {
	hole, maxExtentCount := request.Hole, e.batch.limited.GetMaxHoleExtents()
	if maxExtentCount == 0 || hole.GetBlockCount() <= maxImmediateTruncationBlocks {
		return false
	}
	var extentCount uint32
	for first, count := range format.SplitRange(hole.FirstBlock, uint64(hole.BlockCount), format.StripeBlocks) {
		if e.visitStored(first, first+count, false, func(extent, uint64) { extentCount++ }); extentCount > maxExtentCount {
			return true
		}
	}
	return false
}

// checkHole refuses a commit whose hole needs a range tombstone that does not fit.
func (e *editor) checkHole(request *wire.CommitRequest) error {
	if count := len(e.record.RangeTombstones); count >= maxRangeTombstoneCount && e.needsHoleTombstone(request) {
		return errcode.New(errcode.Overloaded, "file %s has %d holes and truncations that are not yet swept", e.key.File, count)
	}
	return nil
}

// punchHole removes the blocks of a commit's hole at a generation.
func (e *editor) punchHole(request *wire.CommitRequest, generation uint64) {
	first, end := request.Hole.FirstBlock, request.Hole.FirstBlock+uint64(request.Hole.BlockCount)
	if e.needsHoleTombstone(request) {
		e.addRangeTombstone(&wire.RangeTombstone{Generation: generation, FirstBlock: first, EndBlock: end, IsHole: true})
	} else {
		e.removeBlocks(first, end, generation)
	}
}

// splitAtTombstone returns the parts of a stored extent that tombstone leaves and hides. One part is left at most, because a
// tombstone is longer than a stripe.
func (e extent) splitAtTombstone(tombstone *wire.RangeTombstone) (rest, hidden extent) {
	end := uint64(format.MaxBlockCount)
	if tombstone.IsHole {
		end = tombstone.EndBlock
	}
	switch hidden = e.clip(tombstone.FirstBlock, end); {
	case e.born >= tombstone.Generation || hidden.isEmpty():
		return e, extent{}
	case hidden.end < e.end:
		return e.clip(end, format.MaxBlockCount), hidden
	}
	return e.clip(0, tombstone.FirstBlock), hidden
}

// addRangeTombstone appends a tombstone. That of a truncation absorbs the previous ones that it covers, unless a pin can
// tell them apart. The oldest tombstone stays, so that repeated truncates cannot restart its sweep forever.
func (e *editor) addRangeTombstone(tombstone *wire.RangeTombstone) {
	tombstones := e.record.RangeTombstones
	if len(tombstones) == 0 {
		e.storeSweep(e.loadSweep())
	}
	for len(tombstones) > 1 && !tombstone.IsHole {
		last := tombstones[len(tombstones)-1]
		if last.FirstBlock < tombstone.FirstBlock || e.record.NewestPin >= last.Generation {
			break
		}
		tombstone.EndBlock = max(tombstone.EndBlock, last.EndBlock)
		tombstones = tombstones[:len(tombstones)-1]
	}
	e.record.RangeTombstones = append(tombstones, tombstone) //nolint:gocritic // tombstones is a prefix of record.RangeTombstones.
}
