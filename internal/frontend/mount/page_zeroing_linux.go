package mount

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
)

// The thread that applies a reply to SETATTR or FALLOCATE zeroes a range of the cached pages in place. If another client has
// written there since, loads would return those zeros, and a writeback would commit them. So a READ of such bytes waits until
// the reply is known to be applied.

// pageLockTimeout is how long a READ waits for a thread that is in an uninterruptible sleep, as it is while it waits for that READ's page.
const pageLockTimeout = 20 * time.Millisecond

// zeroedRange has the offsets, from start to before end, that the thread of a reply can zero.
type zeroedRange struct {
	requestOrigin
	start, end uint64
	// isEvicting is set while the handler drops the file's pages before its reply.
	isEvicting bool
	// call is the thread's system call, or nil if it is unknown. Only a reply to FALLOCATE has it.
	call *caller.SystemCall
}

// inspectThread returns the state of the thread of r. isInCall is false if it is known not to be blocked in r.call,
// and hasReturned is set if it is blocked in another call or has exited.
func (r zeroedRange) inspectThread() (state byte, isInCall, hasReturned bool) {
	if state = caller.ReadThreadState(r.threadID); r.call == nil {
		return state, true, false
	}
	call, isBlocked := caller.PollSystemCall(r.threadID)
	return state, isBlocked && call == *r.call, isBlocked && call != *r.call || caller.HasExited(r.threadID)
}

// recordHole precedes the reply to a FALLOCATE that zeroes hole.
func (k *kernelInode) recordHole(hole *zeroedRange) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.pendingHole = hole
}

// confirmHole notes that the reply to the FALLOCATE of origin has been applied.
func (k *kernelInode) confirmHole(origin requestOrigin) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.pendingHole != nil && k.pendingHole.requestOrigin == origin {
		k.pendingHole = nil
	}
}

func (k *kernelInode) hasPendingHole() bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.pendingHole != nil
}

// getZeroedRange returns the range of the reply that may not have been applied. For SETATTR, that spans the sizes that the kernel can have.
// It omits a truncate, whose thread waits for the page of every READ that it has held back.
func (k *kernelInode) getZeroedRange() (zeroed zeroedRange) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.pendingHole != nil {
		return *k.pendingHole
	}
	if reply := k.pendingSetAttr; reply != nil && !k.isTruncatePending {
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

// affectsRead reports whether r can zero a byte of data, the result of read.
func (r zeroedRange) affectsRead(read *pageRead, data []byte) bool {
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
	evicted := hole
	evicted.isEvicting = true
	if file.kernel.recordHole(&evicted); file.kernel.hasCachedPages.Load() {
		f.synchronizeFile(file)
	}
	if call, isTraced := caller.ReadSystemCall(hole.threadID); isTraced {
		hole.call = &call
	}
	file.kernel.recordHole(&hole)
}

// hasForeignChangeSinceZeroing reports whether another client can have written bytes that the last SETATTR or FALLOCATE zeroes.
func (f *fileSystem) hasForeignChangeSinceZeroing(ctx context.Context, file *node) (bool, error) {
	sinceGeneration := file.zeroingGeneration.Load()
	current, err := f.volume.StatContent(ctx, file.id)
	if err != nil {
		return false, err
	}
	return f.volume.HasForeignChange(ctx, file.id, sinceGeneration, current)
}

// mayWaitForHole reports whether a later READ can wait for the reply to a FALLOCATE. After an error, that READ repeats the lookup.
func (f *fileSystem) mayWaitForHole(ctx context.Context, file *node) bool {
	if !file.kernel.hasPendingHole() {
		return false
	}
	hasForeignChange, err := f.hasForeignChangeSinceZeroing(ctx, file)
	return err == nil && hasForeignChange
}

// waitForZeroing returns nil once no recorded reply can zero another client's bytes in data.
// data is the result of read, which the thread threadID has sent. If the reply's thread waits for that READ, a refusal would
// give SIGBUS, so the pages are served for loads only, and dropped once the reply is applied.
func (f *fileSystem) waitForZeroing(ctx context.Context, file *node, read *pageRead, threadID uint32, data []byte) error {
	zeroed := file.kernel.getZeroedRange()
	if read.isLoadOnly = false; zeroed.hasThread(threadID) || !zeroed.affectsRead(read, data) {
		return nil
	}
	// This mount's own stores into a zeroed range follow the reply, or overlap its call. A write from their page could not wait for the probe.
	if hasForeignChange, err := f.hasForeignChangeSinceZeroing(ctx, file); err != nil || !hasForeignChange {
		return err
	}
	for startTime := time.Now(); zeroed.affectsRead(read, data); zeroed = file.kernel.getZeroedRange() {
		state, isInCall, hasReturned := zeroed.inspectThread()
		if hasReturned {
			file.kernel.confirmHole(zeroed.requestOrigin)
			continue
		}
		if elapsed := time.Since(startTime); zeroed.isEvicting || state == 'D' && isInCall && elapsed > pageLockTimeout || elapsed > setAttrTimeout {
			if state == 'R' && !zeroed.isEvicting {
				return read.refuseLastPage(fmt.Errorf("a concurrent call of thread %d can erase the cached bytes from offset %d to %d", zeroed.threadID, zeroed.start, zeroed.end))
			}
			read.isLoadOnly = true
			go func() {
				_ = f.resetKernelSize(f.lifetime, file) // After a failure, the pages are dropped without the wait.
				f.kernel.InodeNotify(file.nodeID, int64(read.start), int64(read.end-read.start))
			}()
			return nil
		}
		go f.correctStaleSize(file) // It gets the inode's lock once the reply has been applied.
		if err := periodic.Sleep(ctx, 4*probePollInterval); err != nil {
			return err
		}
	}
	return nil
}
