package namespace

import (
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// treeWriter writes the records of one volume. The methods in this file maintain the counts and
// times; their callers have checked the preconditions.
type treeWriter struct {
	treeReader
	tx    kv.Writer
	entry consensus.Entry
	// command is nil unless it is a change or a command of the trash.
	command *wire.NamespaceCommand
}

func newTreeWriter(tx kv.Writer, volume format.VolumeID, entry consensus.Entry) treeWriter {
	return treeWriter{treeReader: treeReader{tx, volume}, tx: tx, entry: entry}
}

func (t treeWriter) withCommand(command *wire.NamespaceCommand) treeWriter {
	t.command = command
	return t
}

// storeInode writes an inode, and queues it as an orphan if it has just lost its last link or hold.
func storeInode(tx kv.Writer, target address, inode *wire.Inode) {
	if inode.LinkCount > 0 || inode.HoldCount > 0 {
		inode.OrphanSequence = 0
	} else if inode.OrphanSequence == 0 {
		inode.OrphanSequence = getOrphanQueue().addItem(tx, queueItem{address: target})
	}
	kv.Set(tx, target.encodeKey(prefixInode), wire.MustMarshal(inode))
}

// storeChangedInode sets the change time of an inode and writes it.
func (t treeWriter) storeChangedInode(file format.FileID, inode *wire.Inode) {
	inode.ChangeTimeNs, inode.ChangeIndex = t.entry.Time.UnixNano(), t.getChangeIndex()
	storeInode(t.tx, address{t.volume, file}, inode)
}

// setEntry makes key name the child of value, or removes the entry if value is nil. It unlinks the
// previous child, if there is one.
func (t treeWriter) setEntry(key *wire.EntryKey, value *wire.EntryValue) {
	parentID, entryKey := format.FileID(key.Parent), t.encodeEntryKey(key)
	parent := t.findInode(parentID)
	if previous := wire.DecodeStored[wire.EntryValue](t.tx.Get(entryKey)); previous != nil {
		child := t.findInode(format.FileID(previous.Child))
		child.LinkCount--
		parent.EntryCount--
		if child.Type == wire.Inode_DIRECTORY {
			parent.SubdirectoryCount--
		}
		if t.command.GetTracksNames() && !t.isRenamed(previous.Child) {
			t.recordRemoval(child, entryKey)
		}
		t.storeChangedInode(format.FileID(previous.Child), child)
	}
	if value == nil {
		t.tx.Delete(entryKey)
	} else {
		t.storeEntry(key, value, parent, t.findInode(format.FileID(value.Child)))
	}
	t.storeChangedDirectory(parentID, parent)
}

// storeEntry writes an entry and its child, and counts it in parent, which the caller stores.
func (t treeWriter) storeEntry(key *wire.EntryKey, value *wire.EntryValue, parent, child *wire.Inode) {
	child.LinkCount++
	child.Linkable = false
	if parent.EntryCount++; t.command.GetHasTrash() {
		parent.AdditionIndex = t.getChangeIndex()
	}
	if child.Type == wire.Inode_DIRECTORY {
		child.Parent = key.Parent
		parent.SubdirectoryCount++
	}
	t.storeChangedInode(format.FileID(value.Child), child)
	// Only the known fields are stored, so the size limits hold.
	t.tx.Set(t.encodeEntryKey(key), wire.MustMarshal(&wire.EntryValue{Child: value.Child, SealedName: value.SealedName}))
}

// storeChangedDirectory follows a change of the entries of directory.
func (t treeWriter) storeChangedDirectory(id format.FileID, directory *wire.Inode) {
	directory.Generation = max(directory.Generation+1, directory.GenerationBase+format.GetRecoveryBase(t.entry.GetRecoveryNumber()))
	directory.ModifyTimeNs = t.entry.Time.UnixNano()
	t.storeChangedInode(id, directory)
}
