package content

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

// Tombstone is a namespace's order to delete the contents of a file.
type Tombstone struct {
	// Sequence increases with each tombstone of the namespace's shard.
	Sequence uint64
	Key      FileKey
	// TrashVersion, unless it is 0 or UnnamedTrashVersion, orders a wire.TrashMark instead.
	TrashVersion uint64
}

// UnnamedTrashVersion orders the deletion of a file that has a name in no snapshot, so none keeps its last state.
const UnnamedTrashVersion uint64 = math.MaxUint64

// GetTombstoneCursor returns the sequence through which this shard has applied the tombstones of
// sourceShard.
func GetTombstoneCursor(reader kv.Reader, sourceShard uint32) uint64 {
	return decodeInteger(reader.Get(makeIntegerKey(prefixTombstoneCursor, uint64(sourceShard))))
}

// DeleteFiles applies tombstones. It is idempotent.
func (b *Batch) DeleteFiles(command *wire.DeleteFilesCommand) error {
	keys, err := ParseFileKeys(command.FileKeys)
	if err != nil {
		return err
	}
	if err := b.checkDeletable(keys); err != nil {
		return err
	}
	for index, key := range keys {
		if index >= len(command.TrashVersions) || command.TrashVersions[index] == 0 {
			b.deleteFile(key)
		} else if command.TrashVersions[index] == UnnamedTrashVersion {
			b.omitFromSnapshots(key)
			b.deleteFile(key)
		} else if err := b.MarkTrash(&wire.MarkTrashCommand{Mark: &wire.TrashMark{FileKey: key.Encode(), IsTrashed: true, Version: command.TrashVersions[index]}}); err != nil {
			return err
		}
	}
	if command.Cursor > GetTombstoneCursor(b.tx, command.SourceShard) {
		b.tx.Set(makeIntegerKey(prefixTombstoneCursor, uint64(command.SourceShard)), binary.BigEndian.AppendUint64(nil, command.Cursor))
	}
	return nil
}

// deleteFile cuts every block of a file in a last generation. Its pins stay readable.
func (b *Batch) deleteFile(key FileKey) {
	e := b.editFile(key)
	if e.checkExists() != nil {
		return
	}
	state, fence := e.record.State, LoadVolumeFence(b.tx, key.Volume)
	e.releaseTrashVersion()
	e.preserveState(&fence)
	e.truncateBlocks(0, state.Generation+1)
	e.recordResize(0)
	e.record.State, e.record.Deleted = &wire.FileState{Generation: state.Generation + 1}, true
	e.save()
	b.tx.Delete(makeCreationKey(e.record.Creator, key))
}

// ListCreations returns, in ascending order, up to limit files above after that a session created
// and that no directory is known to link.
func ListCreations(reader kv.Reader, sessionID uint64, after FileKey, limit int) []FileKey {
	return scanFileKeys(reader, makeIntegerKey(prefixCreation, sessionID), after, limit)
}

// CleanSession applies one step of removing an expired session's pins, creations, quota reservations and slots.
func (b *Batch) CleanSession(command *wire.CleanSessionCommand) error {
	if !session.IsExpired(b.tx, command.Session) {
		return newInvalidError("session %d has not expired", command.Session)
	}
	keys, err := ParseFileKeys(slices.Concat(command.Unlinked, command.Linked))
	if err != nil {
		return err
	}
	if err := b.checkDeletable(keys[:len(command.Unlinked)]); err != nil {
		return err
	}
	for i, key := range keys {
		if i < len(command.Unlinked) {
			b.deleteFile(key)
		}
		b.tx.Delete(makeCreationKey(command.Session, key))
	}
	for _, pin := range command.Pins {
		if err := b.Unpin(pin); err != nil {
			return err
		}
	}
	if command.Last {
		b.dropQuotaReservations(command.Session)
		session.Forget(b.tx, command.Session)
	}
	return nil
}
