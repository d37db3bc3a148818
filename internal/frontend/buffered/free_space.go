package buffered

// Many programs check only the result of write(2), where a local disk reports ENOSPC. So a write that may not fit is
// committed before it returns (journal/bug-fuse6-buffered-copy-does-not-fit.md).

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/client/content"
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

func (v *Volume) newSpaceLimits() []*spaceLimit {
	fetchAvailableBlocks := func(ctx context.Context) (uint64, error) {
		capacity, err := v.GetCapacity(ctx)
		if capacity.TotalBlocks == 0 { // No server has reported a capacity.
			return math.MaxInt64, err
		}
		return capacity.AvailableBlocks, err
	}
	return []*spaceLimit{
		{volume: v, countsHoles: true, fetchFreeBlocks: v.GetFreeQuotaBlocks, lifetime: quotaLifetime, maxBlocks: math.MaxInt64},
		{volume: v, fetchFreeBlocks: fetchAvailableBlocks, lifetime: capacityLifetime, maxBlocks: math.MaxInt64},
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

// RecordSize gives the estimate of holes a size that the caller has just fetched.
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

// getHoleBlockCount estimates the blocks by which change extends a file of size without touching them, and returns the new size.
func getHoleBlockCount(change content.Change, size int64) (blockCount uint64, newSize int64) {
	newSize = min(content.Batch{change}.Overlay(nil, 0, size), format.MaxFileSize)
	return uint64(max(newSize/format.BlockSize-size/format.BlockSize-change.GetBlockCount(), 0)), newSize
}

func (b *writeBuffer) mayLeaveHole(change content.Change) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	blockCount, _ := getHoleBlockCount(change, b.estimatedSize)
	return blockCount > 0
}

// countChange adds a valid change to the counters. The caller holds b.mutex, and later adds the result to finishedHoleBlocks.
func (b *writeBuffer) countChange(change content.Change) (holeBlockCount uint64) {
	holeBlockCount, b.estimatedSize = getHoleBlockCount(change, b.estimatedSize)
	b.volume.addedBlocks.Add(uint64(change.GetBlockCount()))
	b.volume.addedHoleBlocks.Add(holeBlockCount)
	return holeBlockCount
}

// SyncIfSpaceIsLow is Sync if the buffered changes of all files may exceed the quota or the cluster's capacity.
func (f *File) SyncIfSpaceIsLow(ctx context.Context) error {
	for _, limit := range f.volume.spaceLimits {
		if fetched := limit.refreshLimit(); fetched != nil {
			<-fetched.Done()
		}
		if limit.isExceeded() {
			return f.reportToWriter(f.Sync(ctx))
		}
	}
	return nil
}
