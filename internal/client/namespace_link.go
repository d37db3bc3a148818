package client

import (
	"context"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// RenameFlags selects a variant of Rename, as in renameat2(2).
type RenameFlags uint32

const (
	// RenameNoReplace fails with Exists if the new name is in use.
	RenameNoReplace RenameFlags = 1 << iota
	// RenameExchange swaps the children of two existing entries.
	RenameExchange
)

// Link adds a name to an inode that is not a directory. With replace, it atomically takes the name
// from another such inode.
func (v *Volume) Link(ctx context.Context, id, parent format.FileID, name string, replace bool) (Info, error) {
	if err := validateNames(name); err != nil {
		return Info{}, err
	}
	entry := entryName{parent, name}
	view, err := v.changeNamespace(ctx, func(ctx context.Context, keys *seal.Keys, request *wire.ChangeNamespaceRequest) error {
		key, err := v.buildChangeKey(ctx, keys, entry)
		link := &wire.ChangeNamespaceRequest_Link{Key: key, Value: entry.buildValue(keys, id), Replace: replace}
		request.Change = &wire.ChangeNamespaceRequest_Link_{Link: link}
		return err
	})
	if err != nil {
		return Info{}, err
	}
	return v.openChangedInfo(ctx, id, view)
}

// Unlink removes an entry whose child is not a directory.
func (v *Volume) Unlink(ctx context.Context, parent format.FileID, name string) error {
	return v.removeEntry(ctx, entryName{parent, name}, false)
}

// RemoveDirectory removes an entry whose child is an empty directory.
func (v *Volume) RemoveDirectory(ctx context.Context, parent format.FileID, name string) error {
	return v.removeEntry(ctx, entryName{parent, name}, true)
}

func (v *Volume) removeEntry(ctx context.Context, entry entryName, isDirectory bool) error {
	if err := validateNames(entry.name); err != nil {
		return err
	}
	_, err := v.changeNamespace(ctx, func(ctx context.Context, keys *seal.Keys, request *wire.ChangeNamespaceRequest) error {
		key, err := v.buildChangeKey(ctx, keys, entry)
		remove := &wire.ChangeNamespaceRequest_Remove{Key: key, Directory: isDirectory}
		request.Change = &wire.ChangeNamespaceRequest_Remove_{Remove: remove}
		return err
	})
	return err
}

// Rename atomically moves an entry, with the semantics of rename(2).
func (v *Volume) Rename(ctx context.Context, oldParent format.FileID, oldName string, newParent format.FileID, newName string, flags RenameFlags) error {
	if flags != 0 && flags != RenameNoReplace && flags != RenameExchange {
		return errcode.New(errcode.InvalidArgument, "rename flags %#x are not supported", flags)
	}
	if err := validateNames(oldName, newName); err != nil {
		return err
	}
	source, destination := entryName{oldParent, oldName}, entryName{newParent, newName}
	// A sealed name binds its child, so the children must be known first.
	return v.retryOnConflict(ctx, func(ctx context.Context) error {
		var destinationChild format.FileID
		sourceChild, err := v.predictChild(ctx, source)
		if err == nil && flags == RenameExchange {
			destinationChild, err = v.predictChild(ctx, destination)
		}
		if err != nil {
			return err
		}
		_, err = v.changeNamespace(ctx, func(ctx context.Context, keys *seal.Keys, request *wire.ChangeNamespaceRequest) error {
			sourceKey, err := v.buildChangeKey(ctx, keys, source)
			if err != nil {
				return err
			}
			destinationKey, err := v.buildChangeKey(ctx, keys, destination)
			rename := &wire.ChangeNamespaceRequest_Rename{
				Source:           sourceKey,
				Destination:      destinationKey,
				DestinationValue: destination.buildValue(keys, sourceChild),
				NoReplace:        flags == RenameNoReplace,
			}
			if flags == RenameExchange {
				rename.SourceValue = source.buildValue(keys, destinationChild)
			}
			request.Change = &wire.ChangeNamespaceRequest_Rename_{Rename: rename}
			return err
		})
		return err
	})
}
