package namespace

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// RekeyProgress counts the work of Rekey. It can be read while Rekey runs.
type RekeyProgress struct {
	// BlockCount and ValueCount are the numbers of blocks, and of names and attributes, that were resealed.
	BlockCount, ValueCount atomic.Int64
}

// rekeyer reseals the values of a volume that are older than an epoch.
type rekeyer struct {
	*Tree
	epoch    uint32
	progress *RekeyProgress
	// hasTrash is false below feature level 3.
	hasTrash bool
}

// Rekey reseals every block, length, name and attribute that is under a retired key epoch, and returns
// the epoch that all of them have then reached. Each step is an ordinary conditional mutation that
// changes no plaintext or modification time, so other clients can work meanwhile. It keeps no state:
// after a crash it skips what is done. It ends with a pass that finds nothing.
func (t *Tree) Rekey(ctx context.Context, progress *RekeyProgress) (epoch uint32, err error) {
	if epoch, err = t.volume.RefreshKeys(ctx); err != nil {
		return 0, err
	}
	r := rekeyer{Tree: t, epoch: epoch, progress: progress}
	countResealed := func() int64 { return progress.BlockCount.Load() + progress.ValueCount.Load() }
	for previous := int64(-1); err == nil && countResealed() > previous; {
		previous = countResealed()
		err = r.runPass(ctx)
	}
	return r.epoch, err
}

// runPass goes on after damaged data, so that one bad block does not keep the rest under an old key.
func (r rekeyer) runPass(ctx context.Context) error {
	var firstDamage atomic.Pointer[error]
	deferDamage := func(err error) error {
		if errcode.IsDamage(err) {
			firstDamage.CompareAndSwap(nil, &err)
			return nil
		}
		return err
	}
	_, err := r.GetTrashSummary(ctx)
	if r.hasTrash = err == nil; err != nil && !errors.Is(err, errcode.UnsupportedVersion) {
		return err
	}
	for request := (&wire.ListInodesRequest{Volume: uint64(r.volume.ID)}); ; {
		page, err := session.Call(ctx, r.volume.Client, r.volume.Shard, wire.ListInodes, request)
		if err != nil {
			return err
		}
		if len(page.Files) == 0 {
			break
		}
		err = session.RunParallel(ctx, page.Files, func(ctx context.Context, encoded []byte) error {
			id, err := format.ParseID[format.FileID](encoded)
			if err == nil {
				err = r.resealInode(ctx, id)
			}
			if errors.Is(err, errcode.FileDeleted) { // It may have been trashed meanwhile.
				err = r.resealInode(ctx, id)
			}
			if err == nil || errors.Is(err, errcode.FileDeleted) || errors.Is(err, errcode.NotFound) {
				return nil
			}
			return deferDamage(fmt.Errorf("rekey inode %v: %w", id, err))
		})
		if err != nil {
			return err
		}
		request.After = page.Files[len(page.Files)-1]
	}
	// This comes last, because an entry keeps its sealed name on the way into the trash, but not on the way out.
	err = r.visitTrashPages(ctx, 0, math.MaxUint64, func(page *wire.ListTrashResponse) error {
		for index, record := range page.Records { // One at a time, because each copy needs space.
			if err := deferDamage(r.resealTrashVersion(ctx, record, page.Views[index])); err != nil {
				return err
			}
		}
		return session.RunParallel(ctx, page.Records, func(ctx context.Context, record *wire.TrashRecord) error {
			return deferDamage(r.resealTrashName(ctx, record))
		})
	})
	if err != nil && !errors.Is(err, errcode.UnsupportedVersion) {
		return fmt.Errorf("rekey the trash: %w", err)
	}
	// The audit copies the sealed name of an entry that is renamed or removed, so this follows the entries.
	if err = r.resealAuditedNames(ctx); errors.Is(err, errcode.PermissionDenied) {
		err = fmt.Errorf("rekey the names in the file audit, which needs an administrator of the volume, and any pending 'blindfs backup confirm': %w", err)
	} else if err != nil {
		err = fmt.Errorf("rekey the names in the file audit: %w", err)
	}
	if damage := firstDamage.Load(); damage != nil {
		return errors.Join(*damage, err)
	}
	return err
}

func (r rekeyer) isRetired(sealed []byte) bool {
	return len(sealed) > 0 && seal.GetEpoch(sealed) < r.epoch
}

func (r rekeyer) resealInode(ctx context.Context, id format.FileID) error {
	var view *wire.InodeView
	err := r.retryInodeChange(ctx, id, func(ctx context.Context) (err error) {
		if view, err = r.fetchInode(ctx, &wire.GetInodeRequest{File: id[:], OmitState: true, IncludeExtendedAttributes: true, AllowTrashed: r.hasTrash}); err != nil {
			return err
		}
		if err := r.resealVersioned(ctx, id, seal.PurposeAttributes, view.Inode.GetAttributes(), &wire.InodeAttributes{}, isTrashed(view)); err != nil {
			return err
		}
		return r.resealVersioned(ctx, id, seal.PurposeExtendedAttributes, view.ExtendedAttributes, &wire.ExtendedAttributes{}, isTrashed(view))
	})
	switch {
	case err != nil:
		return err
	case view.Inode.GetType() == wire.Inode_DIRECTORY:
		return r.resealNames(ctx, id)
	case view.Inode.GetType() == wire.Inode_FILE && len(view.Inode.VersionOf) == 0:
		return r.contents.RekeyContent(ctx, id, r.epoch, isTrashed(view), &r.progress.BlockCount)
	}
	return nil
}

func (r rekeyer) resealVersioned(ctx context.Context, id format.FileID, purpose seal.Purpose, value *wire.VersionedValue, message attributeMessage, allowTrashed bool) error {
	if !r.isRetired(value.GetSealed()) {
		return nil
	}
	err := r.openVersioned(ctx, id, purpose, value, message)
	if err == nil {
		_, err = r.replaceVersioned(ctx, id, purpose, value, message, replacementOptions{keepsMode: true, allowTrashed: allowTrashed})
	}
	if err == nil {
		r.progress.ValueCount.Add(1)
	}
	return err
}

func (r rekeyer) resealNames(ctx context.Context, directory format.FileID) error {
	request := &wire.ListDirectoryRequest{Volume: uint64(r.volume.ID), Directory: directory[:]}
	for more := true; more; more = len(request.PageToken) > 0 {
		page, err := session.Call(ctx, r.volume.Client, r.volume.Shard, wire.ListDirectory, request)
		if err != nil {
			return err
		}
		err = session.RunParallel(ctx, page.Views, func(ctx context.Context, view *wire.InodeView) error {
			if !r.isRetired(view.SealedName) {
				return nil
			}
			name, child, err := r.openEntry(ctx, directory, view)
			if err != nil {
				return err
			}
			entry := entryName{directory, name}
			_, err = r.changeNamespace(ctx, func(ctx context.Context, keys *seal.Keys, change *wire.ChangeNamespaceRequest) error {
				key, err := r.buildChangeKey(ctx, keys, entry)
				reseal := &wire.ChangeNamespaceRequest_ResealName{Key: key, Value: entry.buildValue(keys, child)}
				if keys.NameFolding() != naming.Exact { // The reseal must not undo a change of the spelling.
					reseal.PreviousSealedName = view.SealedName
				}
				change.Change = &wire.ChangeNamespaceRequest_ResealName_{ResealName: reseal}
				return err
			})
			if err == nil {
				r.progress.ValueCount.Add(1)
			}
			return err
		})
		if err != nil {
			return err
		}
		request.PageToken = page.NextPageToken
	}
	return nil
}

// isTrashed reports whether only an administrator of the volume may reseal the inode.
func isTrashed(view *wire.InodeView) bool {
	return view.Inode.GetTrashState() != wire.Inode_NOT_TRASHED
}

func (r rekeyer) resealTrashName(ctx context.Context, record *wire.TrashRecord) error {
	if !r.isRetired(record.SealedName) {
		return nil
	}
	entry, child, err := r.openTrashName(ctx, record)
	if err != nil {
		return err
	}
	if err = r.storeTrashName(ctx, record.Id, entry, child); err == nil {
		r.progress.ValueCount.Add(1)
	}
	return err
}

func (t *Tree) storeTrashName(ctx context.Context, id uint64, entry entryName, child format.FileID) error {
	_, err := t.changeNamespace(ctx, func(_ context.Context, keys *seal.Keys, change *wire.ChangeNamespaceRequest) error {
		key := &wire.EntryKey{Parent: entry.parent[:], NameHash: make([]byte, wire.NameHashSize)} // A record has no name hash.
		reseal := &wire.ChangeNamespaceRequest_ResealName{Key: key, Value: entry.buildValue(keys, child), TrashId: id}
		change.Change = &wire.ChangeNamespaceRequest_ResealName_{ResealName: reseal}
		return nil
	})
	return err
}

// resealAuditedNames needs an administrator only if the audit has a retired name. It does nothing below feature level 4.
func (r rekeyer) resealAuditedNames(ctx context.Context) error {
	if err := r.volume.Client.RequireMetaFeatureLevel(ctx, format.FeatureLevel4, "resealing the file audit"); errors.Is(err, errcode.UnsupportedVersion) {
		return nil
	} else if err != nil {
		return err
	}
	for request := (&wire.ListAuditedNamesRequest{Volume: uint64(r.volume.ID), KeyEpoch: r.epoch, OmitNames: true}); ; {
		request.DeviceProof = r.signDeviceProof()
		page, err := session.Call(ctx, r.volume.Client, r.volume.Shard, wire.ListAuditedNames, request)
		if err != nil {
			return err
		}
		if request.OmitNames && page.NameCount > 0 {
			request.OmitNames = false
			continue
		}
		if err := r.volume.Retry(ctx, func() error { return r.resealAuditPage(ctx, page.Names) }); err != nil {
			return err
		}
		if request.PageToken = page.NextPageToken; len(request.PageToken) == 0 {
			return nil
		}
	}
}

// resealAuditPage skips a name that fails authentication, which no command could remove.
func (r rekeyer) resealAuditPage(ctx context.Context, names []*wire.AuditedName) error {
	request := &wire.ResealAuditedNamesRequest{Volume: uint64(r.volume.ID), DeviceProof: r.signDeviceProof()}
	for _, name := range names {
		entry, child, err := r.openTrashName(ctx, &wire.TrashRecord{Parent: name.Parent, Child: name.File, SealedName: name.SealedName})
		if errcode.IsDamage(err) || !r.isRetired(name.SealedName) {
			continue
		} else if err != nil {
			return err
		}
		request.Names = append(request.Names, &wire.AuditedName{Key: name.Key, SealedName: name.SealedName, ResealedName: entry.buildValue(r.volume.Keys(), child).SealedName})
	}
	if len(request.Names) == 0 {
		return nil
	}
	_, err := session.Call(ctx, r.volume.Client, r.volume.Shard, wire.ResealAuditedNames, request)
	if err == nil {
		r.progress.ValueCount.Add(int64(len(request.Names)))
	}
	return err
}
