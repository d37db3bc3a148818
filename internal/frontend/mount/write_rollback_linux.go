package mount

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
)

// After a failed asynchronous write, the kernel truncates the file to its own size, which another client can have made stale.
// FUSE does not mark that request, so the mount marks the truncates of programs instead (journal/kernel-inode.md).

// capabilityAttribute is what the kernel asks the size of before a program's truncate, unless fallocate or
// copy_file_range has done so since the last stat. It does not ask before a truncate of its own.
const capabilityAttribute = "security.capability"

// recordCapabilityQuery reports whether to claim that a file has capabilityAttribute. The kernel then removes it under
// the inode's lock, directly before the SETATTR, which marks a truncate exactly. No program sees the claim: for
// getxattr(2) the kernel always asks for the value next.
func (f *fileSystem) recordCapabilityQuery(header *fuse.InHeader, bufferSize int) bool {
	n := f.nodes.get(header.NodeId)
	if bufferSize > 0 {
		n.kernel.takeAnnouncement(header.Pid)
		return false
	}
	if _, isReset := f.prober.resettingThreads.Load(header.Pid); isReset {
		n.kernel.recordExclusiveLock() // chown asks under the lock. prepareTruncate waits for the READs in waitForStableSize.
	}
	if f.cache.isTruncatingCachedFile(n, header.Pid) {
		n.kernel.recordAnnouncement(header.Pid)
		return true // RemoveXAttr calls prepareTruncate. Here the caller can still have to wait for the inode's lock.
	}
	f.cache.prepareTruncate(n, header.Pid)
	if call, _ := caller.ReadSystemCall(header.Pid); call.Number == unix.SYS_FTRUNCATE || call.Number == unix.SYS_FALLOCATE || call.Number == unix.SYS_COPY_FILE_RANGE {
		return false // These need no mark, and the claim would cost them requests.
	}
	n.kernel.recordAnnouncement(header.Pid)
	return true
}

// getOrigin returns the origin of a request whose system call began at an unknown time after the open.
func (h *openHandle) getOrigin(threadID uint32) requestOrigin {
	return requestOrigin{threadID, h.openTime}
}

// isWriteRollback reports whether a truncate may be the kernel's reaction to a failed
// asynchronous write, and so must not be applied. A failed write leaves nothing to remove here, so it could
// only cut other mounts' data. One that would change the size is refused. The kernel ignores that error.
func (f *fileSystem) isWriteRollback(ctx context.Context, n *node, in *fuse.SetAttrIn, isAnnounced bool) (bool, error) {
	if handle, ok := in.GetFh(); !ok || !n.kernel.mayEqual(f.handles.get(handle).getOrigin(in.Pid), in.Size) {
		return false, nil
	}
	call, _ := caller.WaitForDataCall(ctx, in.Pid)
	if call.Number == unix.SYS_FTRUNCATE || isAnnounced {
		return false, nil
	}
	info, err := f.volume.Stat(ctx, n.id)
	if err != nil || uint64(info.Size) == in.Size {
		return true, err
	}
	return true, errUntraced
}
