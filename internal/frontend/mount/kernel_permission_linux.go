package mount

// No request follows the kernel's check for access or chdir, or a refusal. So GETATTR, which precedes each check and
// whose reply can be dropped, first gives the kernel a changed mode or owner (journal/stale-names.md#a-permission-check-uses-an-old-mode).

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
)

var errDroppedPermissions = fmt.Errorf("the kernel dropped the permissions of the inode %d times", maxProbeAttempts)

// applyPermissions gives the kernel the newest permissions of n. If it cannot reach the inode, it relies on the
// reply, unless isDropped says that the kernel will not apply that, or the call of threadID is only a check.
func (f *fileSystem) applyPermissions(ctx context.Context, n *node, threadID uint32, isDropped bool) error {
	isRegular := n.lastSeen.Load().mode.IsRegular() // The kernel always checks its execute bits.
	if !isDropped && (n.newestPermissions.Load().changeCount == 0 || !isRegular && !needsPermissionChecks(f.options)) {
		return nil
	}
	n.permissionMutex.Lock() // Concurrent probes would make the kernel drop each other's replies.
	defer n.permissionMutex.Unlock()
	var err error
	if isRegular {
		if err = f.applyFilePermissions(ctx, n); isDropped {
			return err
		}
	} else if changeCount := n.newestPermissions.Load().changeCount; changeCount > n.probedChangeCount {
		ctx, cancel := context.WithTimeout(f.lifetime, probeTimeout) // Other callers rely on this probe too.
		defer cancel()
		if err = waitForProbe(ctx, f.startPermissionProbe(n, threadID)); err == nil || ctx.Err() != nil {
			n.probedChangeCount = changeCount
		}
	}
	if err != nil && mayBeCheckingPermission(ctx, threadID) {
		return errnoError(unix.ESTALE)
	}
	return nil
}

// mayBeCheckingPermission reports whether a thread may be in a call whose check no later request lets the mount repeat.
func mayBeCheckingPermission(ctx context.Context, threadID uint32) bool {
	call, ok := caller.WaitForSystemCall(ctx, threadID)
	switch call.Number {
	case unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2, unix.SYS_CHDIR, unix.SYS_FCHDIR:
		return true
	}
	return !ok || caller.IsArchitectureAccess(call.Number)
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
func (f *fileSystem) startPermissionProbe(n *node, callerID uint32) <-chan error {
	lookup := func(out *fuse.EntryOut) bool { return f.nodes.addReference(n, out) }
	return f.prober.startProbe(lookup, func(path string) error {
		threadID := uint32(unix.Gettid())
		f.prober.permissionThreads.Store(threadID, nil)
		defer f.prober.permissionThreads.Delete(threadID)
		if !n.lastSeen.Load().mode.IsDir() {
			return n.refreshPermissions(path)
		}
		// Unlike the directory's path, this one exists only in the mount.
		err := statCached(filepath.Dir(path), new(unix.Statx_t))
		if err == nil {
			err = n.refreshPermissions(filepath.Dir(filepath.Dir(path)) + f.nodes.getDirectoryPath(n))
		}
		if err != nil && slices.ContainsFunc(f.listCallerPaths(n, callerID), func(path string) bool { return n.refreshPermissions(path) == nil }) {
			return nil
		}
		return err
	})
}

// refreshPermissions makes the kernel fetch the attributes of n, which path must lead to, until it has the newest permissions.
func (n *node) refreshPermissions(path string) error {
	for range maxProbeAttempts {
		var stat unix.Statx_t
		if err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_FORCE_SYNC, unix.STATX_MODE, &stat); err != nil {
			return err
		}
		if stat.Ino != n.inodeNumber {
			return fmt.Errorf("the path leads to inode %d, expected %d", stat.Ino, n.inodeNumber)
		}
		if err := statCached(path, &stat); err != nil || n.decodeProbedPermissions(&stat) == n.newestPermissions.Load().permissions {
			return err
		}
	}
	return errDroppedPermissions
}

// listCallerPaths returns the paths to directory from the working directory, root and descriptors of a thread.
func (f *fileSystem) listCallerPaths(directory *node, threadID uint32) (paths []string) {
	relativePaths := map[uint64]string{directory.inodeNumber: ""}
	for _, d := range f.nodes.listPathDentries(directory) {
		if path, isAncestor := strings.CutPrefix(f.nodes.getDirectoryPath(directory), f.nodes.getDirectoryPath(d.parent)+"/"); isAncestor {
			relativePaths[d.parent.inodeNumber] = "/" + path
		}
	}
	links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", threadID))
	for _, link := range append(links, fmt.Sprintf("/proc/%d/cwd", threadID), fmt.Sprintf("/proc/%d/root", threadID)) {
		var stat unix.Statx_t
		if statCached(link, &stat) != nil || stat.Dev_major != 0 || stat.Dev_minor != f.prober.connectionID.Load() {
			continue
		}
		if path, ok := relativePaths[stat.Ino]; ok {
			paths = append(paths, link+path)
		}
	}
	return paths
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
