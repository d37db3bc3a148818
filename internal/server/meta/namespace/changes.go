package namespace

import (
	"bytes"
	"cmp"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

const (
	maxLinkCount = 1<<31 - 1
	// maxRenameDepth bounds the search for a loop, and with it the time of one command.
	maxRenameDepth = 16384
)

func (t treeWriter) createInode(create *wire.ChangeNamespaceRequest_Create, sessionID uint64) (*wire.InodeView, error) {
	file := format.FileID(create.File)
	if t.findInode(file) != nil {
		return nil, errcode.New(errcode.InvalidArgument, "inode %s already exists", file)
	}
	var parent *wire.Inode
	if create.Key != nil {
		var err error
		if parent, err = t.getParentOfUnusedName(create.Key); err != nil {
			if create.Type == wire.Inode_FILE {
				getOrphanQueue().addItem(t.tx, queueItem{address: address{t.volume, file}})
			}
			return nil, err
		}
	}

	inode := t.newInode(create)
	if create.Key != nil {
		t.storeEntry(create.Key, &wire.EntryValue{Child: create.File, SealedName: create.SealedName}, parent, inode)
		t.storeChangedDirectory(format.FileID(create.Key.Parent), parent)
	} else {
		// This bypasses the orphan queue, because the hold follows at once.
		t.tx.Set(t.encodeKey(prefixInode, file), wire.MustMarshal(inode))
	}
	if create.Key == nil || create.IsHeld && session.CheckUsage(t.tx, uint64(t.volume), session.RecordBytes) == nil {
		setHold(t.tx, hold{sessionID, address{t.volume, file}, create.HoldToken}, true)
		inode = t.findInode(file)
	}
	return &wire.InodeView{File: create.File, Inode: inode}, nil
}

func (t treeWriter) newInode(create *wire.ChangeNamespaceRequest_Create) *wire.Inode {
	now := t.entry.Time.UnixNano()
	return &wire.Inode{
		Type:         create.Type,
		Linkable:     true,
		Attributes:   &wire.VersionedValue{Version: 1, Sealed: create.SealedAttributes},
		CreateTimeNs: now,
		ChangeTimeNs: now,
		ChangeIndex:  t.getChangeIndex(),
		ModifyTimeNs: now,
		Generation:   1,
		IsFromSpare:  create.IsFromSpare,
	}
}

// getParentOfUnusedName returns the directory of key, and fails if that has such an entry.
func (t treeReader) getParentOfUnusedName(key *wire.EntryKey) (*wire.Inode, error) {
	if t.reader.Get(t.encodeEntryKey(key)) == nil {
		return t.getDirectory(format.FileID(key.Parent))
	}
	_, err := t.findEntry(key)
	return nil, cmp.Or(err, newExistsError(key))
}

func newExistsError(key *wire.EntryKey) error {
	return errcode.New(errcode.Exists, "the name is in use in directory %x", key.Parent)
}

func (t treeWriter) linkInode(link *wire.ChangeNamespaceRequest_Link) (*wire.InodeView, error) {
	file := format.FileID(link.Value.Child)
	inode, err := t.getInode(file)
	if err != nil {
		return nil, err
	}
	existing, err := t.findEntry(link.Key)
	switch {
	case err != nil:
		return nil, err
	case existing != nil && !link.Replace:
		return nil, newExistsError(link.Key)
	case inode.Type == wire.Inode_DIRECTORY:
		return nil, errcode.New(errcode.PermissionDenied, "directory %s cannot have a hard link", file)
	case inode.LinkCount == 0 && !inode.Linkable:
		return nil, errcode.New(errcode.NotFound, "inode %s has lost its last link", file)
	case inode.LinkCount == maxLinkCount:
		return nil, errcode.New(errcode.TooLarge, "inode %s has %d links", file, inode.LinkCount)
	case existing != nil:
		if err := checkRemovable(existing, false); err != nil {
			return nil, err
		}
		if !bytes.Equal(existing.File, link.Value.Child) {
			t.addTrashRecord(link.Key.Parent, existing, true)
		}
	}
	t.setEntry(link.Key, link.Value)
	return &wire.InodeView{File: file[:], Inode: t.findInode(file)}, nil
}

// checkRemovable fails unless child is an empty directory or, if expectDirectory is false, is not a
// directory.
func checkRemovable(child *wire.InodeView, expectDirectory bool) error {
	switch isDirectory := child.Inode.Type == wire.Inode_DIRECTORY; {
	case isDirectory && !expectDirectory:
		return errcode.New(errcode.IsDirectory, "inode %x", child.File)
	case !isDirectory && expectDirectory:
		return errcode.New(errcode.NotDirectory, "inode %x", child.File)
	case child.Inode.EntryCount > 0:
		return errcode.New(errcode.NotEmpty, "directory %x has %d entries", child.File, child.Inode.EntryCount)
	}
	return nil
}

func (t treeWriter) removeName(remove *wire.ChangeNamespaceRequest_Remove) error {
	child, err := t.getEntry(remove.Key)
	if err != nil {
		return err
	}
	if err := checkRemovable(child, remove.Directory); err != nil {
		return err
	}
	t.addTrashRecord(remove.Key.Parent, child, false)
	t.setEntry(remove.Key, nil)
	return nil
}

func (t treeWriter) renameEntry(rename *wire.ChangeNamespaceRequest_Rename) error {
	source, err := t.getEntry(rename.Source)
	if err != nil {
		return err
	}
	destination, err := t.findEntry(rename.Destination)
	exchange := rename.SourceValue != nil
	switch {
	case err != nil:
		return err
	case !bytes.Equal(source.File, rename.DestinationValue.Child), exchange && !bytes.Equal(destination.GetFile(), rename.SourceValue.Child):
		return errcode.New(errcode.Conflict, "an entry of the rename has changed since its lookup")
	case rename.ChangesSpelling:
		return t.changeSpelling(rename, source)
	case destination != nil && rename.NoReplace:
		return newExistsError(rename.Destination)
	case bytes.Equal(source.File, destination.GetFile()):
		return nil // POSIX: renaming between two links of one inode does nothing.
	}

	if err := t.checkNoLoop(source, rename.Source, rename.Destination); err != nil {
		return err
	}
	if exchange {
		err = t.checkNoLoop(destination, rename.Destination, rename.Source)
	} else if destination != nil {
		err = checkRemovable(destination, source.Inode.Type == wire.Inode_DIRECTORY)
	}
	if err != nil {
		return err
	}
	if destination != nil && !exchange {
		t.addTrashRecord(rename.Destination.Parent, destination, true)
	}
	sourceKey, destinationKey := t.encodeEntryKey(rename.Source), t.encodeEntryKey(rename.Destination)
	if t.recordRename(source, sourceKey, destinationKey); exchange {
		t.recordRename(destination, destinationKey, sourceKey)
	}
	t.setEntry(rename.Destination, rename.DestinationValue)
	t.setEntry(rename.Source, rename.SourceValue)
	return nil
}

// changeSpelling applies a rename between two names with the same hash. child is that of the source.
func (t treeWriter) changeSpelling(rename *wire.ChangeNamespaceRequest_Rename, child *wire.InodeView) error {
	key := t.encodeEntryKey(rename.Source)
	if rename.SourceValue != nil || !bytes.Equal(key, t.encodeEntryKey(rename.Destination)) {
		return errcode.New(errcode.InvalidArgument, "rename has changes_spelling, but is an exchange or names two entries")
	}
	t.tx.Set(key, wire.MustMarshal(&wire.EntryValue{Child: child.File, SealedName: rename.DestinationValue.SealedName}))
	t.storeChangedInode(format.FileID(child.File), child.Inode)
	t.storeChangedDirectory(format.FileID(rename.Source.Parent), t.findInode(format.FileID(rename.Source.Parent)))
	return nil
}

// checkNoLoop fails if moving child from one entry to another would make it its own ancestor.
func (t treeReader) checkNoLoop(child *wire.InodeView, from, to *wire.EntryKey) error {
	if child.Inode.Type != wire.Inode_DIRECTORY {
		return nil
	}
	ancestor := format.FileID(to.Parent)
	for range maxRenameDepth {
		switch ancestor {
		case format.RootID, format.FileID(from.Parent):
			return nil
		case format.FileID(child.File):
			return errcode.New(errcode.InvalidArgument, "directory %s cannot move into its own subtree", ancestor)
		}
		ancestor = format.FileID(t.findInode(ancestor).Parent)
	}
	return errcode.New(errcode.TooLarge, "directory %x is more than %d levels deep", to.Parent, maxRenameDepth)
}

func (t treeWriter) setAttributes(set *wire.ChangeNamespaceRequest_SetAttributes) (*wire.InodeView, error) {
	file := format.FileID(set.File)
	inode, err := t.getUsableInode(file, set.AllowTrashed)
	if err != nil {
		return nil, err
	}
	current := inode.Attributes
	if set.Extended {
		current = t.findExtendedAttributes(file)
	}
	if set.Value.Version != current.GetVersion()+1 {
		return nil, errcode.New(errcode.Conflict, "attributes of inode %s: version %d does not follow version %d", file, set.Value.Version, current.GetVersion())
	}
	value := &wire.VersionedValue{Version: set.Value.Version, Sealed: set.Value.Sealed}
	if set.Extended {
		t.tx.Set(t.encodeKey(prefixExtendedAttributes, file), wire.MustMarshal(value))
	} else {
		inode.Attributes = value
	}
	t.storeChangedInode(file, inode)
	if !set.Extended && inode.Type == wire.Inode_DIRECTORY && inode.LinkCount > 0 {
		// Mounts validate a cached subdirectory, with its mode and owner, by the index of its parent.
		parentID := format.FileID(inode.Parent)
		parent := t.findInode(parentID)
		parent.ChangeIndex = t.getChangeIndex()
		storeInode(t.tx, address{t.volume, parentID}, parent)
	}
	return &wire.InodeView{File: set.File, Inode: inode}, nil
}
