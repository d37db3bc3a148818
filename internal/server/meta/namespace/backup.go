package namespace

import (
	"cmp"
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

const (
	// exportPageSize is small because a page is read in one view, during which the shard applies nothing.
	exportPageSize = 64
	// exportPageBytes is the size at which a page ends.
	exportPageBytes = 1 << 20
)

func (s *service) exportDirectory(ctx context.Context, _ rpc.Peer, request *wire.ExportDirectoryRequest) (page *wire.ExportDirectoryResponse, err error) {
	if err := cmp.Or(validateVolume(request.Volume), validateID(request.Directory), validateSize("page token", request.PageToken, 0, wire.NameHashSize)); err != nil {
		return nil, err
	}
	err = s.node.Group(s.getVolumeShard(request.Volume)).Read(ctx, treeVersion{request.Volume, request.VolumeSnapshot}.bindReader(func(t treeReader) (err error) {
		page, err = t.exportPage(request)
		return err
	}))
	return page, err
}

func (t treeReader) exportInode(file []byte) *wire.InodeView {
	view := &wire.InodeView{File: file, Inode: t.findInode(format.FileID(file)), ExtendedAttributes: t.findExtendedAttributes(format.FileID(file))}
	if view.Inode != nil {
		clearUnexportedFields(view.Inode)
	}
	return view
}

// clearUnexportedFields removes what a backup does not store. TrashState is zero in an inode with links.
func clearUnexportedFields(inode *wire.Inode) {
	inode.MinContents, inode.IsFromSpare, inode.NameChanges, inode.NameHistoryIndex = nil, false, nil, 0
	inode.TrashCount, inode.TrashVersion, inode.AdditionIndex, inode.GenerationBase, inode.StaleTrashIndex = 0, 0, 0, 0, 0
}

func (t treeReader) exportPage(request *wire.ExportDirectoryRequest) (*wire.ExportDirectoryResponse, error) {
	directory := format.FileID(request.Directory)
	if err := t.checkDirectory(directory); err != nil {
		return nil, err
	}
	page := &wire.ExportDirectoryResponse{Directory: t.exportInode(request.Directory)}
	prefix, size := t.encodeKey(prefixEntry, directory), 0
	var nameHashes, values [][]byte
	t.reader.Scan(slices.Concat(prefix, request.PageToken), kv.GetPrefixEnd(prefix), func(key, value []byte) bool {
		nameHashes, values = append(nameHashes, key[len(prefix):]), append(values, value)
		return len(values) <= exportPageSize
	})
	for index, nameHash := range nameHashes {
		if index == exportPageSize || size >= exportPageBytes {
			page.NextPageToken = nameHash
			break
		}
		entry := wire.DecodeStored[wire.EntryValue](values[index])
		if entry == nil {
			continue // The volume's snapshot lacks this entry.
		}
		view := t.exportInode(entry.Child)
		view.SealedName, size = entry.SealedName, size+view.SizeVT()
		page.Entries = append(page.Entries, &wire.ExportedEntry{Key: &wire.EntryKey{Parent: request.Directory, NameHash: nameHash}, View: view})
	}
	return page, nil
}

// ValidateRestore checks everything about a request that does not depend on the shard's state.
func ValidateRestore(request *wire.RestoreEntriesRequest) error {
	if len(request.Entries) > wire.MaxExportedEntries {
		return errcode.New(errcode.TooLarge, "request has %d entries, expected at most %d", len(request.Entries), wire.MaxExportedEntries)
	}
	for _, entry := range request.Entries {
		view := entry.View
		err := cmp.Or(validateID(view.GetFile()),
			validateSize("sealed attributes", view.GetInode().GetAttributes().GetSealed(), 0, maxSealedAttributesSize),
			validateSize("sealed extended attributes", view.GetExtendedAttributes().GetSealed(), 0, maxSealedExtendedAttributesSize))
		if err != nil {
			return err
		}
		inodeType, isRoot := view.Inode.GetType(), format.FileID(view.File) == format.RootID
		if inodeType < wire.Inode_FILE || inodeType > wire.Inode_SPECIAL || isRoot != (entry.Key == nil) || isRoot && inodeType != wire.Inode_DIRECTORY {
			return errcode.New(errcode.InvalidArgument, "inode %x has type %d and key %v", view.File, inodeType, entry.Key)
		}
		if !isRoot {
			if err := cmp.Or(validateEntryKey(entry.Key), validateSize("sealed name", view.SealedName, 1, maxSealedNameSize)); err != nil {
				return err
			}
		}
	}
	return validateVolume(request.Id.GetVolume())
}

// RestoreEntries applies a wire.RestoreEntriesRequest. A failure keeps the entries before the one that failed.
func RestoreEntries(tx kv.Writer, entry consensus.Entry, request *wire.RestoreEntriesRequest) error {
	t := newTreeWriter(tx, format.VolumeID(request.Id.GetVolume()), entry)
	if err := cmp.Or(ValidateRestore(request), content.CheckRestore(tx, request.Id)); err != nil {
		return err
	}
	for _, exported := range request.Entries {
		if err := t.restoreEntry(exported.Key, exported.View); err != nil {
			return err
		}
		// This includes the inodes of an earlier attempt, which may have been restored while windows were lost.
		if version := exported.View.Inode.MinContents; version != nil {
			t.raiseMinContents([]*wire.NamedContents{{File: exported.View.File, History: &wire.ContentsHistory{Current: version}}})
		}
	}
	return nil
}

func (t treeWriter) restoreEntry(key *wire.EntryKey, view *wire.InodeView) error {
	file, isDirectory := format.FileID(view.File), view.Inode.Type == wire.Inode_DIRECTORY
	child := wire.DecodeStored[wire.Inode](t.tx.Get(t.encodeKey(prefixInode, file)))
	if key == nil {
		if child == nil {
			t.restoreInode(view, format.RootID[:])
		}
		return nil
	}
	if existing, err := t.findEntry(key); existing != nil || err != nil {
		return err
	}
	switch {
	case child == nil:
		t.restoreInode(view, key.Parent)
	case isDirectory || child.Type == wire.Inode_DIRECTORY:
		return errcode.New(errcode.InvalidArgument, "directory %s has two entries", file)
	default:
		child.LinkCount++
		storeInode(t.tx, address{t.volume, file}, child)
	}
	t.tx.Set(t.encodeEntryKey(key), wire.MustMarshal(&wire.EntryValue{Child: view.File, SealedName: view.SealedName}))
	parent := t.findInode(format.FileID(key.Parent))
	if parent.EntryCount++; isDirectory {
		parent.SubdirectoryCount++
	}
	storeInode(t.tx, address{t.volume, format.FileID(key.Parent)}, parent)
	return nil
}

// restoreInode stores an inode with one link and no entries.
func (t treeWriter) restoreInode(view *wire.InodeView, parent []byte) {
	file, exported := format.FileID(view.File), view.Inode
	inode := &wire.Inode{
		Type: exported.Type, LinkCount: 1, Attributes: exported.Attributes, Generation: exported.Generation, ChangeIndex: t.getChangeIndex(),
		CreateTimeNs: exported.CreateTimeNs, ChangeTimeNs: exported.ChangeTimeNs, ModifyTimeNs: exported.ModifyTimeNs,
	}
	if inode.Type == wire.Inode_DIRECTORY {
		inode.Parent = parent
	}
	storeInode(t.tx, address{t.volume, file}, inode)
	if view.ExtendedAttributes != nil {
		t.tx.Set(t.encodeKey(prefixExtendedAttributes, file), wire.MustMarshal(view.ExtendedAttributes))
	}
}
