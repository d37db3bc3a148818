package content

import (
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// GetTrashMark returns the mark that a file has, or nil if the file does not exist.
func GetTrashMark(reader kv.Reader, key FileKey) *wire.TrashMark {
	record := loadRecord(reader, key)
	if record.State == nil || record.Deleted {
		return nil
	}
	return &wire.TrashMark{FileKey: key.Encode(), IsTrashed: record.IsTrashed, Version: record.TrashVersion}
}

// MarkTrash ignores an outdated mark, a trash version, and a file that does not exist. It fails with a ShareError if the
// file's return to the quota does not fit.
func (b *Batch) MarkTrash(command *wire.MarkTrashCommand) error {
	mark := command.Mark
	keys, err := ParseFileKeys([][]byte{mark.GetFileKey()})
	if err != nil {
		return err
	}
	e := b.editFile(keys[0])
	record := e.record
	if record.State == nil || record.Deleted || len(record.VersionOf) > 0 || mark.Version < record.TrashVersion || mark.Version == record.TrashVersion && mark.IsTrashed {
		return nil
	}
	switch blockCount := record.State.BlockCount; {
	case mark.IsTrashed == record.IsTrashed:
	case mark.IsTrashed:
		b.changeUsage(e.key.Volume, blockCount, 0)
	default:
		if command.ShareVersion != nil {
			if err := b.checkShare(e.key.Volume, blockCount, command.ShardLimitBlocks, *command.ShareVersion); err != nil {
				return err
			}
		}
		b.changeUsage(e.key.Volume, 0, blockCount)
	}
	record.IsTrashed, record.TrashVersion = mark.IsTrashed, mark.Version
	e.save()
	return nil
}

// isTrashCopyCommit reports whether an administrator's commit writes the copy of a trash version, which is trashed from its
// creation on. The leader sets OmitRetainedBlocks from feature level 4 on.
func isTrashCopyCommit(request *wire.CommitRequest) bool {
	return request.AllowTrashed && !request.Reseal && request.OmitRetainedBlocks
}

func (f *file) checkNotTrashed(request *wire.CommitRequest) error {
	if isTrashCopyCommit(request) && f.record.Creator == request.Operation.Session && f.record.TrashVersion == 0 && len(f.record.VersionOf) == 0 {
		return nil
	}
	if f.record.IsTrashed && (!request.Reseal || !request.AllowTrashed || len(f.record.VersionOf) > 0) {
		return errcode.New(errcode.FileDeleted, "file %s is in the trash of volume %#x", f.key.File, f.key.Volume)
	}
	return nil
}
