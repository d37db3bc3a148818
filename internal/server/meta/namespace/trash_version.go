package namespace

// A save in place keeps its inode, so the trash gets another for the old contents: a trash version, whose contents pin a
// generation of the file (see package content). Its blocks are sealed for that file, so it cannot get a name. A client that
// restores or reseals it makes a copy.

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// isTrashVersion accepts nil.
func isTrashVersion(inode *wire.Inode) bool { return len(inode.GetVersionOf()) > 0 }

func (t treeReader) encodeTrashVersionKey(versionOf []byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64(t.encodeKey(prefixTrashVersion, format.FileID(versionOf)), id)
}

// listTrashVersions returns the IDs of the records of a file's versions, ascending.
func (t treeReader) listTrashVersions(versionOf []byte) (ids []uint64) {
	prefix := t.encodeKey(prefixTrashVersion, format.FileID(versionOf))
	t.reader.Scan(prefix, kv.GetPrefixEnd(prefix), func(key, _ []byte) bool {
		ids = append(ids, binary.BigEndian.Uint64(key[len(prefix):]))
		return true
	})
	return ids
}

func validateTrashVersion(create *wire.ChangeNamespaceRequest_Create) error {
	if len(create.VersionOf) == 0 {
		return nil
	}
	if create.Type != wire.Inode_FILE || create.Key == nil {
		return errcode.New(errcode.InvalidArgument, "creation has version_of, but type %d or no key", create.Type)
	}
	return cmp.Or(validateID(create.VersionOf), validateSize("sealed extended attributes", create.SealedExtendedAttributes, 0, maxSealedExtendedAttributesSize))
}

func (t treeWriter) checkShardCount() error {
	if t.command.ShardCount == 0 {
		return errcode.New(errcode.InvalidArgument, "shard count is 0")
	}
	return nil
}

// createTrashVersion needs no grace period, because no client can have the version open. So it can be evicted for the save.
func (t treeWriter) createTrashVersion(create *wire.ChangeNamespaceRequest_Create) (*wire.InodeView, error) {
	file := format.FileID(create.File)
	if err := t.checkShardCount(); err != nil {
		return nil, err
	}
	if t.findInode(file) != nil {
		return nil, errcode.New(errcode.InvalidArgument, "inode %s already exists", file)
	}
	if child, _ := t.findEntry(create.Key); !bytes.Equal(child.GetFile(), create.VersionOf) {
		getOrphanQueue().addItem(t.tx, queueItem{address: address{t.volume, file}})
		return nil, errcode.New(errcode.Conflict, "an entry of directory %x has child %x, expected %x", create.Key.Parent, child.GetFile(), create.VersionOf)
	}
	if ids := t.listTrashVersions(create.VersionOf); len(ids) >= wire.MaxTrashVersions {
		t.deleteTrashRecord(ids[0])
	}
	inode := t.newInode(create)
	inode.Linkable, inode.VersionOf = false, create.VersionOf
	if sealed := create.SealedExtendedAttributes; len(sealed) > 0 {
		t.tx.Set(t.encodeKey(prefixExtendedAttributes, file), wire.MustMarshal(&wire.VersionedValue{Version: 1, Sealed: sealed}))
	}
	t.addTrashRecord(create.Key.Parent, &wire.InodeView{File: create.File, Inode: inode, SealedName: create.SealedName}, true)
	if fileShard := format.GetFileShard(file, t.command.ShardCount); inode.TrashCount == 0 { // The trash is disabled.
		t.deleteInode(file, inode, fileShard)
	} else {
		t.tx.Set(t.encodeTrashVersionKey(create.VersionOf, t.loadTrashSummary().LastId), []byte{})
		t.trashInode(file, inode, fileShard)
	}
	return &wire.InodeView{File: create.File, Inode: inode}, nil
}

// getVersionCopy returns the inode of a file that is to replace a trash version.
func (t treeWriter) getVersionCopy(file format.FileID) (*wire.Inode, error) {
	inode, err := t.getInode(file)
	switch {
	case err != nil:
		return nil, err
	case isTrashVersion(inode):
		return nil, errcode.New(errcode.UnsupportedVersion, "the entry is an old version of a file that was saved in place; upgrade this client to restore it")
	case inode.Type != wire.Inode_FILE || !inode.Linkable:
		return nil, errcode.New(errcode.InvalidArgument, "inode %s is no regular file or has had a name, expected the copy of a trash version", file)
	}
	return inode, t.checkShardCount()
}

func (t treeWriter) restoreTrashVersion(link *wire.ChangeNamespaceRequest_Link) (*wire.InodeView, error) {
	file := format.FileID(link.Value.Child)
	if _, err := t.getVersionCopy(file); err != nil {
		return nil, err
	}
	if _, err := t.getParentOfUnusedName(link.Key); err != nil {
		return nil, err
	}
	t.setEntry(link.Key, link.Value)
	t.deleteTrashRecord(link.TrashId)
	return &wire.InodeView{File: file[:], Inode: t.findInode(file)}, nil
}

// replaceTrashVersion moves the reference of a record from version to copyID, and takes that out of the quota at once.
func (t treeWriter) replaceTrashVersion(id uint64, version format.FileID, versionInode *wire.Inode, copyID format.FileID) error {
	inode, err := t.getVersionCopy(copyID)
	if err != nil {
		return err
	}
	t.releaseTrashChild(id, version, versionInode)
	inode.Linkable, inode.TrashCount = false, 1
	t.trashInode(copyID, inode, format.GetFileShard(copyID, t.command.ShardCount))
	return nil
}
