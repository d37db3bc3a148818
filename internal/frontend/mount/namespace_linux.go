package mount

import (
	"context"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// foundEntry is the inode of a reply.
type foundEntry struct {
	namespace.Info
	needsAlias bool
	// isLookup is set for LOOKUP, the only such request whose caller may not hold the directory's lock.
	isLookup bool
}

// handleEntry is handle for a request whose reply is an entry of the directory that it names.
func (f *fileSystem) handleEntry(interrupt <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut, handler func(context.Context, *node) (namespace.Info, error)) fuse.Status {
	return f.handleLookup(interrupt, header, name, out, func(ctx context.Context, parent *node) (foundEntry, error) {
		if err := f.recheckPermission(parent, header.Caller, modifyDirectoryAccess); err != nil {
			return foundEntry{}, err
		}
		info, err := handler(ctx, parent)
		return foundEntry{Info: info}, err
	})
}

// handleLookup is handleEntry for a reply that can be an alias.
func (f *fileSystem) handleLookup(interrupt <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut, handler func(context.Context, *node) (foundEntry, error)) fuse.Status {
	return f.handle(interrupt, header, func(ctx context.Context, parent *node) error {
		origin := newOrigin(header.Pid)
		entry, err := handler(ctx, parent)
		if err == nil {
			f.addEntry(origin, parent, name, entry, out)
		}
		return err
	})
}

// addEntry fills out with an entry that expires on arrival.
func (f *fileSystem) addEntry(origin requestOrigin, parent *node, name string, entry foundEntry, out *fuse.EntryOut) {
	n := f.nodes.add(entry.Info, entry.needsAlias, out)
	for origin.threadID == 0 && !n.isAlias && !n.names.recordUse(entryKey{parent.id, name}, entry.Info, !entry.isLookup) {
		if entry.Mode.IsDir() { // It has no page cache, so its second node can stay.
			f.nodes.detach(n)
		}
		f.nodes.forget(n.nodeID, 1)
		n = f.nodes.add(entry.Info, !entry.Mode.IsDir(), out)
	}
	added := &dentry{parent, n, name, entry.ChangeIndex}
	f.nodes.addDentry(added)
	if n.isAlias && origin.threadID == 0 {
		n.anonymousEntry.Store(added)
		if !entry.Mode.IsRegular() && !entry.Mode.IsDir() { // No OPEN follows.
			go f.waitForRenames(added)
		}
	}
	f.reportAttributes(n, origin, &out.Attr)
	n.reportedGeneration.Store(entry.PlaintextGeneration)
	if strings.HasSuffix(name, sharedMemorySuffix) {
		n.isSharedMemory.Store(true)
	}
}

func (f *fileSystem) Forget(nodeID, lookupCount uint64) {
	f.nodes.forget(nodeID, lookupCount)
}

// describeInode returns an inode that creator owns. The kernel has applied the umask.
func describeInode(creator fuse.Caller, unixMode uint32) namespace.NewInode {
	return namespace.NewInode{Mode: decodeMode(unixMode), UID: creator.Uid, GID: creator.Gid}
}

// describeDirectory returns n as the parent of a creation.
func (n *node) describeDirectory() namespace.Info {
	seen := n.lastSeen.Load()
	return namespace.Info{ID: n.id, Mode: seen.mode, GID: seen.gid}
}

func (f *fileSystem) Mkdir(interrupt <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.handleEntry(interrupt, &in.InHeader, name, out, func(ctx context.Context, parent *node) (namespace.Info, error) {
		return f.requireLocks(parent, in.Pid).Create(ctx, parent.describeDirectory(), name, describeInode(in.Caller, syscall.S_IFDIR|in.Mode))
	})
}

func (f *fileSystem) Mknod(interrupt <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.handleEntry(interrupt, &in.InHeader, name, out, func(ctx context.Context, parent *node) (namespace.Info, error) {
		inode := describeInode(in.Caller, in.Mode)
		inode.Device = uint64(in.Rdev)
		return f.requireLocks(parent, in.Pid).Create(ctx, parent.describeDirectory(), name, inode)
	})
}

func (f *fileSystem) Symlink(interrupt <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return f.handleEntry(interrupt, header, name, out, func(ctx context.Context, parent *node) (namespace.Info, error) {
		inode := describeInode(header.Caller, syscall.S_IFLNK|0o777)
		inode.Target = target
		return f.requireLocks(parent, header.Pid).Create(ctx, parent.describeDirectory(), name, inode)
	})
}

func (f *fileSystem) Readlink(_ <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	return []byte(f.nodes.get(header.NodeId).target), fuse.OK
}

func (f *fileSystem) Link(interrupt <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.handleEntry(interrupt, &in.InHeader, name, out, func(ctx context.Context, parent *node) (namespace.Info, error) {
		return f.volume.Link(ctx, newLockScope(parent, in.Pid), f.nodes.get(in.Oldnodeid).id, parent.id, name, false)
	})
}

func (f *fileSystem) Unlink(interrupt <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return f.handleRemoval(interrupt, header, name, (*vfs.Inodes).Unlink)
}

func (f *fileSystem) Rmdir(interrupt <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return f.handleRemoval(interrupt, header, name, (*vfs.Inodes).RemoveDirectory)
}

func (f *fileSystem) handleRemoval(interrupt <-chan struct{}, header *fuse.InHeader, name string, remove func(*vfs.Inodes, context.Context, format.FileID, string) error) fuse.Status {
	return f.handle(interrupt, header, func(ctx context.Context, parent *node) error {
		if err := f.recheckPermission(parent, header.Caller, modifyDirectoryAccess); err != nil {
			return err
		}
		if err := f.recheckStickyBit(ctx, parent, name, header.Caller); err != nil {
			return err
		}
		removed := f.nodes.findDentry(entryKey{parent.id, name})
		err := remove(f.requireLocks(parent, header.Pid), ctx, parent.id, name)
		if err == nil {
			f.nodes.detachRemovedDirectory(removed)
			f.nodes.removeName(entryKey{parent.id, name})
		}
		return err
	})
}
