package content

import (
	"bytes"
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const (
	// maxPageExtents is the most extents that a page can have without being reported as fragmented.
	// Merging more rewrites at most 4 blocks for each that it removes. See journal/defragmentation.md.
	maxPageExtents = pageBlocks / 4
	// maxReportedPages bounds the fragmented pages in the response to one commit.
	maxReportedPages = 16
)

// editor changes one file. Pages are written at once, and the file's record by save.
type editor struct {
	file
	batch *Batch
	// pinnedGenerations is loaded on first use.
	pinnedGenerations []uint64
	fragmentedPages   []*wire.BlockRange
	// snapshotBlockDelta is the change of GetSnapshotBlocks since the last save.
	snapshotBlockDelta int64
	// retiredCount counts the calls of retireExtent.
	retiredCount uint32
}

func (b *Batch) editFile(key FileKey) editor {
	return editor{file: b.shard.loadFile(b.tx, key), batch: b}
}

// save stores the file's record, or deletes it once nothing remains of a deleted file.
func (e *editor) save() {
	if e.snapshotBlockDelta != 0 {
		e.batch.addSnapshotBlocks(e.key.Volume, e.snapshotBlockDelta)
		e.snapshotBlockDelta = 0
	}
	record := e.record
	if record.Deleted && len(record.RangeTombstones) == 0 && record.NewestPin == 0 && record.RetainedCount == 0 {
		e.batch.tx.Delete(makeFileKey(prefixFile, e.key))
		return
	}
	kv.Set(e.batch.tx, makeFileKey(prefixFile, e.key), wire.MustMarshal(record))
}

// addChange is Batch.addChange for this file, whose stored blocks it counts.
func (e *editor) addChange(kind wire.Change_Kind, changed extent) {
	if state, count := e.record.State, changed.end-changed.first; kind == wire.Change_ADDED {
		state.StoredBlockCount += count
	} else {
		state.StoredBlockCount -= min(count, state.StoredBlockCount) // A deleted file's count is 0.
	}
	e.batch.addChange(kind, e.key, changed)
}

// insertExtent maps the blocks of a committed extent, replacing their previous versions for the
// reason given by kind. The record's state must still be the one before the commit.
func (e *editor) insertExtent(committed *wire.Extent, generation uint64, kind wire.Change_Kind) {
	whole := extent{
		first:    committed.FirstBlock,
		end:      committed.FirstBlock + uint64(committed.BlockCount),
		born:     generation,
		keyEpoch: committed.KeyEpoch,
		writeID:  format.WriteID(committed.WriteId),
	}
	for first, count := range format.SplitRange(whole.first, whole.end-whole.first, format.FragmentBlocks) {
		e.addChange(wire.Change_ADDED, whole.clip(first, first+count))
	}
	if whole.end-whole.first < minStripeRecordPages*pageBlocks || !AreStripeRecordsEnabled(e.reader) {
		e.insertInPages(whole, kind)
		return
	}
	for first, count := range format.SplitRange(whole.first, whole.end-whole.first, format.StripeBlocks) {
		inserted := whole.clip(first, first+count)
		aligned := inserted.clip(getPageStart(first+pageBlocks-1), getPageStart(inserted.end))
		if aligned.end < aligned.first+minStripeRecordPages*pageBlocks {
			e.insertInPages(inserted, kind)
			continue
		}
		e.insertInPages(inserted.clip(first, aligned.first), kind)
		e.fillPages(aligned, kind)
		e.insertInPages(inserted.clip(aligned.end, inserted.end), kind)
	}
}

// insertInPages maps an extent in a record for each of its pages.
func (e *editor) insertInPages(whole extent, kind wire.Change_Kind) {
	for first, count := range format.SplitRange(whole.first, whole.end-whole.first, pageBlocks) {
		inserted := whole.clip(first, first+count)
		if first%pageBlocks == 0 && e.isPastMap(first) {
			e.batch.tx.Set(e.makePageKey(first), inserted.appendTo(make([]byte, 0, encodedExtentSize)))
			continue
		}
		e.replaceBlocks(first, first+count, inserted, whole.born, kind)
	}
}

// isPastMap reports whether the map had nothing at or past block before the commit. It lets a large append read nothing.
func (e *editor) isPastMap(block uint64) bool {
	return block >= e.record.State.BlockCount && len(e.record.RangeTombstones) == 0
}

// removeBlocks unmaps the blocks [first, end) at a generation.
func (e *editor) removeBlocks(first, end, generation uint64) {
	for start, count := range format.SplitRange(first, end-first, pageBlocks) {
		e.replaceBlocks(start, start+count, extent{}, generation, wire.Change_TRUNCATED)
	}
}

// replaceBlocks removes the blocks [first, end) of one page at a generation, and maps inserted,
// which can be empty, instead.
func (e *editor) replaceBlocks(first, end uint64, inserted extent, generation uint64, kind wire.Change_Kind) {
	key := e.makePageKey(first)
	stored, isInStripeRecord := e.loadPage(key)
	updated := e.retireBlocks(stored, first, end, generation, kind).replace(first, end, inserted)
	e.storePage(key, stored, updated, isInStripeRecord)
	if updated.getCount() > maxPageExtents && !e.batch.OmitsCommitResponses {
		e.reportFragmented(updated.firstBlock)
	}
}

// retireBlocks is applyRangeTombstones, and also retires the blocks [first, end), which the caller must replace.
func (e *editor) retireBlocks(stored page, first, end, generation uint64, kind wire.Change_Kind) page {
	if limit := e.batch.limited.GetMaxHoleExtents(); limit > 0 && e.retiredCount >= limit && stored.getCount() > 1 {
		return e.deferRetirement(stored, first, end, generation, kind)
	}
	remaining := e.applyRangeTombstones(stored, e.retireExtent)
	remaining.visitOverlap(first, end, func(removed extent) { e.retireExtent(removed, generation, kind) })
	return remaining
}

// reportFragmented adds the page at firstBlock to the commit's response, unless it was just added.
func (e *editor) reportFragmented(firstBlock uint64) {
	if count := len(e.fragmentedPages); count == 0 || count < maxReportedPages && e.fragmentedPages[count-1].FirstBlock != firstBlock {
		e.fragmentedPages = append(e.fragmentedPages, &wire.BlockRange{FirstBlock: firstBlock, BlockCount: pageBlocks})
	}
}

// applyRangeTombstones passes the truncated blocks of a page to retire and returns the rest, which the caller must store.
func (e *editor) applyRangeTombstones(stored page, retire func(removed extent, died uint64, kind wire.Change_Kind)) page {
	if len(e.record.RangeTombstones) == 0 {
		return stored
	}
	remaining := page{firstBlock: stored.firstBlock}
	for i := range stored.getCount() {
		rest := stored.getExtent(i)
		for _, tombstone := range e.record.RangeTombstones {
			var hidden extent
			if rest, hidden = rest.splitAtTombstone(tombstone); !hidden.isEmpty() {
				retire(hidden, tombstone.Generation, wire.Change_TRUNCATED)
			}
		}
		remaining.data = rest.appendTo(remaining.data)
	}
	return remaining
}

// storePage replaces a page. If it has changed, it leaves the stripe record that held it.
func (e *editor) storePage(key []byte, stored, updated page, isInStripeRecord bool) {
	if bytes.Equal(stored.data, updated.data) {
		return
	}
	if first := stored.firstBlock; isInStripeRecord {
		e.replaceInStripeRecord(e.loadStripeRecord(first), first, first+pageBlocks, extent{})
	}
	e.storeExtents(key, updated)
}

func (e *editor) storeExtents(key []byte, extents page) {
	if len(extents.data) == 0 {
		e.batch.tx.Delete(key)
	} else {
		e.batch.tx.Set(key, extents.data)
	}
}

// retireExtent handles an extent that left the map at generation died: it is retained if a pin
// covers it, and otherwise reported to storage.
func (e *editor) retireExtent(removed extent, died uint64, kind wire.Change_Kind) {
	if e.retiredCount++; !e.isPinned(removed.born, died) {
		e.dropExtent(kind, removed, 0, true)
		return
	}
	if state := e.record.State; e.isUncounted(died) {
		state.StoredBlockCount -= min(removed.end-removed.first, state.StoredBlockCount)
	}
	e.batch.tx.Set(e.makeRetainedKey(removed, died), removed.appendTo(nil))
	release := append(removed.appendTo(nil), byte(kind))
	if fence := LoadVolumeFence(e.reader, e.key.Volume); fence.HasSnapshots() {
		release = append(release, 1)
		e.snapshotBlockDelta += int64(removed.end - removed.first)
	}
	e.batch.tx.Set(makeReleaseKey(e.key, died, removed.first), release)
	if e.isIndexed(died) {
		e.batch.tx.Set(e.makeIndexKey(removed, died), removed.appendTo(nil))
	}
	e.addFingerprint(removed)
	e.record.RetainedCount++
}

// dropExtent is dropReference for an extent that was retained from generation died on, or for which died is 0. With
// FirstUncountedGeneration, FileState.StoredBlockCount sums extents, even those that share a version.
func (e *editor) dropExtent(kind wire.Change_Kind, removed extent, died uint64, isMapped bool) {
	count := e.record.State.StoredBlockCount
	if !e.isUncounted(died) {
		count -= min(removed.end-removed.first, count)
	}
	if e.dropReference(kind, removed, isMapped); e.record.FirstUncountedGeneration != 0 {
		e.record.State.StoredBlockCount = count
	}
}

// omitRetainedBlocks precedes a change of a file. It sets FirstUncountedGeneration if that change can retain an extent.
func (e *editor) omitRetainedBlocks() {
	if e.record.FirstUncountedGeneration == 0 && e.record.NewestPin != 0 && !e.record.HasSharedVersions {
		e.record.FirstUncountedGeneration = e.record.State.Generation + 1
	}
}

// isUncounted reports whether FileState.StoredBlockCount omits a retained extent that left the map at generation died.
func (e *editor) isUncounted(died uint64) bool {
	return e.record.FirstUncountedGeneration != 0 && died >= e.record.FirstUncountedGeneration
}

func (e *editor) makeRetainedKey(retained extent, died uint64) []byte {
	return append(binary.BigEndian.AppendUint64(e.makePageKey(retained.first), died), byte(retained.first%pageBlocks))
}
