package content

import "github.com/blindfs/blindfs/internal/protocol/wire"

const (
	// maxImmediateTruncationBlocks is the longest truncation that is applied to the pages at once.
	maxImmediateTruncationBlocks = 1024
	// maxRangeTombstoneCount bounds a file's range tombstones. Only its deletion may add one more.
	maxRangeTombstoneCount = 64
)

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

// addRangeTombstone appends a tombstone. It absorbs the previous tombstones that it covers, unless a pin can tell them
// apart. The oldest tombstone stays, so that repeated truncates cannot restart its sweep forever.
func (e *editor) addRangeTombstone(tombstone *wire.RangeTombstone) {
	tombstones := e.record.RangeTombstones
	if len(tombstones) == 0 {
		e.storeSweep(e.loadSweep())
	}
	for len(tombstones) > 1 {
		last := tombstones[len(tombstones)-1]
		if last.FirstBlock < tombstone.FirstBlock || e.record.NewestPin >= last.Generation {
			break
		}
		tombstone.EndBlock = max(tombstone.EndBlock, last.EndBlock)
		tombstones = tombstones[:len(tombstones)-1]
	}
	e.record.RangeTombstones = append(tombstones, tombstone) //nolint:gocritic // tombstones is a prefix of record.RangeTombstones.
}
