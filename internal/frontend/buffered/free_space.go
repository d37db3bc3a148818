package buffered

// Many programs check only the result of write(2), where a local disk reports ENOSPC. So writes are buffered only while
// both the quota and the cluster have a margin of free space beyond all that this Volume's changes can use.
// Each buffered write also has its quota reserved. The margin keeps reservations from causing ENOSPC for others.

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// marginBlocks is left to creations, and to other clients' changes between a fetch and a commit.
	marginBlocks = 1 << 30 / format.BlockSize
	// capacityMarginDivisor sets the fraction of the cluster that is added to its margin, since servers fill unevenly.
	capacityMarginDivisor = 50
	// quotaLifetime and capacityLifetime are how long a spaceLimit is reused.
	quotaLifetime    = time.Second
	capacityLifetime = 30 * time.Second
	// spaceWaitTimeout bounds the wait for a fetch other than the first. Writes then use the previous result.
	spaceWaitTimeout = time.Second
)

// spaceUse is an upper bound of the space that changes use. Every written block counts, even one that replaces another.
// Holes use only quota.
type spaceUse struct{ blockCount, holeBlockCount uint64 }

func (u spaceUse) getQuotaBlocks() uint64 { return u.blockCount + u.holeBlockCount }

// newSpaceUse bounds a change that writes blockCount blocks, and takes a file from size to newSize.
func newSpaceUse(blockCount, size, newSize int64) spaceUse {
	return spaceUse{uint64(blockCount), uint64(max(newSize/format.BlockSize-size/format.BlockSize-blockCount, 0))}
}

func getSizeAfter(change content.Change, size int64) int64 {
	return min(content.Batch{change}.Overlay(nil, 0, size), format.MaxFileSize)
}

// spaceLimit compares the changes of a Volume with a cached amount of free space.
type spaceLimit struct {
	countsHoles bool
	// fetchSpareBlocks returns the free blocks less the margin.
	fetchSpareBlocks func(context.Context) (int64, error)
	lifetime         time.Duration

	mutex sync.Mutex
	// addedBlocks counts all changes so far, and finishedBlocks those that are committed or have failed. Large holes
	// make both wrap, and maxBlocks with them.
	addedBlocks, finishedBlocks, maxBlocks uint64
	fetchTime                              time.Time
	// fetched is nil unless a fetch is in progress. It ends when writes stop waiting for that fetch.
	fetched context.Context
}

func (v *Volume) newSpaceLimits() []*spaceLimit {
	const unlimitedBlocks = math.MaxInt64 / 2
	fetchQuota := func(ctx context.Context) (int64, error) {
		freeBlocks, err := v.GetFreeQuotaBlocks(ctx)
		return int64(min(freeBlocks, unlimitedBlocks)) - marginBlocks, err
	}
	fetchCapacity := func(ctx context.Context) (int64, error) {
		capacity, err := v.GetClusterCapacity(ctx)
		if capacity.TotalBlocks == 0 { // No server has reported a capacity.
			return unlimitedBlocks, err
		}
		return int64(capacity.AvailableBlocks) - int64(capacity.TotalBlocks/capacityMarginDivisor) - marginBlocks, err
	}
	return []*spaceLimit{
		{countsHoles: true, fetchSpareBlocks: fetchQuota, lifetime: quotaLifetime},
		{fetchSpareBlocks: fetchCapacity, lifetime: capacityLifetime},
	}
}

// refreshLimit starts a fetch if one is due. It returns the context of the fetch in progress, or nil.
func (l *spaceLimit) refreshLimit(lifetime context.Context) context.Context {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.fetched != nil || time.Since(l.fetchTime) < l.lifetime {
		return l.fetched
	}
	fetched, endWait := context.WithCancel(lifetime)
	if l.fetched = fetched; !l.fetchTime.IsZero() {
		time.AfterFunc(spaceWaitTimeout, endWait)
	}
	go func(finishedBlocks uint64) {
		defer endWait()
		spareBlocks, err := l.fetchSpareBlocks(lifetime)
		if err != nil {
			spareBlocks = 0
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.fetched, l.fetchTime, l.maxBlocks = nil, time.Now(), finishedBlocks+uint64(spareBlocks)
	}(l.finishedBlocks)
	return fetched
}

// addToCounter adds space to l.addedBlocks or l.finishedBlocks.
func (l *spaceLimit) addToCounter(counter *uint64, space spaceUse) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if *counter += space.blockCount; l.countsHoles {
		*counter += space.holeBlockCount
	}
}

func (l *spaceLimit) isExceeded() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return int64(l.addedBlocks-l.maxBlocks) > 0
}

// isSpaceLow reports whether the counted changes may leave less than the margin.
func (v *Volume) isSpaceLow() bool {
	return slices.ContainsFunc(v.spaceLimits, (*spaceLimit).isExceeded)
}

// countSpace precedes a change, and finishSpace follows it. If space is low, it commits the buffered writes of all files,
// so that the change does not take their space. If ctx ends, the change fails too.
func (v *Volume) countSpace(ctx context.Context, space spaceUse) {
	if space == (spaceUse{}) {
		return
	}
	for _, limit := range v.spaceLimits {
		if fetched := limit.refreshLimit(v.lifetime); fetched != nil {
			select {
			case <-fetched.Done():
			case <-ctx.Done():
			}
		}
		limit.addToCounter(&limit.addedBlocks, space)
	}
	if v.isSpaceLow() {
		_ = v.SyncAll(ctx) // The Files that wrote report a failed commit.
		v.ReleaseIdleQuota(ctx)
	}
}

func (v *Volume) finishSpace(space spaceUse) {
	for _, limit := range v.spaceLimits {
		limit.addToCounter(&limit.finishedBlocks, space)
	}
}

// countChange is countSpace for a valid change through a File that has a buffer.
func (f *File) countChange(ctx context.Context, change content.Change) spaceUse {
	f.buffer.mutex.Lock()
	size := f.buffer.minimumSize
	f.buffer.mutex.Unlock()
	blockCount := change.GetBlockCount()
	if change.IsTruncate() {
		blockCount = 0
	}
	space := newSpaceUse(blockCount, size, getSizeAfter(change, size))
	f.volume.countSpace(ctx, space)
	return space
}

// CountExtension precedes a change that bypasses File.Apply, and can extend a file from size to newSize. finish follows it.
func (v *Volume) CountExtension(ctx context.Context, size, newSize uint64) (finish func()) {
	space := newSpaceUse(0, int64(min(size, format.MaxFileSize)), int64(min(newSize, format.MaxFileSize)))
	v.countSpace(ctx, space)
	return func() { v.finishSpace(space) }
}
