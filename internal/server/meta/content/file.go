package content

import (
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// minScanBlocks is the length from which one scan is used instead of a point read for each page.
const minScanBlocks = 4 * pageBlocks

// Shard is a shard's position in the cluster. It is the same on every replica and never changes.
type Shard struct {
	// Index is the shard's Raft group, from 1 on.
	Index uint32
	// ShardCount is the number of initial shards.
	ShardCount          uint32
	PlacementGroupCount uint32
}

// parseFileKey is NewFileKey for a file that must belong to this shard.
func (s Shard) parseFileKey(volume uint64, file []byte) (FileKey, error) {
	key, err := NewFileKey(volume, file)
	if err != nil {
		return key, err
	}
	return key, s.checkOwner(key)
}

// checkOwner also accepts what a replica of feature level 0 does, with which it may share the log.
func (s Shard) checkOwner(key FileKey) error {
	if index := format.GetFileShard(key.File, s.ShardCount); index != s.Index && format.GetInitialFileShard(key.File, s.ShardCount) != s.Index {
		return newInvalidError("file %s belongs to shard %d, not %d", key.File, index, s.Index)
	}
	return nil
}

// file reads the record and the map of one file.
type file struct {
	reader     kv.Reader
	key        FileKey
	groupCount uint32
	// record.State is nil if no record is stored.
	record *wire.FileRecord
	// lastStripe is the stripe record that was last read or written. It spares its other pages two reads each.
	lastStripe stripeRecord
	// lastPageKey is the last result of makePageKey.
	lastPageKey []byte
}

func decodeRecord(stored []byte) *wire.FileRecord {
	record := new(wire.FileRecord)
	wire.MustUnmarshal(record, stored)
	return record
}

func loadRecord(reader kv.Reader, key FileKey) *wire.FileRecord {
	return decodeRecord(kv.Get(reader, makeFileKey(prefixFile, key)))
}

func (s Shard) loadFile(reader kv.Reader, key FileKey) file {
	return file{reader: reader, key: key, groupCount: s.PlacementGroupCount, record: loadRecord(reader, key)}
}

// GetState returns the current state of a file, or nil if it does not exist or is incomplete.
func GetState(reader kv.Reader, key FileKey) *wire.FileState {
	return GetCompleteState(reader, key, nil, false)
}

// checkExists fails with FileDeleted unless the file exists.
func (f *file) checkExists() error {
	if f.record.State == nil || f.record.Deleted {
		return errcode.New(errcode.FileDeleted, "file %s does not exist in volume %#x", f.key.File, f.key.Volume)
	}
	return nil
}

func (f *file) getGroup(block uint64) uint32 {
	return format.GetPlacementGroup(f.key.File, block, f.groupCount)
}

// makePageKey returns the key of the page that holds block. The caller must not modify it.
func (f *file) makePageKey(block uint64) []byte {
	if first := getPageStart(block); f.lastPageKey == nil || decodeInteger(f.lastPageKey[pageKeySize-8:]) != first {
		f.lastPageKey = makePageKey(f.getGroup(block), f.key, first)
	}
	return f.lastPageKey
}

// visitStored visits the stored extents within the blocks [first, end), truncated ones too. Extents in
// pages come in ascending order, with died 0. Retained ones come only if withRetained is set.
func (f *file) visitStored(first, end uint64, withRetained bool, visit func(e extent, died uint64)) {
	withRetained = withRetained && f.record.RetainedCount > 0
	for start, count := range format.SplitRange(first, end-first, format.StripeBlocks) {
		// A scan would step over the retained extents, which lie between the pages.
		if !withRetained && (count < minScanBlocks || f.record.RetainedCount > 0 || f.loadStripeRecord(start).hasBlocks(start, start+count)) {
			for block := getPageStart(start); block < start+count; block += pageBlocks {
				stored, _ := f.loadPage(f.makePageKey(block))
				stored.visitOverlap(first, end, func(e extent) { visit(e, 0) })
			}
			continue
		}
		for _, stored := range f.scanStripe(start, start+count, withRetained) {
			visit(stored.extent, stored.died)
		}
	}
}

// storedExtent is an extent of a page, for which died is 0, or a retained one.
type storedExtent struct {
	extent
	died uint64
}

// scanStripe returns what visitStored visits within one stripe. Here and below, a visitor that a scan captured would
// be allocated for each commit and lookup, even without a scan.
func (f *file) scanStripe(first, end uint64, withRetained bool) (extents []storedExtent) {
	scanPages(f.reader, f.makePageKey(first), kv.GetPrefixEnd(f.makePageKey(end-1)), func(key, value []byte) bool {
		if _, block, died := decodePageKey(key); died == 0 || withRetained {
			page{block, value}.visitOverlap(first, end, func(e extent) { extents = append(extents, storedExtent{e, died}) })
		}
		return true
	})
	return extents
}

// clipTruncated returns the part of a page's extent that the map holds at a generation.
func (f *file) clipTruncated(e extent, generation uint64) extent {
	for _, tombstone := range f.record.RangeTombstones {
		if tombstone.Generation <= generation {
			e, _ = e.splitAtTombstone(tombstone)
		}
	}
	return e
}

// getWriteID returns the current write ID of a block, which is zero for a hole.
func (f *file) getWriteID(block uint64) (writeID format.WriteID) {
	if state := f.record.State; block < state.BlockCount {
		stored, _ := f.loadPage(f.makePageKey(block))
		stored.visitOverlap(block, block+1, func(e extent) {
			if !f.clipTruncated(e, state.Generation).isEmpty() {
				writeID = e.writeID
			}
		})
	}
	return writeID
}

// listRetained returns the retained extents within the blocks [first, end) of one page that a past generation
// has. A page can have 64 for each snapshot. They are ordered by their end of life, so the first one after the
// generation decides each block, and the scan ends once undecidedBlocks, a mask of offsets in the page, is empty.
func (f *file) listRetained(first, end, generation, undecidedBlocks uint64) (extents []extent) {
	key := f.makePageKey(first)
	f.reader.Scan(binary.BigEndian.AppendUint64(slices.Clip(key), generation+1), kv.GetPrefixEnd(key), func(_, value []byte) bool {
		page{getPageStart(first), value}.visitOverlap(first, end, func(e extent) {
			if undecidedBlocks &^= e.getMask(); e.born <= generation {
				extents = append(extents, e)
			}
		})
		return undecidedBlocks != 0
	})
	return extents
}

// visitGeneration visits the extents within the blocks [first, end) that the current or a pinned generation has.
// They come in ascending order only for the current one.
func (f *file) visitGeneration(first, end, generation uint64, visit func(extent)) {
	var undecidedBlocks uint64
	visitCurrent := func(e extent, _ uint64) {
		if e = f.clipTruncated(e, generation); !e.isEmpty() && e.born <= generation {
			undecidedBlocks &^= e.getMask()
			visit(e)
		}
	}
	if generation >= f.record.State.Generation || f.record.RetainedCount == 0 {
		f.visitStored(first, end, false, visitCurrent)
		return
	}
	for start, count := range format.SplitRange(first, end-first, pageBlocks) {
		undecidedBlocks = extent{first: start, end: start + count}.getMask()
		if f.visitStored(start, start+count, false, visitCurrent); undecidedBlocks != 0 {
			for _, e := range f.listRetained(start, start+count, generation, undecidedBlocks) {
				visit(e)
			}
		}
	}
}
