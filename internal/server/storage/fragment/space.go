package fragment

import (
	"cmp"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/disk"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

const (
	spaceRefreshInterval = time.Second
	indexRetryDelay      = 100 * time.Millisecond
	// targetSegmentCount bounds the per-segment memory and restart work on a large disk.
	targetSegmentCount  = 100_000
	minBallastBytes     = 256 << 10
	minReserveFileBytes = 256 << 10
	ballastName         = "ballast"
)

// space decides which writes fit. A put leaves reserveBytes free, and a put that uses the reserve
// leaves half of that; the remainder is for compaction and the index.
//
// Another program can fill the file system regardless. For that case the log holds reserve files, in
// which truncates and compaction go on. The index cannot write to those, so the store also preallocates
// a small ballast file, and deletes it when the disk is full.
type space struct {
	capacityBytes int64
	reserveBytes  int64
	indexBytes    int64
	ballastBytes  int64
	// putBytes counts the log space that puts have taken since Open. chargedBytes adds compaction's.
	putBytes, chargedBytes int64
	// measuredBytes were available when chargedBytes was measuredAt.
	measuredBytes, measuredAt int64
	// recordLimitBytes is the size that the log's records could reach at that measurement.
	recordLimitBytes int64
	// unfreeableBytes is the garbage that the last round found too costly to free.
	unfreeableBytes int64
	// roundUsedBytes is the usedBytes at the start of the last round, or the size of the records at Open.
	roundUsedBytes int64
	// earlierPutBytes holds putBytes at the last two checks of the space monitor, oldest first.
	earlierPutBytes [2]int64
	// isDiskFull is set from a write's ENOSPC until the next measurement.
	isDiskFull bool
}

func (p *space) getAvailableBytes() int64 { return p.measuredBytes - (p.chargedBytes - p.measuredAt) }

// getHeadroom returns the space that puts could take if the log held only usedBytes.
func (p *space) getHeadroom(usedBytes int64) int64 {
	return p.recordLimitBytes - usedBytes - p.reserveBytes
}

func (p *space) isLow() bool { return p.isDiskFull || p.getAvailableBytes() < 2*p.reserveBytes }

func (p *space) isExhausted() bool { return p.isDiskFull || p.getAvailableBytes() < p.reserveBytes/4 }

func (p *space) getMaxReserveFileBytes() int64 { return p.reserveBytes / 8 }

// getCompactionBudget returns the bytes that one round may copy, and whether they go to reserve files.
// It leaves a quarter of those to truncates. Servers that share a file system all see the same last
// bytes, so each takes few of them.
func (p *space) getCompactionBudget(usage segmentlog.Usage) (budget int64, usesReserveFiles bool) {
	if !p.isExhausted() {
		return p.getAvailableBytes() / 2, false
	}
	held, available := (usage.ReserveFileBytes+usage.ReservedTailBytes)/4*3, p.getAvailableBytes()/8
	return max(held, available), held > available
}

func (p *space) canAllocate(size int64, useReserve bool) bool {
	if useReserve {
		return !p.isDiskFull && p.getAvailableBytes()-size >= p.reserveBytes/2
	}
	return !p.isDiskFull && p.getAvailableBytes()-size >= p.reserveBytes
}

func (s *Store) getSpace() *space {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return new(s.space)
}

// IsDiskFull reports whether the reserve is nearly used up too. Checkpoints can then fail.
func (s *Store) IsDiskFull() bool { return s.getSpace().isExhausted() }

// chargeSpace accounts for a log record. The caller holds the mutex.
func (s *Store) chargeSpace(size int64) {
	// Other writers can share the file system, so a measurement ages with the bytes written too.
	if s.space.chargedBytes += size; s.space.chargedBytes-s.space.measuredAt > s.space.reserveBytes/8 {
		s.refreshNeeded.notify()
	}
}

// InsufficientSpaceError is an errcode.NoSpace that may pass without any action by the user.
type InsufficientSpaceError struct {
	error
	// MissingBytes is what a put of the largest size will still lack after compaction, unless more blocks are deleted.
	// With less room than that, waiting writers would time out. Each put of the last seconds is assumed to supersede
	// as much as it added.
	MissingBytes int64
}

func (e *InsufficientSpaceError) Unwrap() error { return e.error }

// checkSpace returns an error unless a put of size bytes fits. The caller holds the mutex.
func (s *Store) checkSpace(size int64, useReserve bool) error {
	switch p := &s.space; {
	case p.canAllocate(size, useReserve):
		return nil
	case p.isExhausted():
		return s.newNoSpaceError()
	default:
		expectedBytes := p.getHeadroom(s.counters.usedBytes) - p.unfreeableBytes + p.putBytes - p.earlierPutBytes[0]
		return &InsufficientSpaceError{error: s.newNoSpaceError(), MissingBytes: maxRecordSize - expectedBytes}
	}
}

// newNoSpaceError is called with the mutex held.
func (s *Store) newNoSpaceError() error {
	return errcode.New(errcode.NoSpace, "storage has %d bytes available and keeps a reserve of %d",
		max(s.space.getAvailableBytes(), 0), s.space.reserveBytes)
}

// handleLogError returns the error for a put whose record has failed with err.
func (s *Store) handleLogError(err error) error {
	switch {
	case disk.LacksSpace(err):
		s.noteDiskFull()
		return errcode.New(errcode.NoSpace, "%v", err)
	case errors.Is(err, errcode.Closed):
		return err
	}
	s.Fail(err)
	return s.err
}

func (s *Store) noteDiskFull() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.space.isDiskFull = true
}

// chooseSizes derives the segment size and the reserve from the capacity.
func (s *Store) chooseSizes() error {
	usage, err := s.options.FS.GetDiskUsage(s.options.Directory)
	if err != nil && !errors.Is(err, vfs.ErrUnsupported) {
		return err
	}
	s.space.capacityBytes = cmp.Or(s.options.CapacityBytes, int64(usage.TotalBytes))
	capacity := cmp.Or(s.space.capacityBytes, 1<<40)
	if s.options.SegmentSize == 0 {
		size := min(max(capacity/targetSegmentCount, 16<<20), 256<<20)
		s.options.SegmentSize = int(max(min(size, capacity/128), 64<<10))
	}
	s.space.reserveBytes = min(capacity/8, 16*int64(max(s.options.SegmentSize, windowBytes)))
	return nil
}
