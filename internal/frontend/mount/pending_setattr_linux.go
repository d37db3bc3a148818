package mount

// The kernel always applies the size in a reply to SETATTR, after an unknown delay. If that size is from before another client's
// append, it undoes the raise for a stat, and discards the stores that followed (journal/bug-page1-setattr-lowers-size.md).

import "context"

// maySetAttrUndoRaise reports whether a reply to SETATTR that is applied after since can leave the kernel's size below size.
func (k *kernelInode) maySetAttrUndoRaise(since logicalTime, size uint64) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return (k.pendingSetAttr != nil || k.setAttrEndTime > since) && k.sizes.getMinimum() < size
}

// repeatRaiseAfterSetAttr sets the size under the inode's lock, which the caller of SETATTR holds until it has applied its reply.
// The timeout ends the deadlock with a caller that holds the lock itself, as in setxattr.
func (f *fileSystem) repeatRaiseAfterSetAttr(ctx context.Context, file *node, origin requestOrigin, size uint64) {
	ctx, cancel := context.WithTimeout(ctx, loweringTimeout)
	defer cancel()
	if f.resetKernelSize(ctx, file) != nil {
		f.raiseKernelSize(file, origin, size)
	}
	f.dropReports(file)
}
