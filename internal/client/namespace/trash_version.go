package namespace

// A front end that replaces all contents of a file in place keeps its hard links and open descriptors, but removes no entry.
// So it first adds a trash version: an inode whose contents pin the file's current generation. That needs no space or quota.
// Each block is sealed for its file, so a restore or a reseal makes a copy.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// TrashNoticeDelay exceeds the time until all servers know of blocks that have entered the trash without a grace period. Until
// then, a write can get NoSpace instead of waiting for their eviction.
const TrashNoticeDelay = 5 * time.Second

// AddTrashVersion adds the current contents and attributes of a regular file to the trash, as if the file had replaced them at
// an entry. It fails with content.ErrNameChanged unless the file has that entry. It adds nothing and returns nil below feature
// level 4, or if the trash is disabled. After any error, the caller must not overwrite the file.
func (t *Tree) AddTrashVersion(ctx context.Context, parent format.FileID, name string, id format.FileID) (*format.FileID, error) {
	return t.addTrashVersion(ctx, entryName{parent, name}, id, func(format.FileID, uint64) error { return nil })
}

// spareVersion is a trash version whose save has failed.
type spareVersion struct {
	id         format.FileID
	generation uint64
}

// OverwriteInPlace calls overwrite with the result of AddTrashVersion. If an earlier call has failed, and has left the current
// generation in the trash, the new version enters the trash only after overwrite has succeeded. So repeated failures add one.
func (t *Tree) OverwriteInPlace(ctx context.Context, parent format.FileID, name string, id format.FileID, overwrite func(versionID *format.FileID) error) error {
	var pinned spareVersion
	isOverwritten := false
	versionID, err := t.addTrashVersion(ctx, entryName{parent, name}, id, func(versionID format.FileID, generation uint64) error {
		if isOverwritten {
			return errcode.Conflict // A further attempt has pinned the new contents.
		}
		if pinned = (spareVersion{versionID, generation}); !t.hasSpareVersion(ctx, id, generation) {
			return nil
		}
		if err := overwrite(&versionID); err != nil {
			return &overwriteError{err}
		}
		isOverwritten = true
		return nil
	})
	if isOverwritten {
		return nil // After an error, the spare version has the old contents.
	} else if failure, ok := errors.AsType[*overwriteError](err); ok {
		return failure.cause
	} else if err != nil {
		return err
	}
	if err = overwrite(versionID); err != nil && versionID != nil {
		t.spareVersions.Add(id, pinned)
	}
	return err
}

// overwriteError keeps addTrashVersion from translating or retrying cause.
type overwriteError struct{ cause error }

func (e *overwriteError) Error() string { return e.cause.Error() }

// hasSpareVersion reports whether the trash has a spareVersion of generation of the file id.
func (t *Tree) hasSpareVersion(ctx context.Context, id format.FileID, generation uint64) bool {
	spare, ok := t.spareVersions.Get(id)
	if !ok || spare.generation != generation {
		return false
	}
	_, err := t.fetchInode(ctx, &wire.GetInodeRequest{File: spare.id[:], OmitState: true, AllowTrashed: true})
	return err == nil // The inode is deleted with its record.
}

// addTrashVersion calls afterPin in each attempt, between the pin of a generation and the creation of the trash record.
func (t *Tree) addTrashVersion(ctx context.Context, entry entryName, id format.FileID, afterPin func(versionID format.FileID, generation uint64) error) (*format.FileID, error) {
	if isSupported, err := t.volume.Client.HasMetaFeatureLevel(ctx, format.FeatureLevel4); !isSupported {
		return nil, err
	}
	if summary, err := t.GetTrashSummary(ctx); err != nil || summary.Policy.GetRetention() == 0 {
		return nil, err
	}
	for {
		versionID := format.NewFileIDInShard(t.volume.Client.ShardCount(), t.volume.GetFile(id).Shard)
		switch err := t.attemptTrashVersion(ctx, entry, id, versionID, afterPin); {
		case err == nil:
			return &versionID, nil
		case errors.Is(err, errcode.Conflict), errors.Is(err, errcode.FileDeleted):
			return nil, content.ErrNameChanged
		case errors.Is(err, errcode.OutcomeUnknown):
			return nil, errcode.New(errcode.Unavailable, "the old contents may not be in the trash, so the file is unchanged: %v", err)
		case !errors.Is(err, errCreatorReplaced) && !errors.Is(err, errContentsKeyRetired):
			return nil, err
		}
	}
}

func (t *Tree) attemptTrashVersion(ctx context.Context, entry entryName, id, versionID format.FileID, afterPin func(format.FileID, uint64) error) (err error) {
	client := t.volume.Client
	sessionID, err := client.GetSessionID(ctx)
	if err != nil {
		return err
	}
	view, err := t.fetchInode(ctx, &wire.GetInodeRequest{File: id[:], OmitState: true, IncludeExtendedAttributes: true})
	if err != nil {
		return err
	}
	original, err := t.openInode(ctx, id, view)
	if err != nil {
		return err
	}
	var paddedExtended []byte
	if view.ExtendedAttributes != nil {
		var list wire.ExtendedAttributes
		if err = t.openVersioned(ctx, id, seal.PurposeExtendedAttributes, view.ExtendedAttributes, &list); err == nil {
			paddedExtended, err = padAttributes(&list)
		}
		if err != nil && !errcode.IsDamage(err) { // Damage must not prevent the overwrite.
			return err
		}
	}

	defer func() {
		if err != nil {
			t.discardContents(versionID, client.GetLastSessionID())
		}
	}()
	keyEpoch := t.volume.Keys().Epoch()
	contents, err := t.contents.CreateTrashVersion(ctx, id, versionID)
	if err == nil {
		err = afterPin(versionID, contents.Generation)
	}
	if err != nil {
		return err
	}
	info := original.buildInfo(contents)
	padded, err := padAttributes(&wire.InodeAttributes{
		Mode: uint32(RemoveSetID(info.Mode)), Uid: info.UID, Gid: info.GID, DosAttributes: info.DOSAttributes,
		ModifyTime: encodeTime(info.ModifyTime), ModifyGeneration: contents.Generation, VersionOf: id[:],
	})
	if err != nil {
		return err
	}
	_, err = t.changeNamespace(ctx, func(ctx context.Context, keys *seal.Keys, request *wire.ChangeNamespaceRequest) (err error) {
		if request.Operation.Session != sessionID {
			return errCreatorReplaced
		}
		if keys.Epoch() > keyEpoch {
			return errContentsKeyRetired
		}
		create := &wire.ChangeNamespaceRequest_Create{
			File: versionID[:], Type: wire.Inode_FILE, VersionOf: id[:], SealedName: entry.buildValue(keys, versionID).SealedName,
			SealedAttributes: sealVersioned(keys.File(versionID), seal.PurposeAttributes, 1, padded).Sealed,
		}
		if paddedExtended != nil {
			create.SealedExtendedAttributes = sealVersioned(keys.File(versionID), seal.PurposeExtendedAttributes, 1, paddedExtended).Sealed
		}
		create.Key, err = t.buildChangeKey(ctx, keys, entry)
		request.Change = &wire.ChangeNamespaceRequest_Create_{Create: create}
		return err
	})
	return err
}

// openTrashVersion authenticates the view of a trash version.
func (t *Tree) openTrashVersion(ctx context.Context, id format.FileID, view *wire.InodeView) (Info, *content.Pin, error) {
	opened, err := t.openInode(ctx, id, view)
	if err != nil {
		return Info{}, nil, err
	}
	versionOf, err := format.ParseID[format.FileID](opened.attributes.VersionOf)
	if err != nil || !fs.FileMode(opened.attributes.Mode).IsRegular() {
		return Info{}, nil, errcode.New(errcode.Corrupt, "inode %s has version_of, but its attributes do not", id)
	}
	if view.State == nil {
		return Info{}, nil, newLostContentsError(id)
	}
	version, err := t.contents.OpenTrashVersion(ctx, versionOf, id, opened.attributes.ModifyGeneration, view.State)
	if err != nil {
		return Info{}, nil, err
	}
	return opened.buildInfo(version.Info()), version, nil
}

// copyTrashVersion calls publish with a file without a name that has the contents and attributes of the Version of record.
func (t *Tree) copyTrashVersion(ctx context.Context, record *TrashRecord, publish func(t *Tree, id format.FileID) error) error {
	info := record.Info
	view, err := t.fetchInode(ctx, &wire.GetInodeRequest{File: info.ID[:], OmitState: true, IncludeExtendedAttributes: true, AllowTrashed: true})
	if err != nil {
		return err
	}
	sessionID, err := t.volume.Client.GetSessionID(ctx)
	if err != nil {
		return err
	}
	t = t.ReplaceGuard(session.ForbidRecoveryAfter(sessionID, t.guard))
	created, handle, err := t.CreateUnlinked(ctx, NewInode{Mode: info.Mode, UID: info.UID, GID: info.GID, DOSAttributes: info.DOSAttributes})
	if err == nil {
		defer handle.Close()
		err = t.contents.CopyVersion(ctx, record.Version, created.ID)
	}
	if err == nil {
		_, err = t.SetAttributes(ctx, created.ID, AttributeChange{ModifyTime: &info.ModifyTime})
	}
	if err == nil && view.ExtendedAttributes != nil {
		var list wire.ExtendedAttributes
		if err = t.openVersioned(ctx, info.ID, seal.PurposeExtendedAttributes, view.ExtendedAttributes, &list); err == nil {
			_, err = t.replaceVersioned(ctx, created.ID, seal.PurposeExtendedAttributes, nil, &list, replacementOptions{})
		}
	}
	if errors.Is(err, errcode.OutcomeUnknown) {
		return errcode.New(errcode.Unavailable, "the copy of trash entry %d was interrupted, and the entry is unchanged: %v", record.ID, err)
	} else if err != nil {
		return err
	}
	return publish(t, created.ID)
}

// resealTrashVersion replaces the Version of record by a copy, if it has one with blocks under a retired key.
func (r rekeyer) resealTrashVersion(ctx context.Context, sealed *wire.TrashRecord, view *wire.InodeView) error {
	if len(view.GetInode().GetVersionOf()) == 0 || view.State == nil {
		return nil
	}
	record, err := r.openTrashRecord(ctx, sealed, view)
	if err != nil || record.Version == nil {
		return cmp.Or(err, record.Info.CheckContents())
	}
	isRetired, err := record.Version.HasRetiredBlocks(ctx, r.epoch)
	if isRetired {
		replace := func(t *Tree, id format.FileID) error {
			return t.storeTrashName(ctx, record.ID, entryName{record.Parent, record.Name}, id)
		}
		copier := *r.Tree
		copier.contents = r.contents.MarkTrashCopy()
		err = copier.copyTrashVersion(ctx, record, replace)
	}
	switch {
	case errors.Is(err, errcode.FileDeleted) && ctx.Err() == nil: // It was erased meanwhile.
		r.progress.ValueCount.Add(1) // Another pass confirms that.
	case err != nil:
		return fmt.Errorf("copy trash entry %d, an old version of a file that was saved in place: %w", record.ID, err)
	case isRetired:
		r.progress.BlockCount.Add(int64(max(1, record.Info.StoredBlockCount)))
	}
	return nil
}
