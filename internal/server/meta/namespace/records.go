// Package namespace keeps the directory trees of the volumes in a shard: inodes, entries keyed by
// name hash, and holds. It never sees a name or an attribute in plaintext.
//
// Every mutation is one Raft command, which checks all of its preconditions before its first write.
// Its outcome, success or failure, goes into the session's slot table.
//
// Invariants:
//   - The child of every entry has an inode, whose link count is the number of such entries. The
//     exception is a deleted volume during its purge, which can still be read.
//   - Linked directories form a tree under the root. A directory without links is empty.
//   - The contents of a regular file are committed before its inode is created, and are deleted
//     only after its inode is.
//
// Deletion. An inode without links or holds enters the orphan queue. After a grace period, in which
// clients that have it open add holds, the leader reclaims it and, for a regular file, queues a
// tombstone. The file's shard reads tombstones from its local replica of this shard, and deletes
// the contents. No step needs a transaction across shards. The trash (trash.go) postpones the deletion.
package namespace

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// Key prefixes. Integers in keys are big-endian, and an address is a volume and a file ID.
const (
	prefixInode              = 0x40 + iota // address -> wire.Inode
	prefixEntry                            // address of the parent, name hash -> wire.EntryValue
	prefixExtendedAttributes               // address -> wire.VersionedValue
	prefixHold                             // session, address, token -> empty; without an address, its retention and its sequence
	prefixOrphan                           // a queue
	prefixTombstone                        // target shard, then a queue
	prefixTrashRecord                      // volume, ID -> wire.TrashRecord
	prefixTrashSummary                     // volume -> wire.TrashSummary
	prefixTrashBlocks                      // -> the sum of the summaries' reclaimable block counts
	prefixTrashSnapshot                    // volume, Inode.trash_snapshot -> the sum of those inodes' block counts
	prefixTrashVersion                     // address of Inode.version_of, ID of the version's trash record -> empty
)

// address identifies an inode within a shard.
type address struct {
	volume format.VolumeID
	file   format.FileID
}

const addressSize = 8 + format.IDSize

func (a address) appendTo(key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(key, uint64(a.volume)), a.file[:]...)
}

func decodeAddress(encoded []byte) address {
	return address{format.VolumeID(binary.BigEndian.Uint64(encoded)), format.FileID(encoded[8:addressSize])}
}

func (a address) encodeKey(prefix byte) []byte {
	return a.appendTo(append(make([]byte, 0, 1+addressSize+wire.NameHashSize), prefix))
}

// HasInode reports whether an inode exists, with or without links.
func HasInode(r kv.Reader, volume format.VolumeID, file format.FileID) bool {
	return treeReader{r, volume}.findInode(file) != nil
}

// FindInode returns an inode, or nil if it does not exist.
func FindInode(r kv.Reader, volume format.VolumeID, file format.FileID) *wire.Inode {
	return treeReader{r, volume}.findInode(file)
}

// treeReader reads the records of one volume. The IDs and keys passed to it have been validated.
type treeReader struct {
	reader kv.Reader
	volume format.VolumeID
}

func (t treeReader) encodeKey(prefix byte, file format.FileID) []byte {
	return address{t.volume, file}.encodeKey(prefix)
}

// encodeEntryKey returns the key that an entry has, or would get if it were added.
func (t treeReader) encodeEntryKey(key *wire.EntryKey) []byte {
	prefix := t.encodeKey(prefixEntry, format.FileID(key.Parent))
	for hash := range slices.Chunk(key.RetiredHashes, wire.NameHashSize) {
		if retired := slices.Concat(prefix, hash); t.reader.Get(retired) != nil {
			return retired
		}
	}
	return append(prefix, key.NameHash...)
}

// findInode returns nil if the inode does not exist. The root exists before its first write, so
// creating a volume does not involve its shard.
func (t treeReader) findInode(file format.FileID) *wire.Inode {
	inode := wire.DecodeStored[wire.Inode](kv.Get(t.reader, t.encodeKey(prefixInode, file)))
	if inode == nil && file == format.RootID {
		return &wire.Inode{Type: wire.Inode_DIRECTORY, LinkCount: 1, Parent: format.RootID[:], Generation: 1}
	}
	return inode
}

func (t treeReader) getInode(file format.FileID) (*wire.Inode, error) {
	inode := t.findInode(file)
	if inode == nil {
		return nil, errcode.New(errcode.FileDeleted, "inode %s", file)
	}
	return inode, nil
}

// checkDirectory fails unless directory is a directory that has not been removed.
func (t treeReader) checkDirectory(directory format.FileID) error {
	_, err := t.getDirectory(directory)
	return err
}

// getDirectory is checkDirectory, and also returns the inode.
func (t treeReader) getDirectory(directory format.FileID) (*wire.Inode, error) {
	inode := t.findInode(directory)
	switch {
	case inode != nil && inode.Type != wire.Inode_DIRECTORY:
		return nil, errcode.New(errcode.NotDirectory, "inode %s", directory)
	case inode == nil || inode.LinkCount == 0:
		return nil, errcode.New(errcode.NotFound, "directory %s was removed", directory)
	}
	return inode, nil
}

// findEntry returns the child of an entry, or nil if the directory has no such entry.
func (t treeReader) findEntry(key *wire.EntryKey) (*wire.InodeView, error) {
	entryKey := t.encodeEntryKey(key)
	entry := wire.DecodeStored[wire.EntryValue](t.reader.Get(entryKey))
	if entry == nil {
		return nil, t.checkDirectory(format.FileID(key.Parent))
	}
	inode, err := t.getInode(format.FileID(entry.Child))
	if err != nil {
		return nil, err
	}
	view := &wire.InodeView{File: entry.Child, SealedName: entry.SealedName, Inode: inode}
	if hash := entryKey[1+addressSize:]; !bytes.Equal(hash, key.NameHash) {
		view.RetiredHash = hash
	}
	return view, nil
}

func (t treeReader) getEntry(key *wire.EntryKey) (*wire.InodeView, error) {
	child, err := t.findEntry(key)
	if child == nil && err == nil {
		err = errcode.New(errcode.NotFound, "no such entry in directory %x", key.Parent)
	}
	return child, err
}

func (t treeReader) findExtendedAttributes(file format.FileID) *wire.VersionedValue {
	return wire.DecodeStored[wire.VersionedValue](t.reader.Get(t.encodeKey(prefixExtendedAttributes, file)))
}
