package vfs

import (
	"cmp"
	"context"
	"io/fs"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"golang.org/x/sync/semaphore"
)

// SnapshotsDirectoryName is the entry of the root under which front ends show snapshots.
const SnapshotsDirectoryName = namespace.SnapshotsDirectoryName

// Checks are what each mutation through a result of Inodes.Require depends on.
type Checks = client.Preconditions

// BlockCapacity is Capacity in blocks.
type BlockCapacity = client.Capacity

// Inodes is a volume by file ID and by (directory, name), for a front end whose callers resolve paths themselves.
type Inodes struct {
	inodeOperations
	tree *client.Volume
}

type inodeOperations interface {
	entryOperations
	attributeOperations
	contentOperations
	Locks
	volumeOperations
}

// NewInodes returns the inodes of tree.
func NewInodes(tree *client.Volume) *Inodes { return &Inodes{tree, tree} }

// Inodes returns the inodes of v. The two share their caches.
func (v *Volume) Inodes() *Inodes { return NewInodes(v.tree) }

// Require returns a view of n with its checks, except those that added sets.
func (n *Inodes) Require(added Checks) *Inodes { return NewInodes(n.tree.Require(added)) }

// ChangeWithin calls change with a view whose changes of names apply only while the entries of ancestry are unchanged,
// and otherwise fail with Conflict.
func (n *Inodes) ChangeWithin(ctx context.Context, ancestry namespace.Ancestry, change func(conditional *Inodes) error) error {
	return n.tree.ChangeWithin(ctx, ancestry, func(tree *client.Volume) error { return change(NewInodes(tree)) })
}

// ClearSetID removes the set-ID bits of a file, as a chown must. It changes no file that has none.
func (n *Inodes) ClearSetID(ctx context.Context, id format.FileID) error {
	_, err := n.ShareSetIDGuard(id, new(namespace.CheckedMode)).CheckMode(ctx, 0, 0)
	return err
}

// CommitBuffered is Commit for changes whose calls have already returned.
func (n *Inodes) CommitBuffered(ctx context.Context, id format.FileID, batch content.Batch) error {
	return n.tree.MarkBuffered().Commit(ctx, id, batch)
}

// OpenSnapshot returns the read-only inodes of a snapshot.
func (n *Inodes) OpenSnapshot(ctx context.Context, name string) (*Inodes, error) {
	tree, err := n.tree.OpenSnapshot(ctx, name)
	if err != nil {
		return nil, err
	}
	return NewInodes(tree), nil
}

// Create makes an inode under a new name. It uses the ID, Mode and GID of parent.
func (n *Inodes) Create(ctx context.Context, parent namespace.Info, name string, inode namespace.NewInode) (namespace.Info, error) {
	return n.tree.Create(ctx, parent.ID, name, inheritFrom(parent, inode))
}

// CreateUnlinked is Create without a name. The inode is deleted unless Link names it before the handle is closed.
func (n *Inodes) CreateUnlinked(ctx context.Context, parent namespace.Info, inode namespace.NewInode) (namespace.Info, *namespace.Handle, error) {
	return n.tree.CreateUnlinked(ctx, inheritFrom(parent, inode))
}

func inheritFrom(parent namespace.Info, inode namespace.NewInode) namespace.NewInode {
	return inode.InheritFrom(parent.Mode, parent.GID)
}

// OpenInode returns a handle on a regular file or directory that the caller has just looked up, and sends no request.
// Of flag, it uses the access mode and O_APPEND. path names the file in errors and for File.RequireName.
func (n *Inodes) OpenInode(ctx context.Context, info namespace.Info, path string, flag int) (*File, error) {
	if !info.Mode.IsDir() || allowsWriting(flag) {
		if err := cmp.Or(checkRegular(info.Mode), info.CheckContents()); err != nil {
			return nil, err
		}
	}
	description := &fileDescription{
		handle:       n.tree.Open(info.ID),
		id:           info.ID,
		mode:         info.Mode,
		path:         path,
		flag:         flag,
		positionLock: semaphore.NewWeighted(1),
	}
	description.openedTree = n.tree.Require(client.Preconditions{History: &description.history})
	if allowsWriting(flag) {
		description.openedTree = clearSetIDOnWrite(ctx, description.openedTree, info)
	}
	return &File{ctx, description.openedTree, description}, nil
}

// NewOwnedInode describes an inode that the process owns.
func NewOwnedInode(fileType, permissions fs.FileMode) namespace.NewInode {
	return newInode(fileType, permissions)
}
