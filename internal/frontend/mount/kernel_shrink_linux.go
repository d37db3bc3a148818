package mount

import "slices"

// A thread that lowers the kernel's size then zeroes the rest of that cached page, and then writes the page back. If
// the size is raised in between, the zeros are written back too (journal/mapped-writeback.md).

// maxPendingShrinks bounds kernelInode.pendingShrinks.
const maxPendingShrinks = 1024

// beginReport precedes a report of size, and ends the thread's previous one. If mustDrop is set, the report could
// zero a cached page, and the caller must make the kernel drop it.
func (k *kernelInode) beginReport(threadID uint32, size uint64) (mustDrop bool) {
	k.endShrink(threadID)
	k.mutex.Lock()
	mayLower := k.exceedsSince(size, k.getSetAttrTime())
	k.mutex.Unlock()
	if mayLower && !k.hasCachedPages.Load() {
		k.beginShrink(threadID, size) // The first page can be read before the thread applies the report.
		return false
	}
	return mayLower
}

// beginShrink precedes a report of size that can change the kernel's.
func (k *kernelInode) beginShrink(threadID uint32, size uint64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	kept := k.pendingShrinks[max(len(k.pendingShrinks)+1-maxPendingShrinks, 0):]
	k.pendingShrinks = slices.Concat(kept, []sizeReply{{newOrigin(threadID), size}})
}

// endShrink notes that a thread has applied its last report.
func (k *kernelInode) endShrink(threadID uint32) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.pendingShrinks = slices.DeleteFunc(k.pendingShrinks, func(r sizeReply) bool { return r.hasThread(threadID) })
}

// getStableSize returns the offset below which no recorded reply can zero or remove a cached page. A reply to SETATTR that raises
// the size then does that from the old size on, in Linux 7.3. So a probe that reads the new size does not raise the result.
func (k *kernelInode) getStableSize() uint64 {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.pendingSetAttr != nil {
		return min(k.sizes.getMinimum(), k.sizeBeforeSetAttr)
	}
	return k.sizes.getMinimum()
}

// listPendingShrinks returns the sizes past which a thread can have zeroed a page that is still cached.
func (k *kernelInode) listPendingShrinks() []sizeReply {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	shrinks := slices.Clone(k.pendingShrinks)
	if k.pendingSetAttr != nil {
		shrinks = append(shrinks, *k.pendingSetAttr)
	}
	return shrinks
}
