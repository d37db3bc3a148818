package content

import (
	"bytes"

	"github.com/blindfs/blindfs/internal/server/kv"
)

// pageScan turns a scan of the records in [lower, upper) into one of pages and retained extents, in key order.
type pageScan struct {
	lower, upper []byte
	visit        func(key, value []byte) bool
	// pendingPages are the pages of the last stripe record that are not yet visited.
	pendingPages []keyValue
	isStopped    bool
}

// startPageScan must read the same state as the scan, which then calls visitRecord for each record, and finish.
func startPageScan(reader kv.Reader, lower, upper []byte, visit func(key, value []byte) bool) *pageScan {
	scan := &pageScan{lower: lower, upper: upper, visit: visit}
	if len(lower) > stripeKeySize { // The record of the first stripe precedes lower.
		key := makeStripeKey(lower)
		scan.visitRecord(key, reader.Get(key))
	}
	return scan
}

func (s *pageScan) visitRecord(key, value []byte) bool {
	if s.visitPagesBelow(key); s.isStopped {
		return false
	}
	if !isStripeKey(key) {
		s.isStopped = !s.visit(key, value)
		return !s.isStopped
	}
	for _, expanded := range expandStripeRecord(key, value) {
		if bytes.Compare(expanded.key, s.lower) >= 0 {
			s.pendingPages = append(s.pendingPages, expanded)
		}
	}
	return true
}

func (s *pageScan) finish() { s.visitPagesBelow(s.upper) }

func (s *pageScan) visitPagesBelow(key []byte) {
	for ; !s.isStopped && len(s.pendingPages) > 0 && bytes.Compare(s.pendingPages[0].key, key) < 0; s.pendingPages = s.pendingPages[1:] {
		s.isStopped = !s.visit(s.pendingPages[0].key, s.pendingPages[0].value)
	}
}

// expandStripeRecord returns the pages that a stripe record holds.
func expandStripeRecord(key, value []byte) (pages []keyValue) {
	group, file, firstBlock := decodeStripeKey(key)
	record := stripeRecord{firstBlock, page{data: value}}
	for index := range uint64(stripePages) {
		if expanded := record.getPage(firstBlock + index*pageBlocks); expanded.data != nil {
			pages = append(pages, keyValue{makePageKey(group, file, expanded.firstBlock), expanded.data})
		}
	}
	return pages
}

// scanPages is kv.Reader.Scan for pages and retained extents.
func scanPages(reader kv.Reader, lower, upper []byte, visit func(key, value []byte) bool) {
	scan := startPageScan(reader, lower, upper, visit)
	reader.Scan(lower, upper, scan.visitRecord)
	scan.finish()
}

// detachPageScan is kv.DetachScan for pages and retained extents.
func detachPageScan(reader kv.Reader, lower, upper []byte) kv.DetachedScan {
	scan := startPageScan(reader, lower, upper, nil)
	scanRecords := kv.DetachScan(reader, lower, upper)
	return func(visit func(key, value []byte) bool) error {
		scan.visit = visit
		defer scan.finish()
		return scanRecords(scan.visitRecord)
	}
}
