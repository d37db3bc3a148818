package content

// A standby's files get the primary's states and extents. Its generations are its own, because each import adds one,
// and FileState.reseal_count hides the difference from clients.
//
// A rollback maps versions again that a snapshot retains. Such a file has FileRecord.has_shared_versions, and a version
// then leaves the referenced set with its last extent.

import (
	"cmp"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

// CheckImport fails if the session of target has ended. isPast means that the import is late, and must change nothing.
func CheckImport(reader kv.Reader, target *wire.ImportTarget) (isPast bool, err error) {
	fence := LoadVolumeFence(reader, format.VolumeID(target.GetVolume()))
	switch {
	case target.GetVolume() == 0:
		return false, newInvalidError("volume ID is 0")
	case session.IsExpired(reader, target.Session):
		return false, errcode.New(errcode.SessionExpired, "session %d is over", target.Session)
	case fence.KeyEpoch == deletedKeyEpoch:
		return false, errcode.New(errcode.FileDeleted, "this cluster has purged volume %016x, and never reuses its ID", target.Volume)
	}
	return fence.IsPast(target.Snapshot), nil
}

// ValidateImport checks everything about a request that does not depend on the shard's state, and returns its file.
func ValidateImport(request *wire.ImportWindowRequest) (FileKey, error) {
	key, err := NewFileKey(request.Target.GetVolume(), request.File)
	state := request.State
	if err = cmp.Or(err, session.Validate(request.Operation), validateWriteID(state.GetEdgeWriteId())); err != nil {
		return key, err
	}
	if state.Generation <= state.ResealCount || len(state.SealedLength) == 0 || len(state.SealedLength) > MaxSealedSize || state.BlockCount == 0 || state.BlockCount > format.MaxBlockCount {
		return key, newInvalidError("file %s has generation %d, %d blocks and a sealed length of %d bytes", key.File, state.Generation, state.BlockCount, len(state.SealedLength))
	}
	ranges := slices.Clone(request.Holes)
	for _, imported := range slices.Concat(request.Extents, request.RetainedExtents) {
		if err := validateWriteID(imported.WriteId); err != nil {
			return key, err
		}
		ranges = append(ranges, &wire.BlockRange{FirstBlock: imported.FirstBlock, BlockCount: imported.BlockCount})
	}
	slices.SortFunc(ranges, func(a, b *wire.BlockRange) int { return cmp.Compare(a.FirstBlock, b.FirstBlock) })
	var end uint64
	for _, blocks := range ranges {
		first, windowEnd := blocks.FirstBlock, ranges[0].FirstBlock-ranges[0].FirstBlock%format.FragmentBlocks+format.FragmentBlocks
		if first < end || first >= state.BlockCount || blocks.BlockCount == 0 || first+uint64(blocks.BlockCount) > min(windowEnd, state.BlockCount) {
			return key, newInvalidError("%d blocks at block %d overlap others, or leave their window or the file's %d blocks", blocks.BlockCount, first, state.BlockCount)
		}
		end = first + uint64(blocks.BlockCount)
	}
	return key, nil
}

// ImportWindow applies a wire.ImportWindowRequest. Unlike other mutations it can fail after a change, which a later
// import completes.
func (b *Batch) ImportWindow(request *wire.ImportWindowRequest) error {
	key, err := ValidateImport(request)
	if err != nil {
		return err
	}
	if _, duplicate, err := session.Begin(b.tx, request.Operation); err != nil || duplicate {
		return err
	}
	e, state := b.editFile(key), request.State
	isPast, err := CheckImport(b.tx, request.Target)
	if err := cmp.Or(err, b.shard.checkOwner(key), e.checkFences(request.Extents, 0)); err != nil {
		return err
	}
	if isPast {
		session.Record(b.tx, request.Operation, nil)
		return nil
	}
	if e.record.State == nil {
		e.record.State, e.record.RecoveryNumber = new(wire.FileState), b.RecoveryNumber
	}
	if err := e.checkTruncation(&wire.EdgeChange{BlockCount: state.BlockCount, TruncatedBlockCount: state.BlockCount}); err != nil {
		return err
	}
	fence := LoadVolumeFence(b.tx, key.Volume)
	if e.preserveState(&fence); request.OmitRetainedBlocks {
		e.omitRetainedBlocks()
	}
	generation := max(e.record.State.Generation+1, state.Generation)
	e.truncateBlocks(state.BlockCount, generation)
	for _, hole := range request.Holes {
		e.removeBlocks(hole.FirstBlock, hole.FirstBlock+uint64(hole.BlockCount), generation)
	}
	for _, imported := range request.Extents {
		e.importExtent(imported, generation, false)
	}
	for _, imported := range request.RetainedExtents {
		if !e.importExtent(imported, generation, true) {
			err = errcode.New(errcode.Conflict, "no snapshot retains block %d of file %s under write ID %x", imported.FirstBlock, key.File, imported.WriteId)
		}
	}
	e.importState(state, generation, request.Target.GenerationBase)
	if err == nil {
		session.Record(b.tx, request.Operation, nil)
	}
	return err
}

// importExtent leaves the blocks alone that have the version already. With mustBeRetained it maps only retained ones,
// and reports whether those were all.
func (e *editor) importExtent(imported *wire.Extent, generation uint64, mustBeRetained bool) (isComplete bool) {
	whole := extent{first: imported.FirstBlock, end: imported.FirstBlock + uint64(imported.BlockCount), born: generation, keyEpoch: imported.KeyEpoch, writeID: format.WriteID(imported.WriteId)}
	var mapped []extent
	e.visitStored(whole.first, whole.end, false, func(stored extent, _ uint64) {
		if stored = e.clipTruncated(stored, generation); stored.writeID == whole.writeID && !stored.isEmpty() {
			mapped = append(mapped, stored)
		}
	})
	isComplete = true
	for _, part := range subtractExtents(whole, mapped) {
		e.removeBlocks(part.first, part.end, generation)
		unreferenced := subtractExtents(part, e.listVersions(part, false))
		if mustBeRetained && len(unreferenced) > 0 {
			isComplete = false
			continue
		}
		for _, added := range unreferenced {
			e.addChange(wire.Change_ADDED, added)
		}
		for _, shared := range subtractExtents(part, unreferenced) {
			// A listing of the group may have passed this page, and find the retained extent released.
			e.batch.addChange(wire.Change_ADDED, e.key, shared)
			e.batch.referencedDelta -= int64(shared.end - shared.first)
			if e.record.HasSharedVersions = true; e.record.FirstUncountedGeneration != 0 {
				e.record.State.StoredBlockCount += shared.end - shared.first
			}
		}
		for first, count := range format.SplitRange(part.first, part.end-part.first, pageBlocks) {
			e.replaceBlocks(first, first+count, part.clip(first, first+count), generation, wire.Change_TRUNCATED)
		}
	}
	return isComplete
}

// listVersions returns the retained extents, and with includeMapped also the others, that overlap target and have its write ID.
func (e *editor) listVersions(target extent, includeMapped bool) (found []extent) {
	if includeMapped || e.record.RetainedCount > 0 {
		e.visitStored(target.first, target.end, true, func(stored extent, died uint64) {
			if stored.writeID == target.writeID && (includeMapped || died != 0) {
				found = append(found, stored)
			}
		})
	}
	return found
}

// dropReference reports the blocks of removed that no other extent references. isMapped says that it is still in its page.
func (e *editor) dropReference(kind wire.Change_Kind, removed extent, isMapped bool) {
	if !e.record.HasSharedVersions {
		e.addChange(kind, removed)
		return
	}
	for _, part := range subtractExtents(removed, e.listVersions(removed, !isMapped)) {
		e.addChange(kind, part)
	}
}

// subtractExtents returns the parts of whole that none of others covers.
func subtractExtents(whole extent, others []extent) (parts []extent) {
	slices.SortFunc(others, func(a, b extent) int { return cmp.Compare(a.first, b.first) })
	next := whole.first
	for _, other := range append(others, extent{first: whole.end, end: whole.end}) {
		if part := whole.clip(next, other.first); next < other.first && !part.isEmpty() {
			parts = append(parts, part)
		}
		next = max(next, other.end)
	}
	return parts
}

// importState also clears what the file's own history has left in the record.
func (e *editor) importState(state *wire.FileState, generation, generationBase uint64) {
	record := e.record
	if record.IsTrashed {
		e.batch.changeUsage(e.key.Volume, 0, record.State.BlockCount)
	}
	record.IsTrashed, record.Deleted, record.Incomplete = false, false, false
	record.SkippedGenerations, record.ModeVersion, record.GenerationBase = nil, 0, generationBase
	e.recordResize(state.BlockCount)
	record.State = &wire.FileState{
		Generation: generation, ResealCount: generation - (state.Generation - state.ResealCount), CommitTimeNs: state.CommitTimeNs,
		BlockCount: state.BlockCount, EdgeWriteId: state.EdgeWriteId, SealedLength: state.SealedLength, StoredBlockCount: record.State.StoredBlockCount,
	}
	e.save()
}
