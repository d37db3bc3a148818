package content

import "github.com/blindfs/blindfs/internal/protocol/wire"

const (
	// maxImmediateCutBlocks is the longest cut that is applied to the pages at once.
	maxImmediateCutBlocks = 1024
	// maxCutCount bounds a file's masks. Only its deletion may add one more.
	maxCutCount = 64
)

// needsMask reports whether removing the blocks from firstBlock on is left to the sweep.
func (f *file) needsMask(firstBlock uint64) bool {
	return firstBlock+maxImmediateCutBlocks < f.record.State.BlockCount
}

// cutBlocks removes the blocks at or past firstBlock at a generation, in bounded time.
func (e *editor) cutBlocks(firstBlock, generation uint64) {
	endBlock := e.record.State.BlockCount
	switch {
	case e.needsMask(firstBlock):
		e.addMask(&wire.CutRecord{Generation: generation, FirstBlock: firstBlock, EndBlock: endBlock})
	case firstBlock < endBlock:
		e.removeBlocks(firstBlock, endBlock, generation)
	}
}

// addMask appends a cut. It absorbs the previous cuts that it covers, unless a pin can tell them
// apart. The oldest cut stays, so that repeated truncates cannot restart its sweep forever.
func (e *editor) addMask(cut *wire.CutRecord) {
	cuts := e.record.Cuts
	if len(cuts) == 0 {
		e.storeSweep(e.loadSweep())
	}
	for len(cuts) > 1 {
		last := cuts[len(cuts)-1]
		if last.FirstBlock < cut.FirstBlock || e.record.NewestPin >= last.Generation {
			break
		}
		cut.EndBlock = max(cut.EndBlock, last.EndBlock)
		cuts = cuts[:len(cuts)-1]
	}
	e.record.Cuts = append(cuts, cut) //nolint:gocritic // cuts is a prefix of record.Cuts.
}
