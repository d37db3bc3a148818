package mount

import (
	"context"
	"io/fs"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// fetchMode returns the current mode of n. The last seen one can be older than another client's chmod.
func (f *fileSystem) fetchMode(ctx context.Context, n *node) (fs.FileMode, error) {
	if f.volume.HasPendingBatch(n.id) {
		// The first change of the batch has fetched it, and the commit can follow a chmod anyway.
		return n.lastSeen.Load().mode, nil
	}
	return f.volume.GetMode(ctx, n.id)
}

// refreshParent precedes describeInode. A kernel that checks permissions has just sent a GETATTR.
func (f *fileSystem) refreshParent(ctx context.Context, parent *node) error {
	if needsPermissionChecks(f.options) {
		return nil
	}
	info, err := f.volume.Stat(ctx, parent.id)
	if err == nil {
		parent.recordAttributes(info, new(fuse.Attr))
	}
	return err
}
