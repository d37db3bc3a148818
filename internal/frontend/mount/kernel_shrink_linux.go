package mount

import "slices"

// A thread that lowers the kernel's size then zeroes the rest of that cached page, and then writes the page back. If
// the size is raised in between, the zeros are written back too (journal/mapped-writeback.md).

// maxPendingShrinks bounds kernelInode.pendingShrinks.
const maxPendingShrinks = 1024

// beginShrink precedes a report of size, which can lower the kernel's. It ends the thread's previous one.
func (k *kernelInode) beginShrink(threadID uint32, size uint64) {
	k.endShrink(threadID)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.exceedsSince(size, k.getSetAttrTime()) {
		kept := k.pendingShrinks[max(len(k.pendingShrinks)+1-maxPendingShrinks, 0):]
		k.pendingShrinks = slices.Concat(kept, []sizeReply{{newOrigin(threadID), size}})
	}
}

// endShrink notes that a thread has applied its last report.
func (k *kernelInode) endShrink(threadID uint32) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.pendingShrinks = slices.DeleteFunc(k.pendingShrinks, func(r sizeReply) bool { return r.hasThread(threadID) })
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
