package fragment

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/blindfs/blindfs/internal/disk"
	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/periodic"
	"github.com/blindfs/blindfs/internal/segmentlog"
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
	// isDiskFull is set from a write's ENOSPC until the next measurement.
	isDiskFull bool
}

func (p *space) getAvailableBytes() int64 { return p.measuredBytes - (p.chargedBytes - p.measuredAt) }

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
	s.fail(err)
	return s.err
}

func (s *Store) noteDiskFull() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.space.isDiskFull = true
}

// waitForSpace reports whether an index write that lacked space should be repeated, after a delay.
func (s *Store) waitForSpace() bool {
	s.noteDiskFull()
	s.indexBlocked.notify()
	return s.releaseBallast() == nil && periodic.Sleep(s.ctx, indexRetryDelay) == nil
}

// waitForManifestSpace delays a write to the index's manifest after waitForSpace has returned false.
func (s *Store) waitForManifestSpace() {
	s.manifestBlocked.notify()
	time.Sleep(indexRetryDelay)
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

// refreshSpace measures the available space. Spare segments count as available, and reserve files do not.
func (s *Store) refreshSpace() error {
	before, logUsage := s.getSpace(), s.log.GetUsage()
	available := int64(math.MaxInt64 / 2)
	if s.options.CapacityBytes > 0 {
		available = s.options.CapacityBytes - logUsage.FileBytes - logUsage.ReserveFileBytes - before.indexBytes - before.ballastBytes
	}
	if diskUsage, err := s.options.FS.GetDiskUsage(s.options.Directory); err == nil {
		available = min(available, int64(diskUsage.AvailBytes)+logUsage.SpareBytes)
	} else if !errors.Is(err, vfs.ErrUnsupported) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.space.measuredBytes, s.space.measuredAt = available-logUsage.PendingBytes, before.chargedBytes
	return nil
}

// runIndexMonitor is a task of its own, because Pebble's Metrics waits for a write to the manifest, and
// that waits for space on a full disk.
func (s *Store) runIndexMonitor(ctx context.Context) error {
	for {
		if err := cmp.Or(periodic.Sleep(ctx, spaceRefreshInterval), s.measureIndex()); err != nil {
			return err
		}
	}
}

func (s *Store) measureIndex() error {
	return s.useIndex(func() error {
		indexBytes := int64(s.index.Metrics().DiskSpaceUsage())
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.space.indexBytes = indexBytes
		return nil
	})
}

func (s *Store) runSpaceMonitor(ctx context.Context) error {
	for nextCheck := time.Now(); ; {
		if err := s.refreshSpace(); err != nil {
			return err
		}
		if !time.Now().Before(nextCheck) {
			nextCheck = time.Now().Add(spaceRefreshInterval)
			if err := s.manageSpace(); disk.LacksSpace(err) {
				s.noteDiskFull()
			} else if err != nil {
				return err
			}
		}
		if err := s.refreshNeeded.wait(ctx, time.Until(nextCheck)); err != nil {
			return err
		}
	}
}

// manageSpace keeps the reserve files and the ballast while there is space, and frees space when there is little.
func (s *Store) manageSpace() error {
	space, logErr := s.getSpace(), s.log.Err()
	if logErr != nil && !disk.LacksSpace(logErr) {
		return logErr
	}
	if logErr == nil && space.canAllocate(0, false) {
		ballastBytes := min(space.reserveBytes/8, max(minBallastBytes, s.GetStats().LiveBytes/512))
		if err := cmp.Or(s.log.ResizeReserveFiles(s.getReserveFileTarget()), s.growBallast(ballastBytes)); err != nil || !space.isLow() {
			return err
		}
	}
	defer s.reclaimNeeded.notify()
	if err := s.log.ReleaseSpares(); err != nil {
		return err
	}
	if space.isExhausted() || logErr != nil {
		if err := s.releaseBallast(); err != nil {
			return err
		}
	}
	if logErr != nil {
		if err := s.log.Resume(); err != nil {
			return err
		}
	}
	if err := s.refreshSpace(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.space.isDiskFull = false
	return nil
}

func (s *Store) getReserveFileTarget() int64 {
	return min(s.getSpace().getMaxReserveFileBytes(), max(minReserveFileBytes, s.GetStats().LiveBytes/64))
}

func (s *Store) growBallast(size int64) error {
	if s.getSpace().ballastBytes > size/2 {
		return nil
	}
	file, err := s.options.FS.OpenReadWrite(s.getPath(ballastName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = errors.Join(file.Preallocate(0, size), file.Close())
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.space.ballastBytes = size
	return nil
}

func (s *Store) releaseBallast() error {
	if err := s.options.FS.Remove(s.getPath(ballastName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.space.ballastBytes = 0
	return nil
}
