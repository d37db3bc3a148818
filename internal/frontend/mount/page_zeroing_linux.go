package mount

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
)

// The thread that applies a reply to SETATTR or FALLOCATE zeroes a range of the cached pages in place. If another client has
// written there since, loads would return those zeros, and a writeback would commit them. So such bytes are not cached until
// the reply is known to be applied. A reply to COPY_FILE_RANGE discards every page that the copy touches, with all its stores.

// zeroedRange has the offsets, from start to before end, that the thread of a reply can zero.
type zeroedRange struct {
	requestOrigin
	start, end uint64
	// discardsStores is set if the thread instead removes the pages of the range without a writeback.
	discardsStores bool
}

// recordHole precedes the reply to a FALLOCATE or COPY_FILE_RANGE.
func (k *kernelInode) recordHole(hole zeroedRange) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.pendingHole = &hole
}

// getZeroedRange returns the range of the reply that may not have been applied. For SETATTR, that spans the sizes that the kernel can have.
func (k *kernelInode) getZeroedRange() (zeroed zeroedRange) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.pendingHole != nil {
		return *k.pendingHole
	}
	if reply := k.pendingSetAttr; reply != nil {
		zeroed = zeroedRange{requestOrigin: reply.requestOrigin, start: min(k.sizes.getMinimum(), k.sizeBeforeSetAttr), end: reply.size}
		for _, size := range k.sizes {
			if size.time >= reply.time {
				zeroed.end = max(zeroed.end, size.high)
			}
		}
		for _, raise := range k.pendingRaises {
			zeroed.end = max(zeroed.end, raise.size)
		}
	}
	return zeroed
}

// affectsRead reports whether r can zero a byte of data, the result of read, or discard a store into its pages.
func (r zeroedRange) affectsRead(read *pageRead, data []byte) bool {
	if r.discardsStores {
		return read.needsOwnership && r.start < read.end && read.start < r.end
	}
	start, end := max(r.start, read.start), min(r.end, read.start+uint64(len(data)))
	return start < end && slices.ContainsFunc(data[start-read.start:end-read.start], func(value byte) bool { return value != 0 })
}

// mayHaveWritablePages reports whether a mapping can store into file without a READ that has yet to arrive.
func (c *pageCache) mayHaveWritablePages(file *node) bool {
	reads, _ := file.pages.listReads() // This comes first, because the admission of a READ sets hasPages.
	return c.mappings.findPages(file.id) != nil && (len(reads) > 0 || file.pages.mayHavePages())
}

// finishZeroing precedes the reply to a FALLOCATE that zeroes hole. No READ in progress may have data from before its commit.
func (f *fileSystem) finishZeroing(file *node, hole zeroedRange) {
	if file.kernel.recordHole(hole); file.kernel.hasCachedPages.Load() {
		f.synchronizeFile(file)
	}
}

// waitForZeroing returns nil once no recorded reply can zero another client's bytes in data, or discard stores into them.
// data is the result of read, which the thread threadID has sent.
func (f *fileSystem) waitForZeroing(ctx context.Context, file *node, read *pageRead, threadID uint32, data []byte) error {
	zeroed := file.kernel.getZeroedRange()
	if zeroed.hasThread(threadID) || !zeroed.affectsRead(read, data) {
		return nil
	}
	// This mount's own stores into a zeroed range follow the reply, or overlap its call. A write from their page could not wait for the probe.
	if sinceGeneration := file.zeroingGeneration.Load(); !zeroed.discardsStores {
		state, err := f.volume.StatContent(ctx, file.id)
		if err != nil {
			return err
		}
		if hasForeignChange, err := f.volume.HasForeignChange(ctx, file.id, sinceGeneration, state); err != nil || !hasForeignChange {
			return err
		}
	}
	for deadline := time.Now().Add(setAttrTimeout); zeroed.affectsRead(read, data); zeroed = file.kernel.getZeroedRange() {
		if time.Now().After(deadline) { // The thread of the reply can be waiting for this page.
			return read.refuseLastPage(fmt.Errorf("a concurrent call of thread %d can erase the cached bytes from offset %d to %d", zeroed.threadID, zeroed.start, zeroed.end))
		}
		go f.correctStaleSize(file) // It gets the inode's lock once the reply has been applied.
		if err := periodic.Sleep(ctx, 4*probePollInterval); err != nil {
			return err
		}
	}
	return nil
}
