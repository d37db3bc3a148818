package content

// A commit must not add a second reference to a block version. The end of either reference would make storage
// servers delete the block, although a snapshot or a pin has the other.

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// checkWriteIDsUnused refuses a commit that names a version which is mapped, under a tombstone or retained.
func (f *file) checkWriteIDsUnused(request *wire.CommitRequest) (err error) {
	if !request.RefuseReusedWriteIds {
		return nil
	}
	for _, committed := range request.Extents {
		added := extent{first: committed.FirstBlock, end: committed.FirstBlock + uint64(committed.BlockCount), writeID: format.WriteID(committed.WriteId)}
		check := func(stored extent) {
			if err == nil && stored.writeID == added.writeID {
				err = newInvalidError("block %d of file %s is already referenced under write ID %s, expected a new write ID", stored.first, f.key.File, stored.writeID)
			}
		}
		mappedEnd := added.end
		if len(f.record.RangeTombstones) == 0 {
			mappedEnd = max(added.first, min(added.end, f.record.State.BlockCount))
		}
		f.visitStored(added.first, mappedEnd, false, func(stored extent, _ uint64) { check(stored) })
		if f.mayRetainWriteID(added) {
			for _, retained := range f.listRetainedCandidates(added) {
				check(retained)
			}
		}
	}
	return err
}

// listRetainedCandidates returns the retained extents within the blocks of added that have its write ID or are
// not indexed. A page can have 64 retained extents for each snapshot, which is too many to visit in each commit.
func (f *file) listRetainedCandidates(added extent) (extents []extent) {
	visit := func(e extent) { extents = append(extents, e) }
	lower := f.makeIndexKey(extent{first: getPageStart(added.first), writeID: added.writeID}, 0)
	f.reader.Scan(lower, f.makeIndexKey(extent{first: added.end, writeID: added.writeID}, 0), func(key, value []byte) bool {
		page{getPageStart(decodeInteger(key[len(key)-16:])), value}.visitOverlap(added.first, added.end, visit)
		return true
	})
	firstIndexed := cmp.Or(f.record.FirstIndexedGeneration, math.MaxUint64)
	if f.record.DeferredCount > 0 { // Those extents are not indexed either.
		firstIndexed = math.MaxUint64
	}
	for block := getPageStart(added.first); block < added.end; block += pageBlocks {
		key := f.makePageKey(block)
		f.reader.Scan(getSuccessor(key), binary.BigEndian.AppendUint64(slices.Clip(key), firstIndexed), func(_, value []byte) bool {
			page{block, value}.visitOverlap(added.first, added.end, visit)
			return true
		})
	}
	return extents
}

// startRetainedIndex starts the index and the fingerprints with the first checked commit that can retain an extent.
func (e *editor) startRetainedIndex(request *wire.CommitRequest) {
	if request.RefuseReusedWriteIds && e.record.FirstIndexedGeneration == 0 && e.record.NewestPin != 0 {
		e.record.FirstIndexedGeneration = e.record.State.Generation + 1
	}
	if request.ListFingerprints && e.record.NewestPin != 0 {
		e.record.ListsFingerprints = true
	}
	if request.OmitRetainedBlocks {
		e.omitRetainedBlocks()
	}
}

// isIndexed reports whether a retained extent that left the map at generation died has an index key.
func (f *file) isIndexed(died uint64) bool {
	return f.record.FirstIndexedGeneration != 0 && died >= f.record.FirstIndexedGeneration
}

func (f *file) makeIndexKey(retained extent, died uint64) []byte {
	key := append(makeFileKey(prefixRetainedIndex, f.key), retained.writeID[:]...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, retained.first), died)
}
