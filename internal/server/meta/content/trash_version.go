package content

// A trash version keeps the contents that a save in place is about to overwrite, without a copy. It is a file record of its
// own, with a pin instead of blocks. So whatever deletes contents also ends the pin: a tombstone, the end of a session that
// has created no inode for it, or the purge of the volume.

import (
	"bytes"
	"cmp"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

// createTrashVersion applies a wire.PinRequest with trash_version.
func (b *Batch) createTrashVersion(key FileKey, request *wire.PinRequest, isDuplicate bool) (*wire.FileState, error) {
	versionKey, err := b.shard.parseFileKey(request.Volume, request.TrashVersion)
	if err != nil {
		return nil, err
	}
	if isDuplicate {
		return loadTrashVersion(b.tx, key, request.TrashVersion)
	}
	source, version, fence := b.editFile(key), b.editFile(versionKey), LoadVolumeFence(b.tx, key.Volume)
	switch err := cmp.Or(source.checkPinnable(), fence.CheckNotFrozen()); {
	case err != nil:
		return nil, err
	case source.record.IsTrashed || IsVolumeDeleted(b.tx, key.Volume):
		return nil, errcode.New(errcode.FileDeleted, "file %s is in the trash, or volume %#x was deleted", key.File, key.Volume)
	case version.record.State != nil:
		return nil, errcode.New(errcode.Exists, "file ID %s is in use", versionKey.File)
	}
	version.record.State = new(wire.FileState)
	version.preserveState(&fence)
	version.record = &wire.FileRecord{
		State: source.pinCurrentGeneration(), VersionOf: key.File[:], IsTrashed: true, Creator: request.Operation.Session, RecoveryNumber: b.RecoveryNumber,
	}
	version.save()
	b.tx.Set(makeCreationKey(request.Operation.Session, versionKey), []byte{})
	session.Record(b.tx, request.Operation, nil)
	return version.record.State, nil
}

// loadTrashVersion returns the state of key that the trash version with versionID pins.
func loadTrashVersion(reader kv.Reader, key FileKey, versionID []byte) (*wire.FileState, error) {
	versionKey, err := NewFileKey(uint64(key.Volume), versionID)
	if err != nil {
		return nil, err
	}
	record := loadRecord(reader, versionKey)
	if record.Deleted || !bytes.Equal(record.VersionOf, key.File[:]) {
		return nil, errcode.New(errcode.FileDeleted, "the trash has no version %s of file %s", versionKey.File, key.File)
	}
	return record.State, nil
}

// advanceTrashVersion precedes a commit with trash_version. It ignores a version that was erased, or is of another session.
func (e *editor) advanceTrashVersion(request *wire.CommitRequest) {
	version := e.batch.editFile(FileKey{Volume: e.key.Volume, File: format.FileID(request.TrashVersion)})
	record := version.record
	if record.Deleted || !bytes.Equal(record.VersionOf, e.key.File[:]) || record.Creator != request.Operation.Session || record.State.Generation == e.record.State.Generation {
		return
	}
	e.unpinGeneration(record.State.Generation, true)
	record.State = e.pinCurrentGeneration()
	version.save()
}

// releaseTrashVersion precedes the deletion of a file, and does nothing unless that is a trash version.
func (e *editor) releaseTrashVersion() {
	if len(e.record.VersionOf) > 0 {
		source := e.batch.editFile(FileKey{Volume: e.key.Volume, File: format.FileID(e.record.VersionOf)})
		source.unpinGeneration(e.record.State.Generation, true)
		source.save()
	}
}
