package mount

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// The kernel checks permissions against its own inode. It drops a reply with a new mode or owner if an older reply
// arrives first. So the mount repeats the checks on each node whose permissions it has seen change.

const modifyDirectoryAccess = unix.W_OK | unix.X_OK

// permissionRecord has the newest mode and owner in any reply for a node.
type permissionRecord struct {
	permissions
	// attributeVersion orders the changes of one Raft entry, which share a changeIndex.
	changeIndex, attributeVersion uint64
	// changeCount counts the changes of the permissions that the mount has seen.
	changeCount uint64
}

func (n *node) recordPermissions(reported permissions, changeIndex, attributeVersion uint64) {
	for {
		old := n.newestPermissions.Load()
		if old != nil && (old.changeIndex > changeIndex || old.changeIndex == changeIndex && old.attributeVersion >= attributeVersion) {
			return
		}
		next := &permissionRecord{permissions: reported, changeIndex: changeIndex, attributeVersion: attributeVersion}
		if old != nil {
			if next.changeCount = old.changeCount; old.permissions != reported {
				next.changeCount++
			}
		}
		if n.newestPermissions.CompareAndSwap(old, next) {
			return
		}
	}
}

// recheckPermission fails with EACCES if the kernel has granted required by outdated permissions.
func (f *fileSystem) recheckPermission(n *node, user fuse.Caller, required fs.FileMode) error {
	newest := n.newestPermissions.Load()
	if newest.changeCount == 0 || !needsPermissionChecks(f.options) {
		return nil
	}
	err := checkPermission(namespace.Info{Mode: decodeMode(newest.mode), UID: newest.uid, GID: newest.gid}, user, required)
	if errors.Is(err, errnoError(syscall.ESTALE)) {
		return nil
	}
	return err
}

// hasCapability reports whether caller is root or has an effective capability.
func hasCapability(user fuse.Caller, capability int) bool {
	return user.Uid == 0 || caller.ReadStatusField(user.Pid, "CapEff", 16)&(1<<capability) != 0
}

// recheckAttributeChange fails if the kernel has allowed a chmod, chown or utimes by outdated permissions.
func (f *fileSystem) recheckAttributeChange(n *node, in *fuse.SetAttrIn, change namespace.AttributeChange) error {
	newest := n.newestPermissions.Load()
	if newest.changeCount == 0 || !needsPermissionChecks(f.options) {
		return nil
	}
	isOwner, isChown := in.Caller.Uid == newest.uid, change.UID != nil || change.GID != nil
	if isChown && (!isOwner || change.UID != nil && *change.UID != newest.uid) && !hasCapability(in.Caller, unix.CAP_CHOWN) {
		return errnoError(syscall.EPERM)
	}
	// A chown or truncate can carry a mode or time that its caller did not ask for.
	if isOwner || isChown || in.Valid&fuse.FATTR_SIZE != 0 || change == (namespace.AttributeChange{}) || hasCapability(in.Caller, unix.CAP_FOWNER) {
		return nil
	}
	const currentTimes = fuse.FATTR_ATIME_NOW | fuse.FATTR_MTIME_NOW
	if in.Valid&currentTimes == currentTimes {
		return f.recheckPermission(n, in.Caller, unix.W_OK)
	}
	return errnoError(syscall.EPERM)
}

// recheckStickyBit fails with EPERM if the sticky bit of parent forbids caller to remove or replace name.
func (f *fileSystem) recheckStickyBit(ctx context.Context, parent *node, name string, user fuse.Caller) error {
	directory := parent.newestPermissions.Load()
	if directory.mode&syscall.S_ISVTX == 0 || user.Uid == directory.uid || hasCapability(user, unix.CAP_FOWNER) {
		return nil
	}
	info, err := f.volume.Lookup(ctx, parent.id, name)
	if errors.Is(err, errcode.NotFound) {
		return nil
	}
	if err == nil && f.options.Owner.applyTo(info).UID != user.Uid {
		return errnoError(syscall.EPERM)
	}
	return err
}

// getOpenAccess returns the access that open(2) with flags needs.
func getOpenAccess(flags uint32) (required fs.FileMode) {
	const executeFlag = 0x20 // __FMODE_EXEC
	if flags&executeFlag != 0 {
		return unix.X_OK
	}
	if flags&syscall.O_ACCMODE != syscall.O_WRONLY {
		required |= unix.R_OK
	}
	if isOpenForWriting(flags) {
		required |= unix.W_OK
	}
	return required
}

// checkPermission repeats the kernel's check for the access bits in required. The result is ESTALE if that
// depends on a capability of the caller, or on groups that the mount cannot see.
func checkPermission(info namespace.Info, user fuse.Caller, required fs.FileMode) error {
	isOwnerPermitted, isGroupPermitted, isPermitted := info.Mode>>6&required == required, info.Mode>>3&required == required, info.Mode&required == required
	switch {
	case user.Uid == 0:
		isPermitted = true
	case user.Uid == info.UID:
		isPermitted = isOwnerPermitted
	case user.Gid == info.GID:
		isPermitted = isGroupPermitted
	case isGroupPermitted != isPermitted:
		groups, isVisible := caller.ReadStatusLine(user.Pid, "Groups")
		if !isVisible {
			return errnoError(syscall.ESTALE)
		}
		if slices.Contains(strings.Fields(groups), strconv.FormatUint(uint64(info.GID), 10)) {
			isPermitted = isGroupPermitted
		}
	}
	switch {
	case isPermitted:
		return nil
	case caller.ReadStatusField(user.Pid, "CapEff", 16)&(1<<unix.CAP_DAC_OVERRIDE|1<<unix.CAP_DAC_READ_SEARCH) != 0:
		return errnoError(syscall.ESTALE)
	}
	return errnoError(syscall.EACCES)
}
