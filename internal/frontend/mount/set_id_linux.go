package mount

import (
	"context"
	"io/fs"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/client/namespace"
)

// fetchMode returns the current mode of n. The last seen one can be older than another client's chmod.
func (f *fileSystem) fetchMode(ctx context.Context, n *node) (fs.FileMode, error) {
	if f.volume.IsModeChecked(n.id) {
		// An earlier change of the batch has fetched it, and the commit can follow a chmod anyway.
		return n.lastSeen.Load().mode, nil
	}
	mode, err := f.volume.GetMode(ctx, n.id)
	if err == nil && mode == namespace.RemoveSetID(mode) {
		f.volume.MarkModeChecked(n.id)
	}
	return mode, err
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
