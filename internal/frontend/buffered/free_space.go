package buffered

// Many programs check only the result of write(2), where a local disk reports ENOSPC. So a write that may not fit is
// committed before it returns (journal/bugs/fuse6-buffered-copy-does-not-fit.md).

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// quotaLifetime and capacityLifetime are how long a spaceLimit is reused. A tenth applies once it is exceeded.
	quotaLifetime    = time.Second
	capacityLifetime = 30 * time.Second
	// spaceWaitTimeout bounds the wait for a fetch. Writes then use the previous result.
	spaceWaitTimeout = time.Second
)

// spaceLimit is a cached bound on Volume.addedBlocks. Every written block counts, even one that replaces another.
type spaceLimit struct {
	volume *Volume
	// countsHoles adds Volume.addedHoleBlocks.
	countsHoles     bool
	fetchFreeBlocks func(context.Context) (uint64, error)
	lifetime        time.Duration

	mutex     sync.Mutex
	maxBlocks uint64
	fetchTime time.Time
	// fetched is nil unless a fetch is in progress. It ends with that fetch, or after spaceWaitTimeout.
	fetched context.Context
}

func (v *Volume) newCapacityLimit(getCapacity func(context.Context) (client.Capacity, error)) *spaceLimit {
	fetchAvailableBlocks := func(ctx context.Context) (uint64, error) {
		capacity, err := getCapacity(ctx)
		if capacity.TotalBlocks == 0 { // No server has reported a capacity.
			return math.MaxInt64, err
		}
		return capacity.AvailableBlocks, err
	}
	return &spaceLimit{volume: v, fetchFreeBlocks: fetchAvailableBlocks, lifetime: capacityLifetime, maxBlocks: math.MaxInt64}
}

func (v *Volume) newSpaceLimits() []*spaceLimit {
	fetchFreeQuotaBlocks := func(ctx context.Context) (uint64, error) {
		freeBlocks, err := v.GetFreeQuotaBlocks(ctx)
		return freeBlocks - min(freeBlocks, v.GetMaxSpareFiles()), err // Spare files are committed without countSpace.
	}
	return []*spaceLimit{
		{volume: v, countsHoles: true, fetchFreeBlocks: fetchFreeQuotaBlocks, lifetime: quotaLifetime, maxBlocks: math.MaxInt64},
		v.newCapacityLimit(v.GetCapacity),
	}
}

// refreshLimit starts a fetch if one is due. It returns the context of the fetch in progress, or nil.
func (l *spaceLimit) refreshLimit() context.Context {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lifetime := l.lifetime
	if l.getExcess() > 0 {
		lifetime /= 10
	}
	if l.fetched != nil || time.Since(l.fetchTime) < lifetime {
		return l.fetched
	}
	fetched, endWait := context.WithTimeout(l.volume.lifetime, spaceWaitTimeout)
	l.fetched = fetched
	go func() {
		defer endWait()
		finishedBlocks := l.volume.finishedBlocks.Load()
		if l.countsHoles {
			finishedBlocks += l.volume.finishedHoleBlocks.Load()
		}
		freeBlocks, err := l.fetchFreeBlocks(l.volume.lifetime)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.fetched, l.fetchTime = nil, time.Now(); err == nil {
			l.maxBlocks = finishedBlocks + min(freeBlocks, math.MaxInt64)
		}
	}()
	return fetched
}

func (l *spaceLimit) isExceeded() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getExcess() > 0
}

// getExcess is right even after large holes have made the counters wrap. The caller holds l.mutex.
func (l *spaceLimit) getExcess() int64 {
	addedBlocks := l.volume.addedBlocks.Load()
	if l.countsHoles {
		addedBlocks += l.volume.addedHoleBlocks.Load()
	}
	return int64(addedBlocks - l.maxBlocks)
}

// RecordSize gives the estimate of holes a lower bound of the current size.
func (f *File) RecordSize(size int64) {
	if f.buffer != nil {
		f.buffer.recordSize(size)
	}
}

func (b *writeBuffer) recordSize(size int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.pending.batch) == 0 {
		b.estimatedSize = size
	}
}

// recordCommitted follows the commit of a change that was in no batch.
func (b *writeBuffer) recordCommitted(change content.Change) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.estimatedSize = getSizeAfter(change, b.estimatedSize)
}

func getSizeAfter(change content.Change, size int64) int64 {
	return min(content.Batch{change}.Overlay(nil, 0, size), format.MaxFileSize)
}

// spaceUse is what changes have added to the counters of a Volume.
type spaceUse struct{ blockCount, holeBlockCount uint64 }

// newSpaceUse estimates a change that writes blockCount blocks, and takes a file from size to newSize.
func newSpaceUse(blockCount, size, newSize int64) spaceUse {
	return spaceUse{uint64(blockCount), uint64(max(newSize/format.BlockSize-size/format.BlockSize-blockCount, 0))}
}

// countChange is countSpace for a valid change. mustCommit is set if it may be buffered only by commitUnlessRewrite.
func (b *writeBuffer) countChange(ctx context.Context, change content.Change) (space spaceUse, mustCommit bool) {
	b.mutex.Lock()
	size := b.estimatedSize
	b.mutex.Unlock()
	newSize, blockCount := getSizeAfter(change, size), change.GetBlockCount()
	if change.IsTruncate() {
		blockCount = 0
	}
	space = newSpaceUse(blockCount, size, newSize)
	return space, b.volume.countSpace(ctx, b.id, space) || isImmediateCommit(ctx)
}

// CountExtension precedes a change that bypasses the buffers, and can extend a file from size to newSize. finish follows it.
func (v *Volume) CountExtension(ctx context.Context, id format.FileID, size, newSize uint64) (finish func()) {
	if !v.isWriteBack {
		return func() {}
	}
	space := newSpaceUse(0, int64(min(size, format.MaxFileSize)), int64(min(newSize, format.MaxFileSize)))
	v.countSpace(ctx, id, space)
	return func() { v.finishSpace(space) }
}

// countCreation is CountExtension for a new inode. A regular file uses a block even if it is empty.
func (v *Volume) countCreation(ctx context.Context, inode namespace.NewInode) (finish func()) {
	if !v.isWriteBack || !inode.Mode.IsRegular() {
		return func() {}
	}
	space := spaceUse{blockCount: uint64(len(inode.Data))/format.BlockSize + 1}
	v.countSpace(ctx, format.FileID{}, space)
	return func() { v.finishSpace(space) }
}

// countSpace adds a change of file id to the counters, and reports whether it may not fit. It has then called
// commitOtherFiles. id is zero for a creation. finishSpace or cancelSpace follows.
func (v *Volume) countSpace(ctx context.Context, id format.FileID, space spaceUse) (isSpaceLow bool) {
	v.addedBlocks.Add(space.blockCount)
	v.addedHoleBlocks.Add(space.holeBlockCount)
	if space == (spaceUse{}) || !v.isSpaceLow() {
		return false
	}
	v.commitOtherFiles(ctx, id)
	return true
}

// commitOtherFiles precedes a change that may not fit. It commits the buffered changes that need space, so that change
// does not take it. A truncate alone or a rewrite that needs no quota stays buffered, because later writes need the quota that it would free.
func (v *Volume) commitOtherFiles(ctx context.Context, id format.FileID) {
	var commits sync.WaitGroup
	for _, buffer := range v.listBuffers() {
		if buffer.id != id && buffer.needsSpace() {
			commits.Go(func() {
				if !buffer.hasFittingRewrite(ctx) {
					_ = buffer.waitForCommit(ctx) // If ctx has ended, the change fails too.
				}
			})
		}
	}
	commits.Wait()
}

// needsSpace holds b.mutex, so that a concurrent tryAdd either precedes it or sees the caller's count.
func (b *writeBuffer) needsSpace() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.uncommittedSpace.Load() != 0
}

// finishSpace follows the commit or the loss of changes.
func (v *Volume) finishSpace(space spaceUse) {
	v.finishedBlocks.Add(space.blockCount)
	v.finishedHoleBlocks.Add(space.holeBlockCount)
}

// cancelSpace undoes countSpace for a change that has certainly not applied.
func (v *Volume) cancelSpace(space spaceUse) {
	v.addedBlocks.Add(-space.blockCount)
	v.addedHoleBlocks.Add(-space.holeBlockCount)
}

// isSpaceLow reports whether the counted changes of all files may exceed the quota or the cluster's capacity.
func (v *Volume) isSpaceLow() bool {
	return slices.ContainsFunc(v.spaceLimits, (*spaceLimit).isExceededAfterRefresh)
}

func (l *spaceLimit) isExceededAfterRefresh() bool {
	if fetched := l.refreshLimit(); fetched != nil {
		<-fetched.Done()
	}
	return l.isExceeded()
}

func (v *Volume) isCapacityExceeded() bool {
	return slices.ContainsFunc(v.spaceLimits, func(limit *spaceLimit) bool { return !limit.countsHoles && limit.isExceeded() })
}
