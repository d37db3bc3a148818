package fragment

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/blindfs/blindfs/internal/server/disk"
)

func (s *Store) runSpaceMonitor(ctx context.Context) error {
	for openTime, nextCheck := time.Now(), time.Now(); ; {
		if err := s.refreshSpace(); err != nil {
			return err
		}
		if !time.Now().Before(nextCheck) {
			nextCheck = time.Now().Add(spaceRefreshInterval)
			s.mutex.Lock()
			s.space.earlierPutBytes = [2]int64{s.space.earlierPutBytes[1], s.space.putBytes}
			// Most of a drive that returns after a failure is deleted at once, and should not wait for the next round.
			if s.counters.usedBytes < s.space.roundUsedBytes/2 && time.Since(openTime) >= spaceRefreshInterval {
				s.reclaimNeeded.notify()
			}
			s.mutex.Unlock()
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
	s.space.recordLimitBytes = available + logUsage.RecordBytes
	return nil
}

// manageSpace keeps the reserve files and the ballast while there is space, and frees space when there is little.
func (s *Store) manageSpace() error {
	space, logErr := s.getSpace(), s.log.Err()
	if logErr != nil && !disk.LacksSpace(logErr) {
		return logErr
	}
	if logErr == nil && space.canAllocate(0, false) {
		ballastBytes := min(space.reserveBytes/8, max(minBallastBytes, s.GetStats().LiveBytes/512))
		if space.isLow() {
			defer s.reclaimNeeded.notify()
		}
		// Spares count as available, but only the log can write to them.
		hasFreeSpace := space.getAvailableBytes()-s.log.GetUsage().SpareBytes >= space.reserveBytes/2
		if err := cmp.Or(s.log.ResizeReserveFiles(s.getReserveFileTarget()), s.growBallast(ballastBytes)); err != nil || hasFreeSpace {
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
	err = errors.Join(disk.Preallocate(file, 0, size), file.Close())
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
