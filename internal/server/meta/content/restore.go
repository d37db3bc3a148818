package content

import (
	"bytes"
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

// checkUnpublished fails once the shard has learned that a restore has ended. Publishing and
// abandoning both set the volume's key epoch fence, so a delayed request cannot change a volume in use.
func checkUnpublished(reader kv.Reader, volume format.VolumeID) error {
	if GetKeyEpochFence(reader, volume) != 0 {
		return errcode.New(errcode.Conflict, "the restore of volume %016x has ended", uint64(volume))
	}
	return nil
}

func loadRestoreGeneration(reader kv.Reader, volume uint64) (generation uint64, isCleared bool) {
	value := reader.Get(makeIntegerKey(prefixRestoreGeneration, volume))
	return decodeInteger(value), len(value) != 8
}

// CheckRestore fails unless the shard accepts the windows and entries of the restore id.
func CheckRestore(reader kv.Reader, id *wire.RestoreID) error {
	if generation, isCleared := loadRestoreGeneration(reader, id.GetVolume()); generation != id.GetGeneration() || !isCleared {
		return newRestoreGenerationError(id, generation)
	}
	return checkUnpublished(reader, format.VolumeID(id.GetVolume()))
}

func newRestoreGenerationError(id *wire.RestoreID, stored uint64) error {
	return errcode.New(errcode.Conflict, "the restore of volume %016x has generation %d, but a shard has %d; repeat it, or else abandon it", id.GetVolume(), id.GetGeneration(), stored)
}

// ClearRestore applies a wire.ClearRestoreRequest. It deletes up to maxFileCount files, and one batch of purgeTree.
func (b *Batch) ClearRestore(request *wire.ClearRestoreRequest, maxFileCount int, purgeTree func(tx kv.Writer, volume uint64, cursor []byte) (next []byte)) (*wire.ClearRestoreResponse, error) {
	id, progress := request.Id, request.Progress
	switch generation, isCleared := loadRestoreGeneration(b.tx, id.GetVolume()); {
	case generation > id.GetGeneration():
		return nil, newRestoreGenerationError(id, generation)
	case generation == id.GetGeneration() && isCleared:
		return &wire.ClearRestoreResponse{IsDone: true}, nil
	}
	after := FileKey{Volume: format.VolumeID(id.Volume)}
	if err := checkUnpublished(b.tx, after.Volume); err != nil {
		return nil, err
	}
	copy(after.File[:], progress.GetLastFile())
	keys := ListFiles(b.tx, after, maxFileCount)
	for _, key := range keys {
		b.deleteFile(key)
	}
	response := &wire.ClearRestoreResponse{TreeCursor: bytes.Clone(purgeTree(b.tx, id.Volume, progress.GetTreeCursor()))}
	if len(keys) == maxFileCount {
		response.LastFile = keys[len(keys)-1].File[:]
	}
	value := binary.BigEndian.AppendUint64(nil, id.Generation)
	if response.IsDone = len(keys) == 0 && response.TreeCursor == nil && progress.SizeVT() == 0; response.IsDone {
		value = append(value, 1)
	}
	b.tx.Set(makeIntegerKey(prefixRestoreGeneration, id.Volume), value)
	return response, nil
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
	for _, err := range []error{b.shard.checkOwner(key), CheckRestore(b.tx, request.Id), e.checkFences(window.Extents, 0)} {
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
