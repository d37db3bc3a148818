package mount

import (
	"slices"
	"sync"
	"sync/atomic"
)

// maxAnnouncements bounds kernelInode.announcements.
const maxAnnouncements = 1024

// requestOrigin is the thread of a request, and a time that precedes everything that the request observes.
type requestOrigin struct {
	// threadID is 0 if the thread is outside the mount's PID namespace.
	threadID uint32
	time     logicalTime
}

func newOrigin(threadID uint32) requestOrigin { return requestOrigin{threadID, advanceClock()} }

func (o requestOrigin) hasThread(threadID uint32) bool {
	return threadID != 0 && threadID == o.threadID
}

// kernelInode is what the mount knows of the kernel's inode of a regular file. It makes no system call.
//
// The calling thread applies a reply after an unknown delay, so the kernel's size is known only as a set. A value
// leaves the set when one of these rules excludes it, and never because time has passed (journal/kernel-inode.md):
//
//   - The size in a report, which is a reply with an entry or to GETATTR, is dropped if another reply or a
//     notification has changed the inode since the request was built.
//   - WRITE, FALLOCATE and COPY_FILE_RANGE raise the size to their end, and SETATTR always sets it.
//   - Those four requests and SEEK_END hold the inode's lock until they have applied their reply. Only writes
//     that end within the size share it.
type kernelInode struct {
	// hasCachedPages is set by the first READ into the page cache.
	hasCachedPages atomic.Bool
	// raiseCount counts the raises that have not yet dropped the old last page.
	raiseCount atomic.Int32

	mutex sync.Mutex
	// sizes has every value that the size has now, or can get from a recorded reply.
	sizes sizeSet
	// formerSizes has the values that the holder of the inode's lock can have read before they left sizes, with
	// the time at which they left.
	formerSizes sizeSet
	// pendingRaises has the notifications that may not have been applied.
	pendingRaises  []*sizeRaise
	lastRaisedSize uint64
	// pendingShrinks has the reports that can lower the size, until they have certainly been applied.
	pendingShrinks []sizeReply
	// pendingSetAttr is the last reply to SETATTR, until it has certainly been applied.
	pendingSetAttr    *sizeReply
	isTruncatePending bool
	// sizeBeforeSetAttr is the lowest size to which the kernel can have applied pendingSetAttr.
	sizeBeforeSetAttr uint64
	// pendingHole is the last reply to a FALLOCATE that zeroes a range, until it has certainly been applied.
	pendingHole *zeroedRange
	// pendingWriteEnds spans the ends of the writes that may not have been applied. Its high is 0 if there are none.
	pendingWriteEnds sizeRange
	// sizeBeforeWrite is the lowest size until the last write is applied, or nil once it certainly is.
	sizeBeforeWrite *sizeReply
	// confirmationTime is when a reply or a reached raise last stopped being pending.
	confirmationTime logicalTime
	// ceiling limits the sizes of all fetches that began before its time. It is from a truncate or a newer fetch.
	ceiling sizeReply
	// lastReport is the last one that was not outdated.
	lastReport sizeReply
	// waitingThread was in a request, and so not in a write, at its time.
	waitingThread requestOrigin
	// mismatchTime, unless 0, is when the size was last found to be possibly too large, or to have a raise
	// that a reply to SETATTR can undo.
	mismatchTime logicalTime

	// permissions are those that the kernel certainly has, or zero.
	permissions permissions
	// announcements has the thread of each read of capabilityAttribute that no change has followed yet.
	announcements []uint32
	// capabilityRemoverID is the thread that has set node.hasLostCapability. If it is killed, no SETATTR follows.
	capabilityRemoverID atomic.Uint32
}

type sizeReply struct {
	requestOrigin
	size uint64
}

// permissions are the attributes that the kernel's access checks use.
type permissions struct{ mode, uid, gid uint32 }

// recordReport precedes a report of a size that was fetched after origin. If isOutdated is set, a newer size may
// have been recorded, and the caller must make the kernel drop the report.
func (k *kernelInode) recordReport(origin requestOrigin, size uint64, reported permissions) (isOutdated bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if len(k.sizes) == 0 {
		k.permissions = reported
	} else if k.permissions != reported {
		k.permissions = permissions{}
	}
	k.confirmRepliesTo(origin.threadID)
	if k.sizes.exceedsSince(size, k.getSetAttrTime()) {
		k.mismatchTime = advanceClock()
	}
	if k.exceedsSince(size, origin.time) || k.applyCeiling(origin, size) < size {
		return true
	}
	k.addLoweredSize(newSingleSize(size))
	k.lastReport = sizeReply{origin, size}
	return false
}

// recordLowering precedes a probe that sets a size that was fetched after since. It reports false if a larger size may be
// newer, or if the probe could raise a smaller one that was recorded after the size was read at readTime.
func (k *kernelInode) recordLowering(since, readTime logicalTime, size uint64) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.exceedsSince(size, since) || slices.ContainsFunc(k.sizes, func(r sizeRange) bool { return r.low < size && r.time > readTime }) {
		return false
	}
	k.addLoweredSize(newSingleSize(size))
	return true
}

// addLoweredSize adds a size that is set without the inode's lock, so that a pending write can still raise it.
func (k *kernelInode) addLoweredSize(size sizeRange) {
	k.sizes.add(size)
	k.sizeBeforeSetAttr = min(k.sizeBeforeSetAttr, size.low)
	if ends := k.pendingWriteEnds; ends.high > size.low {
		k.sizes.add(sizeRange{low: max(ends.low, size.low), high: ends.high})
	}
}

func (k *kernelInode) exceedsSince(size uint64, since logicalTime) bool {
	return k.sizes.exceedsSince(size, since) || slices.ContainsFunc(k.pendingRaises, func(r *sizeRaise) bool { return r.size > size && !r.isReached })
}

// getSizeFetchedSince returns a reported size whose fetch began after since, or 0.
func (k *kernelInode) getSizeFetchedSince(since logicalTime) uint64 {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.lastReport.time < since {
		return 0
	}
	return k.lastReport.size
}

// recordCeiling keeps the fetches that began before since from raising the size past size.
func (k *kernelInode) recordCeiling(since logicalTime, size uint64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.ceiling.time < since {
		k.ceiling = sizeReply{requestOrigin{time: since}, size}
	}
}

// limitToCeiling lowers a size that was fetched after origin to that of a newer fetch or truncate.
func (k *kernelInode) limitToCeiling(origin requestOrigin, size uint64) uint64 {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.applyCeiling(origin, size)
}

func (k *kernelInode) applyCeiling(origin requestOrigin, size uint64) uint64 {
	if k.ceiling.time > origin.time {
		return min(size, k.ceiling.size)
	}
	return size
}

// sizeRaise is a notification that makes the kernel's size at least size.
type sizeRaise struct {
	size           uint64
	startTime      logicalTime
	pendingSetAttr *sizeReply
	// isReached is set once a probe has read that size or more. The size may then be lowered again.
	isReached bool
}

// beginRaise precedes the notification for a size that was fetched after origin.
func (k *kernelInode) beginRaise(origin requestOrigin, size uint64) *sizeRaise {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	raise := &sizeRaise{size: k.applyCeiling(origin, size), startTime: advanceClock(), pendingSetAttr: k.pendingSetAttr}
	if raise.size < size || k.pendingSetAttr != nil && k.pendingSetAttr.size < size {
		k.mismatchTime = raise.startTime
	}
	k.pendingRaises = append(k.pendingRaises, raise)
	return raise
}

// getPendingRaiseSize returns the largest size that a notification in progress has yet to set, or 0.
func (k *kernelInode) getPendingRaiseSize() (size uint64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, raise := range k.pendingRaises {
		if !raise.isReached {
			size = max(size, raise.size)
		}
	}
	return size
}

// endRaise follows the notification. If isApplied is set, the kernel drops every earlier report.
func (k *kernelInode) endRaise(raise *sizeRaise, isApplied bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	index := slices.Index(k.pendingRaises, raise)
	k.pendingRaises = slices.Delete(k.pendingRaises, index, index+1)
	if !isApplied {
		return
	}
	if raise.isReached {
		k.sizes.add(sizeRange{raise.size, raise.size, max(raise.startTime, k.getSetAttrTime())})
		k.confirmationTime = advanceClock()
		return
	}
	if k.sizeBeforeWrite != nil {
		k.sizeBeforeWrite.size = max(k.sizeBeforeWrite.size, raise.size)
	}
	for _, r := range k.retireSizes(func(r sizeRange) bool { return r.low < raise.size && r.time < raise.startTime }) {
		k.sizes.add(sizeRange{raise.size, max(r.high, raise.size), r.time})
	}
	k.sizes.add(newSingleSize(raise.size))
	k.lastRaisedSize = raise.size
	if reply := raise.pendingSetAttr; reply != nil {
		k.sizes.add(sizeRange{reply.size, reply.size, reply.time})
	}
}

// retireSizes moves the ranges that match from sizes to formerSizes, and returns them.
func (k *kernelInode) retireSizes(matches func(sizeRange) bool) sizeSet {
	retired := k.sizes.remove(matches)
	for _, r := range retired {
		// The next holder of the lock follows SETATTR, and reads no earlier size.
		if r.time >= k.getSetAttrTime() {
			k.formerSizes.add(sizeRange{r.low, r.high, advanceClock()})
		}
	}
	return retired
}

// recordProbe follows a probe that began after since, made the kernel drop all earlier reports, and read size.
func (k *kernelInode) recordProbe(since logicalTime, size uint64, current permissions) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.permissions = current
	// After a notification has raised the size, it can wait for a page that the probe's request has locked.
	for _, raise := range k.pendingRaises {
		raise.isReached = raise.isReached || raise.startTime < since && raise.size <= size
	}
	hasReachedRaise := slices.ContainsFunc(k.pendingRaises, func(r *sizeRaise) bool { return r.isReached })
	if k.confirmationTime > since && !hasReachedRaise {
		return
	}
	probed := sizeRange{low: size, high: size}
	if k.confirmationTime < since { // Otherwise an older size can have been applied after the probe.
		for _, r := range k.retireSizes(func(r sizeRange) bool { return r.time < since }) {
			if r.low <= size && size <= r.high { // A fetch that began before r.time must not lower the size.
				probed.time = max(probed.time, r.time)
			}
		}
	}
	k.addLoweredSize(probed)
	for _, raise := range k.pendingRaises {
		k.sizes.add(sizeRange{raise.size, raise.size, max(raise.startTime, k.getSetAttrTime())})
	}
	if reply := k.pendingSetAttr; reply != nil {
		// The reply is applied either before or after the probe, so both sizes outlast confirmSetAttr.
		k.sizes.add(sizeRange{size, size, reply.time})
		k.sizes.add(sizeRange{reply.size, reply.size, reply.time})
	}
}

// recordWaitingThread notes that a thread is still in a report, so that it reads none of formerSizes later.
func (k *kernelInode) recordWaitingThread(threadID uint32) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.waitingThread = newOrigin(threadID)
}

// recordExclusiveLock notes that the caller of the current request holds the inode's lock alone.
func (k *kernelInode) recordExclusiveLock() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.confirmSetAttr()
	k.pendingWriteEnds = sizeRange{}
}

// getSetAttrTime returns the time of pendingSetAttr, or 0.
func (k *kernelInode) getSetAttrTime() logicalTime {
	if k.pendingSetAttr == nil {
		return 0
	}
	return k.pendingSetAttr.time
}

// confirmRepliesTo notes that a thread has returned from its earlier calls.
func (k *kernelInode) confirmRepliesTo(threadID uint32) {
	if k.sizeBeforeWrite != nil && k.sizeBeforeWrite.hasThread(threadID) {
		k.sizeBeforeWrite = nil
	}
	if k.pendingHole != nil && k.pendingHole.hasThread(threadID) {
		k.pendingHole = nil
	}
	if k.pendingSetAttr != nil && k.pendingSetAttr.hasThread(threadID) {
		k.confirmSetAttr()
	}
}

// confirmSetAttr notes that the previous holder of the lock has released it.
func (k *kernelInode) confirmSetAttr() {
	k.confirmationTime, k.sizeBeforeWrite, k.pendingHole = advanceClock(), nil, nil
	if reply := k.pendingSetAttr; reply != nil {
		k.sizes.remove(func(r sizeRange) bool { return r.time < reply.time })
		k.pendingSetAttr = nil
	}
}

// beginWrite notes the arrival of a direct write from offset to end, and returns mayEqual for offset.
func (k *kernelInode) beginWrite(origin requestOrigin, offset, end uint64) bool {
	k.mutex.Lock()
	k.confirmSetAttr()
	if isLockExclusive := !k.exceedsSince(end-1, 0) && !k.formerSizes.exceedsSince(end-1, 0); isLockExclusive {
		k.pendingWriteEnds = sizeRange{}
	}
	k.mutex.Unlock()
	return k.mayEqual(origin, offset)
}

// recordWrite precedes the reply to a request that has written up to dropped.high, or has failed if that is 0.
// dropped is the result of dropLastPage. It reports false, and does nothing, if that must be repeated.
func (k *kernelInode) recordWrite(dropped sizeRange, mayBeAppend bool) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	end := dropped.high
	if k.sizes.getMinimum() < min(dropped.low, end) || k.ceiling.time > dropped.time && k.ceiling.size < end {
		return false
	}
	k.formerSizes = nil
	if end == 0 {
		return true
	}
	written := newSingleSize(end)
	if mayBeAppend {
		k.formerSizes.add(written) // The next part of a large append starts there, whatever the size is by then.
	}
	for _, r := range k.sizes.remove(func(r sizeRange) bool { return r.low < end }) {
		k.sizes.add(sizeRange{end, max(r.high, end), written.time})
	}
	if k.pendingWriteEnds.high > 0 {
		written = written.merge(k.pendingWriteEnds)
	}
	k.pendingWriteEnds = written
	return true
}

// recordPossibleEnd precedes the failure of a write at offset that may continue a call. That call then returns a short
// count and raises the size to offset, although beginWrite has taken its earlier parts for applied.
func (k *kernelInode) recordPossibleEnd(offset uint64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	end := newSingleSize(offset)
	if k.sizes.getMinimum() < offset {
		k.sizes.add(end)
	}
	if k.pendingWriteEnds.high > 0 {
		end = end.merge(k.pendingWriteEnds)
	}
	k.pendingWriteEnds = end
}

// recordSetAttr precedes a reply to SETATTR, and returns size. If the request is no truncate and a larger size may be
// newer, it records nothing and returns that one, for the caller to use instead.
func (k *kernelInode) recordSetAttr(origin requestOrigin, size uint64, reported permissions, isTruncate bool) uint64 {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, r := range k.sizes {
		if r.time > origin.time && r.high > size && !isTruncate {
			return r.high
		}
	}
	reply := sizeReply{newOrigin(origin.threadID), size}
	if k.exceedsSince(size, origin.time) {
		k.mismatchTime = reply.time
	}
	if isTruncate {
		k.ceiling = reply
	}
	k.sizes.add(sizeRange{size, size, reply.time})
	k.pendingSetAttr, k.formerSizes, k.permissions = &reply, nil, reported
	k.sizeBeforeSetAttr, k.isTruncatePending = k.sizes.getMinimum(), isTruncate
	return size
}

func (k *kernelInode) needsReset() bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.mismatchTime != 0
}

// recordReset follows a SETATTR that the kernel has applied, for a call that began at origin.
func (k *kernelInode) recordReset(origin requestOrigin) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.confirmRepliesTo(origin.threadID)
	if k.mismatchTime < origin.time {
		k.mismatchTime = 0
	}
}

// getMinimumSize returns the lowest size that the kernel has, or can get from a recorded reply.
func (k *kernelInode) getMinimumSize() uint64 {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.sizes.getMinimum()
}

// recordNeutralSize precedes a probe that sets other attributes, and returns a size that undoes no change.
func (k *kernelInode) recordNeutralSize() (size uint64, ok bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if size = k.sizes.getMinimum(); len(k.pendingRaises) > 0 {
		return size, false
	}
	if k.pendingSetAttr != nil {
		size = k.pendingSetAttr.size
	}
	if k.sizes.containsSince(k.lastRaisedSize, k.getSetAttrTime()) {
		size = max(size, k.lastRaisedSize)
	}
	k.addLoweredSize(newSingleSize(size))
	return size, true
}

// recordWriter precedes recordWrite for a direct write.
func (k *kernelInode) recordWriter(threadID uint32) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.sizeBeforeWrite = &sizeReply{requestOrigin{threadID: threadID}, k.sizes.getMinimum()}
}

// recordClose notes that a thread closes a descriptor, and so has returned from its earlier calls.
func (k *kernelInode) recordClose(threadID uint32) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.confirmRepliesTo(threadID)
}

// mayBeBelow reports whether a caller that does not take the inode's lock can find a smaller size.
func (k *kernelInode) mayBeBelow(size uint64) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.sizes.getMinimum() < size || k.sizeBeforeWrite != nil && k.sizeBeforeWrite.size < size
}

// mayExceed reports whether an event after since can make the kernel's size larger than size.
func (k *kernelInode) mayExceed(size uint64, since logicalTime) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.exceedsSince(size, since)
}

// hasGrownSince is mayExceed without the raises in progress, which only a probe can find finished.
func (k *kernelInode) hasGrownSince(size uint64, since logicalTime) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.sizes.exceedsSince(size, since)
}

// mayEqual reports whether the holder of the inode's lock can have read size from the kernel, after origin.
func (k *kernelInode) mayEqual(origin requestOrigin, size uint64) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.waitingThread.hasThread(origin.threadID) {
		origin.time = max(origin.time, k.waitingThread.time)
	}
	return k.sizes.containsSince(size, 0) || k.formerSizes.containsSince(size, origin.time) ||
		slices.ContainsFunc(k.pendingRaises, func(r *sizeRaise) bool { return r.size == size })
}

func (k *kernelInode) hasPermissions(expected permissions) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.permissions == expected
}

// recordAnnouncement notes that a thread has read capabilityAttribute.
func (k *kernelInode) recordAnnouncement(threadID uint32) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if !slices.Contains(k.announcements, threadID) {
		k.announcements = append(k.announcements[max(len(k.announcements)+1-maxAnnouncements, 0):], threadID)
	}
}

// takeAnnouncement reports whether the current request is the thread's first change since it read capabilityAttribute.
func (k *kernelInode) takeAnnouncement(threadID uint32) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	index := slices.Index(k.announcements, threadID)
	if index >= 0 {
		k.announcements = slices.Delete(k.announcements, index, index+1)
	}
	return index >= 0
}
