package content

import (
	"bytes"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// A sweep step stops when its budget is spent. Handling one extent costs 1.
const (
	sweepBudget = 4096
	recordCost  = 16
	seekCost    = 128
)

type keyValue struct{ key, value []byte }

// scanBudgeted returns the records in [lower, upper) that budget pays for, at least one if there is
// any, and the key at which to continue, or nil at the end.
func scanBudgeted(reader kv.Reader, lower, upper []byte, budget *int) (records []keyValue, next []byte) {
	*budget -= seekCost
	reader.Scan(lower, upper, func(key, value []byte) bool {
		if *budget <= 0 && len(records) > 0 {
			next = key
			return false
		}
		*budget -= recordCost + len(value)/encodedExtentSize
		if isStripeKey(key) {
			*budget -= (stripePages - 1) * recordCost
		}
		records = append(records, keyValue{key, value})
		return true
	})
	return records, next
}

// scanFileKeys returns up to limit of the file keys that follow prefix and are above after.
func scanFileKeys(reader kv.Reader, prefix []byte, after FileKey, limit int) (keys []FileKey) {
	reader.Scan(getSuccessor(after.appendTo(bytes.Clone(prefix))), kv.GetPrefixEnd(prefix), func(key, _ []byte) bool {
		keys = append(keys, decodeFileKey(key[len(prefix):]))
		return len(keys) < limit
	})
	return keys
}

// ListSweeps returns, in ascending order, up to limit files above after that need a Sweep.
func ListSweeps(reader kv.Reader, after FileKey, limit int) []FileKey {
	return scanFileKeys(reader, []byte{prefixSweep}, after, limit)
}

// Sweep applies range tombstones and releases unpinned extents. The files share one step's budget equally.
// It lowers their stored block counts, so it fails while one of them has a read lease.
func (b *Batch) Sweep(command *wire.SweepCommand) error {
	keys, err := ParseFileKeys(command.FileKeys)
	if err != nil {
		return err
	}
	if err := b.checkNotLeased(keys); err != nil {
		return err
	}
	for _, key := range keys {
		if e := b.editFile(key); e.record.State != nil {
			e.sweep(max(1, sweepBudget/len(keys)))
		} else {
			b.tx.Delete(makeFileKey(prefixSweep, key))
		}
	}
	return nil
}

func (e *editor) loadSweep() *wire.SweepRecord {
	progress := new(wire.SweepRecord)
	wire.MustUnmarshal(progress, e.reader.Get(makeFileKey(prefixSweep, e.key)))
	return progress
}

func (e *editor) storeSweep(progress *wire.SweepRecord) {
	e.batch.tx.Set(makeFileKey(prefixSweep, e.key), wire.MustMarshal(progress))
}

func (e *editor) sweep(budget int) {
	progress := e.loadSweep()
	if len(progress.ReleaseCursor) > 0 {
		progress.ReleaseCursor = e.releaseExtents(progress, &budget)
		budget = max(budget, 1) // Frequent unpins must not starve the tombstones.
	}
	for budget > 0 && len(e.record.RangeTombstones) > 0 {
		e.sweepOldestTombstone(progress, &budget)
	}
	if len(progress.ReleaseCursor) == 0 && len(e.record.RangeTombstones) == 0 {
		e.batch.tx.Delete(makeFileKey(prefixSweep, e.key))
	} else {
		e.storeSweep(progress)
	}
	e.save()
}

// sweepOldestTombstone continues the oldest tombstone in one placement group. Consecutive stripes map to
// consecutive groups, so a tombstone needs a scan for each of its stripes or for each group, whichever
// are fewer.
func (e *editor) sweepOldestTombstone(progress *wire.SweepRecord, budget *int) {
	tombstone := e.record.RangeTombstones[0]
	group := e.getGroup(tombstone.FirstBlock + uint64(progress.SweptGroups)*format.StripeBlocks)
	lower := progress.TombstoneCursor
	if len(lower) == 0 {
		lower = makePageKey(group, e.key, getPageStart(tombstone.FirstBlock))
		if key := makeStripeKey(lower); progress.SweptGroups == 0 { // The record of the first stripe precedes lower.
			e.sweepRecord(keyValue{key, e.reader.Get(key)}, false)
		}
	}
	var records []keyValue
	records, progress.TombstoneCursor = scanBudgeted(e.reader, lower, makePageKey(group, e.key, tombstone.EndBlock), budget)
	for _, record := range records {
		e.sweepRecord(record, false)
	}
	if progress.TombstoneCursor != nil {
		return
	}
	progress.SweptGroups++
	stripeCount := (tombstone.EndBlock-1)/format.StripeBlocks - tombstone.FirstBlock/format.StripeBlocks + 1
	if uint64(progress.SweptGroups) >= min(stripeCount, uint64(e.groupCount)) {
		progress.SweptGroups = 0
		e.record.RangeTombstones = e.record.RangeTombstones[1:]
	}
}

// sweepRecord applies the range tombstones to a page or a stripe record, and skips a retained extent.
func (e *editor) sweepRecord(record keyValue, isInStripeRecord bool) {
	if isStripeKey(record.key) {
		for _, expanded := range expandStripeRecord(record.key, record.value) {
			e.sweepRecord(expanded, true)
		}
	} else if _, firstBlock, died := decodePageKey(record.key); died == 0 {
		stored := page{firstBlock, record.value}
		e.storePage(record.key, stored, e.applyRangeTombstones(stored, e.retireExtent), isInStripeRecord)
	}
}

// releaseExtents drops the retained extents, in the range of progress, that no pin covers. It returns the
// next cursor, or nil at the end.
func (e *editor) releaseExtents(progress *wire.SweepRecord, budget *int) []byte {
	upper := kv.GetPrefixEnd(makeFileKey(prefixRelease, e.key))
	if progress.ReleaseLimit != 0 {
		upper = makeReleaseKey(e.key, progress.ReleaseLimit+1, 0)
	}
	deferredBudget := *budget
	records, next := scanBudgeted(e.reader, progress.ReleaseCursor, upper, budget)
	for _, record := range records {
		suffix := record.key[1+fileKeySize:]
		died, firstBlock := decodeInteger(suffix), decodeInteger(suffix[8:])
		if isDeferredRelease(record.value) {
			if deferredBudget <= 0 {
				return record.key
			}
			deferredBudget -= e.retireDeferred(firstBlock, died, wire.Change_Kind(record.value[0]))
			continue
		}
		retained := page{getPageStart(firstBlock), record.value}.getExtent(0)
		if e.isPinned(retained.born, died) {
			continue
		}
		e.batch.tx.Delete(record.key)
		e.batch.tx.Delete(e.makeRetainedKey(retained, died))
		if e.isIndexed(died) {
			e.batch.tx.Delete(e.makeIndexKey(retained, died))
		}
		e.dropExtent(wire.Change_Kind(record.value[encodedExtentSize]), retained, died, false)
		e.removeFingerprint(retained)
		e.record.RetainedCount--
		if len(record.value) > encodedExtentSize+1 {
			e.snapshotBlockDelta -= int64(retained.end - retained.first)
		}
	}
	return next
}
