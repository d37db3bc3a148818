package mount

// The kernel always applies the size in a reply to SETATTR, after an unknown delay. If that size is from before another client's
// append, it undoes the raise for a stat, and discards the stores that followed (journal/bug-page1-setattr-lowers-size.md).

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
// The timeout ends the deadlock with a caller that holds the lock itself, as in setxattr. A caller of stat holds nothing.
func (f *fileSystem) repeatRaiseAfterSetAttr(ctx context.Context, file *node, origin requestOrigin, size uint64) {
	if !isInStatCall(origin.threadID) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, loweringTimeout)
		defer cancel()
	}
	if f.resetKernelSize(ctx, file) != nil {
		f.raiseKernelSize(file, origin, size)
	}
	f.dropReports(file)
}

// isInStatCall reports whether a thread is known to be in stat(2) or one of its variants.
func isInStatCall(threadID uint32) bool {
	call, isTraced := readSystemCall(threadID)
	return isTraced && (call.number == unix.SYS_STATX || isArchitectureStat(call.number))
}
