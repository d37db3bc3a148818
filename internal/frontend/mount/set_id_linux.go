package mount

import (
	"github.com/blindfs/blindfs/internal/frontend/buffered"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// describeWriter returns the origin of a WRITE. The mount clears set-ID bits itself, which saves the kernel a GETATTR
// and a GETXATTR before each write, truncate and chown.
func (f *fileSystem) describeWriter(in *fuse.WriteIn) buffered.Origin {
	return buffered.Origin{LockScope: newLockScope(f.nodes.get(in.NodeId), in.Pid), ClearsSetID: in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0}
}
