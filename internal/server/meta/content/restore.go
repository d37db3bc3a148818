package content

import (
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

// CheckUnpublished fails once the shard has learned that a restore has ended. Publishing and
// abandoning both set the volume's key epoch fence, so a delayed request cannot change a volume in use.
func CheckUnpublished(reader kv.Reader, volume format.VolumeID) error {
	if GetKeyEpochFence(reader, volume) != 0 {
		return errcode.New(errcode.Conflict, "the restore of volume %016x has ended", uint64(volume))
	}
	return nil
}

// ValidateRestore checks everything about a request that does not depend on the shard's state, and
// returns its file.
func ValidateRestore(request *wire.RestoreWindowRequest) (FileKey, error) {
	state, extents := request.Window.GetState(), request.Window.GetExtents()
	key, err := ValidateCommit(&wire.CommitRequest{Volume: request.Id.GetVolume(), File: request.Window.GetFile(), Operation: request.Operation, Extents: extents})
	if err != nil {
		return key, err
	}
	if len(extents) == 0 || state.GetGeneration() == 0 || len(state.SealedLength) == 0 || len(state.SealedLength) > MaxSealedSize {
		return key, newInvalidError("window of file %s has %d extents, generation %d and a sealed length of %d bytes", key.File, len(extents), state.GetGeneration(), len(state.GetSealedLength()))
	}
	first, last := extents[0], extents[len(extents)-1]
	end := last.FirstBlock + uint64(last.BlockCount)
	if first.FirstBlock/format.FragmentBlocks != (end-1)/format.FragmentBlocks || end > state.BlockCount || state.BlockCount > format.MaxBlockCount {
		return key, newInvalidError("blocks [%d, %d) are not in one window of a file of %d blocks", first.FirstBlock, end, state.BlockCount)
	}
	return key, validateWriteID(state.EdgeWriteId)
}

// RestoreWindow applies a wire.RestoreWindowRequest. It records no creation, so the file outlives the
// session. Deleting it would retire write IDs that a resumed restore maps again.
func (b *Batch) RestoreWindow(request *wire.RestoreWindowRequest) error {
	key, err := ValidateRestore(request)
	if err != nil {
		return err
	}
	if _, duplicate, err := session.Begin(b.tx, request.Operation); err != nil || duplicate {
		return err
	}
	e, window := b.editFile(key), request.Window
	for _, err := range []error{b.shard.checkOwner(key), CheckUnpublished(b.tx, key.Volume), e.checkFences(window.Extents, 0)} {
		if err != nil {
			return err
		}
	}
	if e.record.State == nil {
		e.recordResize(window.State.BlockCount)
		e.record.State = window.State
		e.record.State.StoredBlockCount = 0
	} else if state := e.record.State; state.Generation != window.State.Generation || state.BlockCount != window.State.BlockCount {
		return errcode.New(errcode.Conflict, "file %s was restored at generation %d with %d blocks, but the window has %d and %d",
			key.File, state.Generation, state.BlockCount, window.State.Generation, window.State.BlockCount)
	}
	for _, restored := range window.Extents {
		isMapped := false
		e.visitStored(restored.FirstBlock, restored.FirstBlock+uint64(restored.BlockCount), false, func(extent, uint64) { isMapped = true })
		if !isMapped {
			e.insertExtent(restored, window.State.Generation, wire.Change_SUPERSEDED)
			if request.CountBlocks {
				e.record.RestoredBlockCount += uint64(restored.BlockCount)
			}
		}
	}
	e.save()
	session.Record(b.tx, request.Operation, nil)
	return nil
}
