package content

// These functions take the reader of kv.Store.Prefetch, so they do not rely on two reads to be consistent.

import (
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

// PrefetchCommit reads a commit's slot, its file's record, and the pages that its extents overwrite.
func (s Shard) PrefetchCommit(reader kv.Reader, request *wire.CommitRequest) {
	key, err := ValidateCommit(request)
	if err != nil {
		return
	}
	session.GetOutcome(reader, request.Operation)
	if request.LockCheck != nil {
		loadLockTable(reader, key)
	}
	f := s.loadFile(reader, key)
	for _, e := range request.Extents {
		end := min(e.FirstBlock+uint64(e.BlockCount), f.record.State.GetBlockCount())
		for block := getPageStart(e.FirstBlock); block < end; block += pageBlocks {
			f.loadPage(f.makePageKey(block))
			if f.record.ListsFingerprints && f.record.NewestPin != 0 {
				reader.Get(f.makeFingerprintsKey(block))
			}
		}
	}
}

// PrefetchLookup reads a file's record, and the ranges of its current map that request names.
func (s Shard) PrefetchLookup(reader kv.Reader, request *wire.LookupRequest) {
	key, err := NewFileKey(request.Volume, request.File)
	if err != nil || validateRanges(request.Ranges) != nil {
		return
	}
	f := s.loadFile(reader, key)
	for _, blocks := range request.Ranges {
		if end := min(blocks.FirstBlock+uint64(blocks.BlockCount), f.record.State.GetBlockCount()); blocks.FirstBlock < end {
			f.visitStored(blocks.FirstBlock, end, false, func(extent, uint64) {})
		}
	}
}
