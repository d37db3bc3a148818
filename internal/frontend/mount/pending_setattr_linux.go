package mount

// The kernel always applies the size in a reply to SETATTR, after an unknown delay. If that size is from before another client's
// append, it undoes the raise for a stat, and discards the stores that followed (journal/bugs/page1-setattr-lowers-size.md).

import (
	"context"

	"golang.org/x/sys/unix"
)

// maySetAttrUndoRaise reports whether a reply to SETATTR that is applied after since can leave the kernel's size below size.
func (k *kernelInode) maySetAttrUndoRaise(since logicalTime, size uint64) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return (k.pendingSetAttr != nil || k.setAttrEndTime > since) && k.sizes.getMinimum() < size
}

// repeatRaiseAfterSetAttr sets the size under the inode's lock, which the caller of SETATTR holds until it has applied its reply.
// The timeout ends the deadlock with a caller that holds the lock itself and is not known to. A caller of stat holds nothing.
func (f *fileSystem) repeatRaiseAfterSetAttr(ctx context.Context, file *node, origin requestOrigin, size uint64) {
	call, isTraced := readSystemCall(origin.threadID)
	if !isTraced || !isStatCall(call) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, loweringTimeout)
		defer cancel()
	}
	if isTraced && isLockingAttributeCall(call) || f.resetKernelSize(ctx, file) != nil {
		f.raiseSizeBesideFaults(file, origin, size)
	}
	f.dropReports(file)
}

// isStatCall reports whether call is stat(2) or one of its variants.
func isStatCall(call systemCall) bool {
	return call.number == unix.SYS_STATX || isArchitectureStat(call.number)
}

// isLockingAttributeCall reports whether call checks permissions under the inode's lock, and returns no size. It omits
// removexattr, whose number on amd64 is that of fstat64 in a 32-bit program.
func isLockingAttributeCall(call systemCall) bool {
	switch call.number {
	case unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_FSETXATTR, unix.SYS_LREMOVEXATTR, unix.SYS_FREMOVEXATTR, unix.SYS_UTIMENSAT,
		unix.SYS_SETXATTRAT, unix.SYS_REMOVEXATTRAT:
		return true
	}
	return isArchitectureTimeChange(call.number)
}
