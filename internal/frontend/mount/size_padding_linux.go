package mount

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// At its own size of a file, the kernel ends copy_file_range, sendfile and asynchronous reads without a request. So that size is
// kept too large while the file has a follower, which is a read-only handle that has reached the end. Writers and cached pages
// need the exact size, and exclude this padding (journal/bug-known5-false-end-of-file.md).

const (
	// paddingUnit divides the padding. FIONREAD returns 32 bits, so its result does not change.
	paddingUnit = 1 << 32
	// paddingDelay spares most readers the cost of the padding. It does not apply within recentChangePeriod of another client's change.
	paddingDelay       = 100 * time.Millisecond
	recentChangePeriod = time.Minute
)

// sizePadding is the state of one file's padding. A READ into the page cache never waits for its mutex.
type sizePadding struct {
	mutex                      sync.Mutex
	followerCount, writerCount int
	// paddedSize is 0 if the padding has been removed.
	paddedSize uint64
	// needsReset is set from a SETATTR, a new mode or owner, or a writer's release until resetKernelSize.
	needsReset bool
	// pendingSeek is the last SEEK_END, until it has certainly read the kernel's size.
	pendingSeek *requestOrigin
	// useCount counts the calls of recordExactUse.
	useCount    uint64
	isScheduled bool
}

// needsPadding and allowsPadding need the mutex, as do schedulePadding and padKernelSize.
func (n *node) needsPadding() bool {
	return n.padding.followerCount > 0 && n.padding.writerCount == 0 && !n.kernel.hasCachedPages.Load()
}

func (n *node) allowsPadding() bool {
	return n.needsPadding() && !n.padding.needsReset && n.padding.pendingSeek == nil
}

func (n *node) isPadded() bool {
	n.padding.mutex.Lock()
	defer n.padding.mutex.Unlock()
	return n.padding.paddedSize != 0
}

func (p *sizePadding) addFollower(opened *openHandle) {
	if !opened.isWriter && !opened.isFollower.Swap(true) {
		p.followerCount++
	}
}

// recordReadEnd precedes the reply to a request after which the caller's next offset is end.
func (f *fileSystem) recordReadEnd(file *node, opened *openHandle, threadID uint32, end uint64) {
	p, seen := &file.padding, file.lastSeen.Load().encoded
	if opened.isWriter || end < seen.Size && !file.kernel.mayBeBelow(end+1) {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.addFollower(opened)
	if p.pendingSeek != nil && p.pendingSeek.hasThread(threadID) {
		p.pendingSeek = nil
	}
	size := seen.Size + (max(end, seen.Size)-seen.Size)/paddingUnit*paddingUnit // The file can outgrow its padding without a report.
	if p.paddedSize == 0 && time.Since(seen.ModTime()) > recentChangePeriod || !f.padKernelSize(file, size) {
		f.schedulePadding(file)
	}
}

// recordSeekToEnd precedes the fetch for a SEEK_END, whose report then removes the padding.
func (f *fileSystem) recordSeekToEnd(file *node, opened *openHandle, threadID uint32) {
	f.recordExactUse(file, func(p *sizePadding) {
		p.addFollower(opened)
		p.pendingSeek = new(newOrigin(threadID))
	})
}

// recordExactUse calls update with the mutex, to suspend the padding.
func (f *fileSystem) recordExactUse(file *node, update func(*sizePadding)) {
	file.padding.mutex.Lock()
	defer file.padding.mutex.Unlock()
	update(&file.padding)
	file.padding.useCount++
	f.schedulePadding(file)
}

// addPaddingHandle precedes the reply to an open. A writer ends the padding, because the kernel's size is the offset of an append.
func (f *fileSystem) addPaddingHandle(ctx context.Context, file *node, opened *openHandle) {
	threadID := opened.openerID
	if !opened.isWriter {
		f.recordReadEnd(file, opened, threadID, 0)
		return
	}
	f.recordExactUse(file, func(p *sizePadding) { p.writerCount++ })
	if file.isPadded() {
		_, _ = f.refreshKernelSize(ctx, file, threadID) // A write tolerates a wrong size, which the next report corrects.
		_ = f.restoreKernelSize(ctx, file, threadID)
	}
}

// removePaddingHandle precedes the release of a handle.
func (f *fileSystem) removePaddingHandle(file *node, opened *openHandle) {
	if opened.isWriter {
		f.recordExactUse(file, func(p *sizePadding) { p.writerCount, p.needsReset = p.writerCount-1, true })
	} else if opened.isFollower.Load() {
		file.padding.mutex.Lock()
		defer file.padding.mutex.Unlock()
		file.padding.followerCount--
	}
}

// schedulePadding pads the size after paddingDelay, if the file still needs that.
func (f *fileSystem) schedulePadding(file *node) {
	p := &file.padding
	if p.isScheduled || !file.needsPadding() {
		return
	}
	p.isScheduled = true
	time.AfterFunc(paddingDelay, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		var err error
		if useCount := p.useCount; file.needsPadding() && !file.allowsPadding() {
			p.mutex.Unlock()
			err = f.resetKernelSize(f.lifetime, file) // It waits for the inode's lock, which SEEK_END and SETATTR hold until they return.
			p.mutex.Lock()
			if err == nil && p.useCount == useCount+1 { // The only use was the probe's own SETATTR.
				p.needsReset, p.pendingSeek = false, nil
			}
		}
		if p.isScheduled = false; err == nil && !file.allowsPadding() {
			f.schedulePadding(file)
		} else if err == nil {
			f.padKernelSize(file, file.lastSeen.Load().encoded.Size)
		}
	})
}

// padKernelSize makes the kernel's size exceed size by a multiple of paddingUnit. It reports whether it has.
func (f *fileSystem) padKernelSize(file *node, size uint64) bool {
	p := &file.padding
	if !file.allowsPadding() || max(size, p.paddedSize) > math.MaxInt64/2 {
		return false
	}
	paddedSize := size + paddingUnit
	if paddedSize < p.paddedSize { // A notification cannot lower the size after a truncate.
		paddedSize += (p.paddedSize - paddedSize + paddingUnit - 1) / paddingUnit * paddingUnit
	}
	if paddedSize == p.paddedSize && !file.kernel.mayBeBelow(paddedSize) {
		return true
	}
	var raise *sizeRaise
	file.lowerings.runExclusively(func() { raise = file.kernel.beginRaise(newOrigin(0), paddedSize) })
	f.dropReports(file)
	// The first READ into the page cache either has set hasCachedPages, or will find the raise and undo it.
	isRaised := !file.kernel.hasCachedPages.Load() && f.prober.device.raiseSize(file.nodeID, paddedSize) == nil
	if isRaised {
		f.kernel.InodeNotify(file.nodeID, int64(paddedSize)-1, 0) // The raise has left an empty page.
		p.paddedSize = paddedSize
	}
	file.kernel.endRaise(raise, isRaised)
	return isRaised
}

// updatePadding precedes a report of attributes that were fetched after origin. It returns the size that the kernel
// must keep, or else removes the padding and returns 0. A probe removes it, because the end of a caller's lowering is not known.
func (f *fileSystem) updatePadding(file *node, origin requestOrigin, attributes *fuse.Attr) (paddedSize uint64) {
	p := &file.padding
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.paddedSize == 0 {
		return 0
	}
	if !file.kernel.hasPermissions(getPermissions(attributes)) { // A dropped report would need a probe, which a covered mount lacks.
		p.needsReset = true
		f.schedulePadding(file)
	}
	if f.padKernelSize(file, attributes.Size) {
		file.kernel.recordReport(origin, p.paddedSize, getPermissions(attributes))
		file.kernel.recordExposedSize(attributes.Size)
		return p.paddedSize
	}
	// With cached pages, reportAttributes lowers the size by a probe too.
	if file.kernel.hasCachedPages.Load() || f.lowerKernelSize(f.lifetime, file, origin.time, attributes.Size, false) == nil {
		p.paddedSize = 0
	}
	return 0
}
