package namespace

// An inode records its last renames and removals, so that a client which has opened it by one of its names can find that entry.

import (
	"bytes"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxNameChanges bounds Inode.NameChanges. Consecutive renames of an inode's only entry count once.
const maxNameChanges = 16

// isRenamed reports whether the command is a rename that gives file a new name.
func (t treeWriter) isRenamed(file []byte) bool {
	rename := t.command.GetChange().GetRename()
	return bytes.Equal(file, rename.GetDestinationValue().GetChild()) || bytes.Equal(file, rename.GetSourceValue().GetChild())
}

func splitEntryKey(entryKey []byte) (parent, nameHash []byte) {
	return entryKey[1+addressSize-format.IDSize : 1+addressSize], entryKey[1+addressSize:]
}

// recordRename precedes the move of child between two encoded entry keys, and stores its inode.
func (t treeWriter) recordRename(child *wire.InodeView, sourceKey, destinationKey []byte) {
	if !t.command.GetTracksNames() {
		return
	}
	inode := child.Inode
	parent, nameHash := splitEntryKey(destinationKey)
	change := &wire.NameChange{Destination: wire.DigestEntry(parent, nameHash), DestinationParent: parent}
	if last := len(inode.NameChanges) - 1; inode.LinkCount > 1 {
		change.Source = wire.DigestEntry(splitEntryKey(sourceKey))
	} else if last >= 0 && inode.NameChanges[last].Source == 0 {
		inode.NameChanges = inode.NameChanges[:last]
	}
	t.addNameChange(inode, change)
	storeInode(t.tx, address{t.volume, format.FileID(child.File)}, inode)
}

// recordRemoval follows the decrease of the link count of inode, which the caller stores.
func (t treeWriter) recordRemoval(inode *wire.Inode, entryKey []byte) {
	if inode.LinkCount == 0 {
		inode.NameChanges, inode.NameHistoryIndex = nil, t.getChangeIndex()
	} else {
		t.addNameChange(inode, &wire.NameChange{Source: wire.DigestEntry(splitEntryKey(entryKey))})
	}
}

func (t treeWriter) addNameChange(inode *wire.Inode, change *wire.NameChange) {
	change.ChangeIndex = t.getChangeIndex()
	if inode.NameChanges = append(inode.NameChanges, change); len(inode.NameChanges) > maxNameChanges {
		inode.NameHistoryIndex, inode.NameChanges = inode.NameChanges[0].ChangeIndex, inode.NameChanges[1:]
	}
}
