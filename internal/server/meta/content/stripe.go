package content

// A stripe record stands for the pages of one stripe that large extents fill entirely. It is only another
// encoding of those pages: loadPage and pageScan return them as if each had its own record, under its own
// key. A page is never in both forms.

import (
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const (
	stripePages = format.StripeBlocks / pageBlocks
	// minStripeRecordPages is the number of pages that an extent must fill in a stripe to enter its record.
	// Defragmentation rewrites single pages, which are likely to be overwritten again.
	minStripeRecordPages = 2
)

var stripeRecordsEnabledKey = []byte{prefixStripeRecordsEnabled}

// EnableStripeRecords makes later commits write stripe records.
func (b *Batch) EnableStripeRecords() { b.tx.Set(stripeRecordsEnabledKey, nil) }

// AreStripeRecordsEnabled reports whether a shard has applied EnableStripeRecords.
func AreStripeRecordsEnabled(reader kv.Reader) bool {
	return reader.Get(stripeRecordsEnabledKey) != nil
}

// stripeRecord is encoded like a page, but its extents count pages from the stripe's start instead of blocks.
type stripeRecord struct {
	firstBlock uint64
	runs       page
}

func getStripeStart(block uint64) uint64 { return block - block%format.StripeBlocks }

// getPageIndex returns the index in r of the page that holds block.
func (r stripeRecord) getPageIndex(block uint64) uint64 { return (block - r.firstBlock) / pageBlocks }

// getPage returns the page that starts at firstBlock, which is empty unless r holds it.
func (r stripeRecord) getPage(firstBlock uint64) page {
	expanded := page{firstBlock: firstBlock}
	if index := r.getPageIndex(firstBlock); index < stripePages {
		r.runs.visitOverlap(index, index+1, func(run extent) {
			run.first, run.end = firstBlock, firstBlock+pageBlocks
			expanded.data = run.appendTo(make([]byte, 0, encodedExtentSize))
		})
	}
	return expanded
}

// hasBlocks reports whether r holds all of the blocks [first, end) of its stripe.
func (r stripeRecord) hasBlocks(first, end uint64) bool {
	low, high := r.getPageIndex(first), r.getPageIndex(end-1)+1
	missingCount := high - low
	r.runs.visitOverlap(low, high, func(run extent) { missingCount -= run.end - run.first })
	return missingCount == 0
}

// loadStripeRecord returns the record of the stripe that holds block.
func (f *file) loadStripeRecord(block uint64) stripeRecord {
	f.lastStripe = stripeRecord{getStripeStart(block), page{data: kv.Get(f.reader, makeStripeKey(f.makePageKey(block)))}}
	return f.lastStripe
}

// loadPage returns the page with a key from makePageKey, and whether a stripe record holds it.
func (f *file) loadPage(key []byte) (loaded page, isInStripeRecord bool) {
	firstBlock := decodeInteger(key[pageKeySize-8:])
	if loaded = f.lastStripe.getPage(firstBlock); loaded.data != nil {
		return loaded, true
	}
	if loaded.data = f.reader.Get(key); loaded.data != nil {
		return loaded, false
	}
	loaded = f.loadStripeRecord(firstBlock).getPage(firstBlock)
	return loaded, loaded.data != nil
}

// replaceInStripeRecord makes the whole pages [first, end) of one stripe hold inserted, which is empty or fills them.
func (e *editor) replaceInStripeRecord(stored stripeRecord, first, end uint64, inserted extent) {
	low, high := stored.getPageIndex(first), stored.getPageIndex(end)
	if !inserted.isEmpty() {
		inserted.first, inserted.end = low, high
	}
	e.lastStripe = stripeRecord{stored.firstBlock, stored.runs.replace(low, high, inserted)}
	e.storeExtents(makeStripeKey(e.makePageKey(first)), e.lastStripe.runs)
}

// fillPages is replaceBlocks for an extent that consists of whole pages of one stripe.
func (e *editor) fillPages(inserted extent, kind wire.Change_Kind) {
	stored := stripeRecord{firstBlock: getStripeStart(inserted.first)}
	for first := inserted.first; first < inserted.end && !e.isPastMap(first); first += pageBlocks {
		key := e.makePageKey(first)
		replaced, isInStripeRecord := e.loadPage(key)
		e.retireBlocks(replaced, first, first+pageBlocks, inserted.born, kind)
		if !isInStripeRecord && replaced.data != nil {
			e.batch.tx.Delete(key)
		}
	}
	// An earlier extent of this commit can have written the record, unless this one starts the stripe.
	if inserted.first != stored.firstBlock || !e.isPastMap(inserted.first) {
		stored = e.loadStripeRecord(inserted.first)
	}
	e.replaceInStripeRecord(stored, inserted.first, inserted.end, inserted)
}
