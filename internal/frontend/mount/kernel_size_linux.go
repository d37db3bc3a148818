package mount

import (
	"context"
	"errors"
	"fmt"
	"math"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// The kernel uses its own size of a file for mappings, sendfile, SEEK_END and a stat during an extension, and it can
// drop the size in a reply. This file corrects that size before the reply, so that no result depends on the drop.

const (
	// maxProbeAttempts bounds the probes for one request, which concurrent replies can each defeat.
	maxProbeAttempts = 100
	// maxFaultProbeAttempts replaces it for a page fault, which then does without the lower size.
	maxFaultProbeAttempts = 10
	// probePollInterval, times the attempt's number, is the delay between two probes.
	probePollInterval = 500 * time.Microsecond
)

func getPermissions(attributes *fuse.Attr) permissions {
	return permissions{attributes.Mode, attributes.Uid, attributes.Gid}
}

// reportAttributes precedes a reply with attributes that were fetched after origin. The kernel's size is then at
// least theirs, unless isCapped is set, for a concurrent fetch or truncate that gave a smaller one.
// isDropped is set if the kernel will not apply the reply.
func (f *fileSystem) reportAttributes(n *node, origin requestOrigin, attributes *fuse.Attr) (isDropped, isCapped bool) {
	if !attributes.IsRegular() {
		return false, false
	}
	isDropped = n.kernel.recordReport(origin, attributes.Size, getPermissions(attributes))
	if isDropped {
		f.dropReports(n)
	} else if n.kernel.beginReport(origin.threadID, attributes.Size) {
		// A dropped page is not zeroed, even in a pipe. And unlike the caller's thread, a probe is known to end.
		f.synchronizeFile(n)
		_ = f.lowerKernelSize(f.lifetime, n, origin.time, attributes.Size, false) // A call that needs the lower size repeats this.
		isDropped = true
	}
	reachedSize, isRaised := f.raiseKernelSize(n, origin, attributes.Size)
	n.confirmSizeGeneration()
	n.kernel.recordWaitingThread(origin.threadID)
	return isRaised || isDropped, reachedSize < attributes.Size
}

// confirmSizeGeneration updates sizeGeneration, if the kernel's size cannot fall below the last seen one.
func (n *node) confirmSizeGeneration() {
	if seen := n.lastSeen.Load(); n.kernel.getStableSize() >= seen.encoded.Size {
		n.sizeGeneration.Store(seen.generation)
	}
}

// dropReports makes the kernel ignore the attributes in its unfinished requests for a file.
func (f *fileSystem) dropReports(file *node) { f.kernel.InodeNotify(file.nodeID, -1, 0) }

// raiseKernelSize makes the kernel's size at least one that was fetched after origin, or the ceiling if that is lower.
// isRaised is set if it had to act.
func (f *fileSystem) raiseKernelSize(file *node, origin requestOrigin, size uint64) (reachedSize uint64, isRaised bool) {
	if !file.kernel.mayBeBelow(size) {
		mayHaveOldPage := file.kernel.raiseCount.Load() > 0 && file.kernel.hasCachedPages.Load()
		if mayHaveOldPage {
			f.synchronizeFile(file)
		}
		return size, mayHaveOldPage
	}
	file.kernel.raiseCount.Add(1)
	defer file.kernel.raiseCount.Add(-1)
	f.synchronizeFile(file) // The last cached page has zeros past the old size.
	return f.notifySize(file, origin, size), true
}

// notifySize is the rest of raiseKernelSize, once the pages have been dropped. The kernel sets the size before it waits for a locked page.
func (f *fileSystem) notifySize(file *node, origin requestOrigin, size uint64) (reachedSize uint64) {
	var oldSize uint64
	var raise *sizeRaise
	file.lowerings.runExclusively(func() { oldSize, raise = file.kernel.getMinimumSize(), file.kernel.beginRaise(origin, size) })
	f.dropReports(file)
	var err error
	if raise.size > 0 {
		err = f.prober.device.raiseSize(file.nodeID, raise.size)
	}
	file.kernel.endRaise(raise, err == nil)
	// The notification leaves an empty page, which sendfile would fill and use without noticing that it is dropped.
	// The old last page can have been read again, too.
	f.kernel.InodeNotify(file.nodeID, min(int64(oldSize), int64(raise.size)-1), 0)
	if err != nil && !errors.Is(err, syscall.ENOENT) && f.lifetime.Err() == nil {
		f.logger.Error("raising the kernel's size failed", "file", file.id, "error", err)
	}
	return raise.size
}

// limitToKernelSize returns the lesser of end and the kernel's size, or a lower bound if that cannot be read.
func (f *fileSystem) limitToKernelSize(ctx context.Context, file *node, end uint64) uint64 {
	if !file.kernel.mayBeBelow(end) {
		return end
	}
	size, err := f.readKernelSize(ctx, file)
	if err != nil {
		size = file.kernel.getMinimumSize()
	}
	return min(end, size)
}

// refreshKernelSize raises the kernel's size to that of the file.
func (f *fileSystem) refreshKernelSize(ctx context.Context, file *node, threadID uint32) error {
	origin := newOrigin(threadID)
	info, err := f.volume.Stat(ctx, file.id)
	if err == nil {
		f.reportAttributes(file, origin, new(encodeAttributes(file.owner.applyTo(info))))
	}
	return err
}

// restoreKernelSize precedes the reply to an open or a lock. It resets a size that a raise cannot correct.
// The reset also confirms a hole. A fault cannot wait for that if its thread holds the inode's lock, as in a write from a mapping.
func (f *fileSystem) restoreKernelSize(ctx context.Context, file *node, threadID uint32) error {
	defer file.confirmSizeGeneration()
	if !file.kernel.needsReset() && !f.mayWaitForHole(ctx, file) || f.resetKernelSize(ctx, file) == nil {
		return nil
	}
	// Only the calls that need a lower size have to fail, in lowerKernelSize.
	return f.refreshKernelSize(ctx, file, threadID)
}

// errOutdatedSize asks the caller of lowerKernelSize to fetch the size again.
var errOutdatedSize = errors.New("a larger size was recorded during the request")

// errSizeDropped means that the kernel has applied no probe of lowerKernelSize.
var errSizeDropped = errors.New("the kernel dropped the size of the file")

// retryOutdatedSize repeats attempt while it fails with errOutdatedSize.
func retryOutdatedSize(maxAttempts int, attempt func() error) (err error) {
	for range maxAttempts {
		if err = attempt(); !errors.Is(err, errOutdatedSize) {
			break
		}
	}
	return err
}

// lowerKernelSize makes the kernel's size at most one that was fetched after since. A request that holdsPages
// locked cannot wait for the probe that sets the size, since that waits for those pages next.
func (f *fileSystem) lowerKernelSize(ctx context.Context, file *node, since logicalTime, size uint64, holdsPages bool) error {
	return f.lowerKernelSizeWithLimit(ctx, file, since, size, holdsPages, maxProbeAttempts)
}

func (f *fileSystem) lowerKernelSizeWithLimit(ctx context.Context, file *node, since logicalTime, size uint64, holdsPages bool, maxAttempts int) error {
	file.kernel.recordCeiling(since, size)
	if !file.kernel.mayExceed(size, 0) {
		return nil
	}
	if file.kernel.hasGrownSince(size, since) {
		return errOutdatedSize
	}
	release := func() {}
	defer func() { release() }()
	for attempt := range time.Duration(maxAttempts) {
		readTime := advanceClock()
		kernelSize, err := f.readKernelSize(ctx, file)
		switch {
		case err != nil:
			return err
		case file.kernel.mayExceed(size, since):
			return errOutdatedSize
		case kernelSize <= size:
			return nil
		case attempt == 0:
			release = f.cache.excludeLastPage(ctx, file, size)
		}
		time.Sleep(attempt * probePollInterval) // The kernel drops every size during a truncate.
		timeout := probeTimeout
		if holdsPages || file.kernel.hasCachedPages.Load() { // The READs that are held back have locked pages too.
			timeout = (attempt + 1) * probePollInterval
		}
		f.offerAttributes(ctx, file, timeout, func() (uint64, bool) { return size, file.kernel.recordLowering(since, readTime, size) })
	}
	return fmt.Errorf("%w %d times", errSizeDropped, maxAttempts)
}

// prepareSeekToEnd follows reportAttributes for SEEK_END, which returns the kernel's size whatever the reply says.
func (f *fileSystem) prepareSeekToEnd(ctx context.Context, file *node, origin requestOrigin, size uint64) error {
	return f.lowerKernelSize(ctx, file, origin.time, max(size, file.kernel.getSizeFetchedSince(origin.time)), false)
}

// finishExtension precedes the reply to FALLOCATE or COPY_FILE_RANGE. end is 0 unless the file now reaches there.
// It raises the size at once, because stat returns no larger one until the kernel has applied the reply. No ceiling
// limits that raise: the reply would do the rest, and in Linux 7.3 that of FALLOCATE would then zero the added bytes in the cache.
func (f *fileSystem) finishExtension(file *node, end uint64) {
	f.raiseKernelSize(file, requestOrigin{time: math.MaxUint64}, end)
	f.finishWrite(file, end, false)
}

// finishDirectWrite is finishWrite for a WRITE that is no writeback.
func (f *fileSystem) finishDirectWrite(file *node, threadID uint32, end uint64, mayBeAppend bool) {
	file.kernel.recordWriter(threadID)
	// The writer holds the inode's lock, so no truncate is in progress.
	file.hasLostCapability.Store(false)
	file.kernel.takeAnnouncement(threadID)
	f.finishWrite(file, end, mayBeAppend)
}

// finishWrite precedes the reply to a request that has written up to end, or has failed if that is 0.
func (f *fileSystem) finishWrite(file *node, end uint64, mayBeAppend bool) {
	for isRecorded := false; !isRecorded; {
		isRecorded = file.kernel.recordWrite(f.dropLastPage(file, end), mayBeAppend)
	}
}

// finishSetAttr precedes the reply to SETATTR, whose size it may raise. It gives the kernel that size first, because
// a reply that changes it also zeroes the cached bytes past the lower of the two sizes, which sendfile or a mapping may be using.
func (f *fileSystem) finishSetAttr(file *node, origin requestOrigin, out *fuse.Attr, isTruncate bool) {
	for isRecorded, isFirst := false, true; !isRecorded; isFirst = false {
		size := out.Size
		if !isTruncate { // The kernel suspends writeback during a truncate, so a dirty page would block this.
			f.setSizeBeforeReply(file, origin, size, isFirst)
		}
		// The reply undoes a raise that precedes its application. The end of that is known only for resetKernelSize.
		file.lowerings.addToCount(1)
		if isFirst && !isTruncate && file.kernel.hasCachedPages.Load() {
			size = file.kernel.limitToCeiling(origin, size) // A newer READ has filled its page with zeros from there.
		}
		if raisedSize := file.kernel.getPendingRaiseSize(); raisedSize > size && !isTruncate && file.kernel.hasCachedPages.Load() {
			out.Size = raisedSize
		} else {
			out.Size = file.kernel.recordSetAttr(origin, size, getPermissions(out), isTruncate)
		}
		if isRecorded = out.Size == size; !isRecorded || !f.prober.resettingThreads.CompareAndSwap(origin.threadID, false, true) {
			file.lowerings.addToCount(-1)
		}
	}
}

// setSizeBeforeReply gives the kernel a size that was fetched after origin, or a lower ceiling if appliesCeiling is set.
// It repeats that if a READ has changed the size or the ceiling while it waited for a locked page.
func (f *fileSystem) setSizeBeforeReply(file *node, origin requestOrigin, size uint64, appliesCeiling bool) {
	for range maxFaultProbeAttempts {
		raiseOrigin := origin
		if !appliesCeiling {
			raiseOrigin = newOrigin(origin.threadID)
		}
		if f.raiseKernelSize(file, raiseOrigin, size); !file.kernel.hasCachedPages.Load() {
			return
		}
		if file.kernel.mayExceed(size, 0) {
			f.kernel.InodeNotify(file.nodeID, int64(size), 0)
			_ = f.lowerKernelSize(f.lifetime, file, origin.time, size, false) // Otherwise the reply lowers it.
		}
		if !file.kernel.mayBeBelow(size) || appliesCeiling && !file.kernel.mayBeBelow(file.kernel.limitToCeiling(origin, size)) {
			return
		}
	}
}

// dropLastPage precedes a reply that can raise the kernel's size to size, and so expose the zeros that fill the
// last cached page. It returns the range from the old size to size, with the time before the drop.
func (f *fileSystem) dropLastPage(file *node, size uint64) sizeRange {
	exposed := sizeRange{time: advanceClock(), low: file.kernel.getMinimumSize(), high: size}
	if exposed.low < size && file.kernel.hasCachedPages.Load() {
		f.kernel.InodeNotify(file.nodeID, int64(exposed.low), 0)
	}
	return exposed
}
