package content

import (
	"cmp"
	"errors"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

// Lookup returns the state of a file and parts of its map, at the current generation, or that of a pin or snapshot.
func (s Shard) Lookup(reader kv.Reader, request *wire.LookupRequest) (*wire.LookupResponse, error) {
	key, err := s.parseFileKey(request.Volume, request.File)
	if err != nil {
		return nil, err
	}
	if err := validateRanges(request.Ranges); err != nil {
		return nil, err
	}
	f := s.loadFile(reader, key)
	if request.Snapshot != 0 {
		past, err := OpenSnapshot(reader, key.Volume, request.Snapshot)
		if err != nil {
			return nil, err
		}
		preserved := s.loadFile(past, key)
		if err := preserved.checkExists(); err != nil {
			return nil, err
		}
		return f.readMap(preserved.record.State, request.Ranges), nil
	}
	pin := request.Pin
	if pin == nil {
		if err := f.checkComplete(); err != nil && (!request.AllowIncomplete || !errors.Is(err, errcode.DataMissing)) {
			return nil, err
		}
		return f.readMap(f.record.State, request.Ranges), nil
	}
	if len(pin.TrashVersion) > 0 {
		state, err := loadTrashVersion(reader, key, pin.TrashVersion)
		if err != nil {
			return nil, err
		}
		if state.Generation != pin.Sequence {
			return nil, errcode.New(errcode.FileDeleted, "the trash version has generation %d of file %s instead of %d", state.Generation, key.File, pin.Sequence)
		}
		return f.readMap(state, request.Ranges), nil
	}
	state := loadPin(reader, key, pin)
	if state == nil || session.IsExpired(reader, pin.Session) {
		return nil, errcode.New(errcode.SessionExpired, "session %d has no pin %d on file %s", pin.Session, pin.Sequence, key.File)
	}
	return f.readMap(state, request.Ranges), nil
}

// readMap reads ascending, disjoint ranges at the generation of state, which is current or pinned.
func (f *file) readMap(state *wire.FileState, ranges []*wire.BlockRange) *wire.LookupResponse {
	isPast := state.Generation < f.record.State.Generation
	var visible []extent
	var newestGeneration uint64
	collect := func(e extent) {
		visible, newestGeneration = append(visible, e), max(newestGeneration, e.born)
	}
	for _, blocks := range ranges {
		if end := min(blocks.FirstBlock+uint64(blocks.BlockCount), state.BlockCount); blocks.FirstBlock < end {
			f.visitGeneration(blocks.FirstBlock, end, state.Generation, collect)
		}
	}
	if isPast {
		slices.SortFunc(visible, func(a, b extent) int { return cmp.Compare(a.first, b.first) })
	}
	return &wire.LookupResponse{State: state, Extents: mergeExtents(visible), NewestExtentGeneration: newestGeneration}
}

// mergeExtents joins the ascending extents that page boundaries have split.
func mergeExtents(extents []extent) (merged []*wire.Extent) {
	var last *wire.Extent
	for i := range extents {
		e := &extents[i]
		if last == nil || last.FirstBlock+uint64(last.BlockCount) != e.first ||
			format.WriteID(last.WriteId) != e.writeID || last.KeyEpoch != e.keyEpoch {
			last = &wire.Extent{FirstBlock: e.first, WriteId: e.writeID[:], KeyEpoch: e.keyEpoch}
			merged = append(merged, last)
		}
		last.BlockCount += uint32(e.end - e.first)
	}
	return merged
}

// FindStoredBlock returns a lower bound for the blocks in [first, end) that any generation of a file
// stores in the placement group of block first, or end if there are none.
func (s Shard) FindStoredBlock(reader kv.Reader, key FileKey, first, end uint64) uint64 {
	group := format.GetPlacementGroup(key.File, first, s.PlacementGroupCount)
	scanPages(reader, makePageKey(group, key, getPageStart(first)), makePageKey(group, key, end), func(pageKey, _ []byte) bool {
		_, pageStart, _ := decodePageKey(pageKey)
		end = max(first, pageStart)
		return false
	})
	return end
}

// CountPages returns an upper bound for the pages of a map that ranges overlap.
func CountPages(ranges []*wire.BlockRange) (pageCount int) {
	for _, blocks := range ranges {
		pageCount += int(blocks.BlockCount/pageBlocks) + 2
	}
	return pageCount
}
