package content

// Retiring an extent writes up to four keys, and a page can have 64 extents. So a commit that has reached its limit moves the
// extents that it removes from a page into one retained record, pinned or not, and the sweep retires them. Lookups and listings
// read that record like any other, so the commit's time depends on its own size, and not on the fragmentation of the file.

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// isDeferredRelease reports whether the value of a release key is only the wire.Change_Kind of a deferred record.
func isDeferredRelease(value []byte) bool { return len(value) == 1 }

// deferRetirement is retireBlocks with one record for each generation and kind.
func (e *editor) deferRetirement(stored page, first, end, generation uint64, kind wire.Change_Kind) page {
	type removal struct {
		extent
		died uint64
		kind wire.Change_Kind
	}
	removals := make([]removal, 0, pageBlocks)
	collect := func(removed extent, died uint64, kind wire.Change_Kind) {
		removals = append(removals, removal{removed, died, kind})
	}
	remaining := e.applyRangeTombstones(stored, collect)
	remaining.visitOverlap(first, end, func(removed extent) { collect(removed, generation, kind) })
	slices.SortFunc(removals, func(a, b removal) int {
		return cmp.Or(cmp.Compare(a.died, b.died), cmp.Compare(a.kind, b.kind), cmp.Compare(a.first, b.first))
	})
	for len(removals) > 0 {
		head, data := removals[0], make([]byte, 0, len(removals)*encodedExtentSize)
		for ; len(removals) > 0 && removals[0].died == head.died && removals[0].kind == head.kind; removals = removals[1:] {
			data = removals[0].appendTo(data)
		}
		releaseKey := makeReleaseKey(e.key, head.died, head.first)
		e.batch.tx.Set(e.makeRetainedKey(head.extent, head.died), data)
		e.batch.tx.Set(releaseKey, []byte{byte(head.kind)})
		e.record.RetainedCount++
		e.record.DeferredCount++
		progress := e.loadSweep()
		if progress.ReleaseLimit = 0; len(progress.ReleaseCursor) == 0 || bytes.Compare(releaseKey, progress.ReleaseCursor) < 0 {
			progress.ReleaseCursor = releaseKey
		}
		e.storeSweep(progress)
	}
	return remaining
}

// retireDeferred retires the extents of the deferred record that starts at firstBlock, and returns their number.
func (e *editor) retireDeferred(firstBlock, died uint64, kind wire.Change_Kind) int {
	key := e.makeRetainedKey(extent{first: firstBlock}, died)
	deferred := page{getPageStart(firstBlock), e.reader.Get(key)}
	e.batch.tx.Delete(key)
	e.batch.tx.Delete(makeReleaseKey(e.key, died, firstBlock))
	e.record.RetainedCount--
	e.record.DeferredCount--
	deferred.visitOverlap(0, format.MaxBlockCount, func(removed extent) {
		if e.isPinned(removed.born, died) {
			e.retireExtent(removed, died, kind)
		} else {
			e.dropExtent(kind, removed, 0, false) // An import may have mapped the same version since.
		}
	})
	return deferred.getCount()
}
