package namespace

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// snapshotPageSize is lower because each key of a snapshot costs up to three seeks, during which the shard applies nothing.
const snapshotPageSize = 128

func (s *service) getInode(ctx context.Context, _ rpc.Peer, request *wire.GetInodeRequest, memory rpc.ResponseMemory) (*wire.InodeView, error) {
	if err := cmp.Or(validateVolume(request.Volume), validateID(request.File)); err != nil {
		return nil, err
	}
	views, err := s.runQuery(ctx, memory, treeVersion{request.Volume, request.Snapshot}, request.OmitState, func(t treeReader) ([]*wire.InodeView, error) {
		inode, err := t.getUsableInode(format.FileID(request.File), request.AllowTrashed)
		if err != nil {
			return nil, err
		}
		view := &wire.InodeView{File: request.File, Inode: inode}
		if request.IncludeExtendedAttributes {
			view.ExtendedAttributes = t.findExtendedAttributes(format.FileID(request.File))
		}
		return []*wire.InodeView{view}, nil
	})
	if err != nil {
		return nil, err
	}
	if !request.IncludeUnexported {
		clearUnexportedFields(views[0].Inode) // An incremental backup stores the view.
	}
	return views[0], nil
}

func (s *service) resolveNames(ctx context.Context, _ rpc.Peer, request *wire.ResolveNamesRequest, memory rpc.ResponseMemory) (*wire.ResolveNamesResponse, error) {
	if err := cmp.Or(validateVolume(request.Volume), validateSteps(request.Steps)); err != nil {
		return nil, err
	}
	var directory *wire.Inode
	views, err := s.runQuery(ctx, memory, treeVersion{request.Volume, request.Snapshot}, request.OmitState, func(t treeReader) ([]*wire.InodeView, error) {
		if request.IncludeDirectory {
			directory = t.findInode(format.FileID(request.Steps[0].Parent))
		}
		views, err := t.followSteps(request.Steps)
		if err == nil && len(views) < len(request.Steps) {
			err = t.checkKeyEpoch(request.KeyEpoch) // The entry may have the hash of a later epoch.
		}
		return views, err
	})
	return &wire.ResolveNamesResponse{Views: views, Directory: directory}, err
}

func (t treeReader) followSteps(steps []*wire.EntryKey) (views []*wire.InodeView, err error) {
	for i, step := range steps {
		if i > 0 && (views[i-1].Inode.Type != wire.Inode_DIRECTORY || !bytes.Equal(views[i-1].File, step.Parent)) {
			break
		}
		child, err := t.findEntry(step)
		if child == nil {
			return views, err
		}
		views = append(views, child)
	}
	return views, nil
}

func (s *service) listDirectory(ctx context.Context, _ rpc.Peer, request *wire.ListDirectoryRequest, memory rpc.ResponseMemory) (*wire.ListDirectoryResponse, error) {
	err := cmp.Or(validateVolume(request.Volume), validateID(request.Directory), validateSize("page token", request.PageToken, 0, wire.NameHashSize))
	if err != nil {
		return nil, err
	}
	version, group := treeVersion{request.Volume, request.Snapshot}, s.node.Group(s.getVolumeShard(request.Volume))
	var page *wire.ListDirectoryResponse
	keyLimit := wire.MaxEntriesPerPage
	if request.Snapshot != 0 {
		keyLimit = snapshotPageSize
	}
	err = group.ReadResponse(ctx, memory, version.bindReader(func(t treeReader) (err error) {
		page, err = t.scanEntries(format.FileID(request.Directory), request.PageToken, keyLimit)
		return err
	}))
	if err != nil {
		return nil, err
	}
	err = readLocalInBatches(group, version, page.Views, func(t treeReader, view *wire.InodeView) {
		view.Inode = t.findInode(format.FileID(view.File))
	})
	if err != nil {
		return nil, err
	}
	// An inode that is gone by now lost its entry during the listing, which may therefore omit it.
	page.Views = slices.DeleteFunc(page.Views, func(view *wire.InodeView) bool { return view.Inode == nil })
	if err := retainViews(memory, page.Views); err != nil {
		return nil, err
	}
	if err := s.joinStates(ctx, version, page.Views...); err != nil {
		return nil, err
	}
	for _, view := range page.Views {
		if err := s.checkNotReclaimed(ctx, version, view); err != nil {
			return nil, err
		}
	}
	return page, nil
}

// scanEntries returns a page without inodes. A page token is the name hash of the page's first entry.
func (t treeReader) scanEntries(directory format.FileID, pageToken []byte, keyLimit int) (*wire.ListDirectoryResponse, error) {
	if err := t.checkDirectory(directory); err != nil {
		return nil, err
	}
	page := &wire.ListDirectoryResponse{Directory: t.findInode(directory)}
	prefix := t.encodeKey(prefixEntry, directory)
	t.reader.Scan(slices.Concat(prefix, pageToken), kv.GetPrefixEnd(prefix), func(key, value []byte) bool {
		if keyLimit--; keyLimit < 0 {
			page.NextPageToken = key[len(prefix):]
			return false
		}
		entry := wire.DecodeStored[wire.EntryValue](value)
		if entry == nil {
			return true // The snapshot lacks this entry.
		}
		page.Views = append(page.Views, &wire.InodeView{File: entry.Child, SealedName: entry.SealedName, NameHash: key[len(prefix):]})
		return true
	})
	return page, nil
}
