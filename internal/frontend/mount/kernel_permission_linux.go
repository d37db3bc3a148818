package mount

// No request follows the kernel's check for access or chdir, or a refusal. So GETATTR, which precedes each check and
// whose reply can be dropped, first gives the kernel a changed mode or owner (journal/stale-names.md#a-permission-check-uses-an-old-mode).

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

var errDroppedPermissions = fmt.Errorf("the kernel dropped the permissions of the inode %d times", maxProbeAttempts)

// applyPermissions gives the kernel the newest permissions of n. If it cannot reach the inode, it relies on the
// reply, unless isDropped says that the kernel will not apply that.
func (f *fileSystem) applyPermissions(ctx context.Context, n *node, isDropped bool) error {
	isRegular := n.lastSeen.Load().mode.IsRegular() // The kernel always checks its execute bits.
	if !isDropped && (n.newestPermissions.Load().changeCount == 0 || !isRegular && !needsPermissionChecks(f.options)) {
		return nil
	}
	n.permissionMutex.Lock() // Concurrent probes would make the kernel drop each other's replies.
	defer n.permissionMutex.Unlock()
	if isRegular {
		if err := f.applyFilePermissions(ctx, n); isDropped {
			return err
		}
	} else if changeCount := n.newestPermissions.Load().changeCount; changeCount > n.probedChangeCount {
		n.probedChangeCount = changeCount
		ctx, cancel := context.WithTimeout(f.lifetime, probeTimeout) // Other callers rely on this probe too.
		defer cancel()
		_ = waitForProbe(ctx, f.startPermissionProbe(n))
	}
	return nil
}

// applyFilePermissions leaves the kernel's size as it is.
func (f *fileSystem) applyFilePermissions(ctx context.Context, file *node) error {
	for range maxProbeAttempts {
		if file.kernel.hasPermissions(file.newestPermissions.Load().permissions) {
			return nil
		}
		f.offerAttributes(ctx, file, probeTimeout, file.kernel.recordNeutralSize)
		if _, err := f.readKernelSize(ctx, file); err != nil {
			return err
		}
	}
	return errDroppedPermissions
}

// startPermissionProbe is for a node that is no regular file. It reaches a directory by its own path, because the
// kernel moves one that it finds under another name.
func (f *fileSystem) startPermissionProbe(n *node) <-chan error {
	lookup := func(out *fuse.EntryOut) bool { return f.nodes.addReference(n, out) }
	return f.prober.startProbe(lookup, func(path string) error {
		threadID := uint32(unix.Gettid())
		f.prober.permissionThreads.Store(threadID, nil)
		defer f.prober.permissionThreads.Delete(threadID)
		if n.lastSeen.Load().mode.IsDir() {
			// Unlike the directory's path, this one exists only in the mount.
			if err := statCached(filepath.Dir(path), new(unix.Statx_t)); err != nil {
				return err
			}
			path = filepath.Dir(filepath.Dir(path)) + f.nodes.getDirectoryPath(n)
		}
		for range maxProbeAttempts {
			var stat unix.Statx_t
			if err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_FORCE_SYNC, unix.STATX_MODE, &stat); err != nil {
				return err
			}
			if err := statCached(path, &stat); err != nil || n.decodeProbedPermissions(&stat) == n.newestPermissions.Load().permissions {
				return err
			}
		}
		return errDroppedPermissions
	})
}

// decodeProbedPermissions assumes that an owner outside the user namespace is the newest one of n.
func (n *node) decodeProbedPermissions(stat *unix.Statx_t) permissions {
	if newest := n.newestPermissions.Load(); stat.Uid == overflowID || stat.Gid == overflowID {
		return permissions{uint32(stat.Mode), newest.uid, newest.gid}
	}
	return permissions{uint32(stat.Mode), stat.Uid, stat.Gid}
}

// getProbeAttributes returns the last seen attributes with the newest permissions.
func (n *node) getProbeAttributes() fuse.Attr {
	attributes, newest := n.lastSeen.Load().encoded, n.newestPermissions.Load()
	attributes.Mode, attributes.Uid, attributes.Gid = newest.mode, newest.uid, newest.gid
	return attributes
}

// confirmDirectory answers a probe's LOOKUP with the entry that the kernel has.
func (f *fileSystem) confirmDirectory(parent *node, name string, out *fuse.EntryOut) fuse.Status {
	d := f.nodes.findDentry(entryKey{parent.id, name})
	if d == nil || !d.child.lastSeen.Load().mode.IsDir() || !f.nodes.addReference(d.child, out) {
		return fuse.EINTR // Unlike ENOENT, this does not invalidate the entry.
	}
	return fuse.OK
}
