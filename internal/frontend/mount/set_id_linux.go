package mount

import (
	"context"

	"github.com/blindfs/blindfs/internal/frontend/buffered"
	"github.com/hanwen/go-fuse/v2/fuse"
)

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

// describeWriter returns the origin of a WRITE. The mount clears set-ID bits itself, which saves the kernel a GETATTR
// and a GETXATTR before each write, truncate and chown.
func (f *fileSystem) describeWriter(in *fuse.WriteIn) buffered.Origin {
	return buffered.Origin{LockScope: newLockScope(f.nodes.get(in.NodeId), in.Pid), ClearsSetID: in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0}
}
