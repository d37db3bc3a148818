package namespace

import (
	"bytes"
	"cmp"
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
func (t *Tree) Link(ctx context.Context, id, parent format.FileID, name string, replace bool) (Info, error) {
	return t.linkInode(ctx, id, entryName{parent, name}, replace, 0)
}

// linkInode restores the trash record trashID, unless that is 0.
func (t *Tree) linkInode(ctx context.Context, id format.FileID, entry entryName, replace bool, trashID uint64) (Info, error) {
	if err := t.validateNewName(entry.parent, entry.name); err != nil {
		return Info{}, err
	}
	view, err := t.changeNamespace(ctx, func(ctx context.Context, keys *seal.Keys, request *wire.ChangeNamespaceRequest) error {
		key, err := t.buildChangeKey(ctx, keys, entry)
		link := &wire.ChangeNamespaceRequest_Link{Key: key, Value: entry.buildValue(keys, id), Replace: replace, TrashId: trashID}
		request.Change = &wire.ChangeNamespaceRequest_Link_{Link: link}
		return cmp.Or(err, t.contents.RequireOwnCommits(request, id))
	}, entry)
	if err != nil {
		return Info{}, err
	}
	return t.openChangedInfo(ctx, id, view)
}

// Unlink removes an entry whose child is not a directory.
func (t *Tree) Unlink(ctx context.Context, parent format.FileID, name string) error {
	return t.removeEntry(ctx, entryName{parent, name}, false)
}

// RemoveDirectory removes an entry whose child is an empty directory.
func (t *Tree) RemoveDirectory(ctx context.Context, parent format.FileID, name string) error {
	return t.removeEntry(ctx, entryName{parent, name}, true)
}

func (t *Tree) removeEntry(ctx context.Context, entry entryName, isDirectory bool) error {
	if err := validateNames(entry.name); err != nil {
		return err
	}
	_, err := t.changeNamespace(ctx, func(ctx context.Context, keys *seal.Keys, request *wire.ChangeNamespaceRequest) error {
		key, err := t.buildChangeKey(ctx, keys, entry)
		remove := &wire.ChangeNamespaceRequest_Remove{Key: key, Directory: isDirectory}
		request.Change = &wire.ChangeNamespaceRequest_Remove_{Remove: remove}
		return err
	}, entry)
	return err
}

// Rename atomically moves an entry, with the semantics of rename(2). If the names are two spellings of one entry, that
// gets newName, also with RenameNoReplace.
func (t *Tree) Rename(ctx context.Context, oldParent format.FileID, oldName string, newParent format.FileID, newName string, flags RenameFlags) error {
	if flags != 0 && flags != RenameNoReplace && flags != RenameExchange {
		return errcode.New(errcode.InvalidArgument, "rename flags %#x are not supported", flags)
	}
	if err := cmp.Or(validateNames(oldName), t.validateNewName(newParent, newName)); err != nil {
		return err
	}
	source, destination := entryName{oldParent, oldName}, entryName{newParent, newName}
	// A sealed name binds its child, so the children must be known first.
	movedEntries := []entryName{source}
	if flags == RenameExchange {
		movedEntries = append(movedEntries, destination)
	}
	return t.retryEntryChange(ctx, movedEntries, func(ctx context.Context) error {
		children := make([]format.FileID, len(movedEntries))
		for index, entry := range movedEntries {
			var err error
			if children[index], err = t.predictChild(ctx, entry); err != nil {
				return err
			}
		}
		_, err := t.changeNamespace(ctx, func(ctx context.Context, keys *seal.Keys, request *wire.ChangeNamespaceRequest) error {
			if err := t.checkMovedEntries(ctx, request.Operation.Session, movedEntries, children); err != nil {
				return err
			}
			sourceKey, err := t.buildChangeKey(ctx, keys, source)
			if err != nil {
				return err
			}
			destinationKey, err := t.buildChangeKey(ctx, keys, destination)
			rename := &wire.ChangeNamespaceRequest_Rename{
				Source:           sourceKey,
				Destination:      destinationKey,
				DestinationValue: destination.buildValue(keys, children[0]),
				NoReplace:        flags == RenameNoReplace,
				ChangesSpelling:  flags != RenameExchange && source != destination && t.foldEntry(source) == t.foldEntry(destination),
			}
			if flags == RenameExchange {
				rename.SourceValue = source.buildValue(keys, children[1])
			}
			request.Change = &wire.ChangeNamespaceRequest_Rename_{Rename: rename}
			return cmp.Or(err, t.contents.RequireOwnCommits(request, children...))
		}, source, destination)
		return err
	})
}

// checkMovedEntries refuses to move a directory if a recovery before sessionID may have lost any operation of the client. No
// record tells which writes, creations and removals were below it. children are the predicted ones of entries.
func (t *Tree) checkMovedEntries(ctx context.Context, sessionID uint64, entries []entryName, children []format.FileID) error {
	if !t.volume.Client.MayHaveLostOperations(sessionID) {
		return nil
	}
	for index, entry := range entries {
		response, err := t.fetchEntries(ctx, []entryName{entry}, true)
		if err != nil {
			return err
		}
		if len(response.Views) == 0 || !bytes.Equal(response.Views[0].File, children[index][:]) {
			return newChangedEntryError(EntryCondition{Name: entry.name})
		}
		if response.Views[0].Inode.GetType() == wire.Inode_DIRECTORY {
			return errcode.New(errcode.DataMissing, "force-rejoin may have lost changes of this client below the directory %q; restart the client, and repeat its jobs", entry.name)
		}
	}
	return nil
}
