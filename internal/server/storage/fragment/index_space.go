package fragment

import (
	"cmp"
	"context"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

// waitForSpace reports whether an index write that lacked space should be repeated, after a delay.
func (s *Store) waitForSpace() bool {
	s.noteDiskFull()
	s.indexBlocked.notify()
	s.waitWarning.Do(func() {
		s.options.Logger.Warn("the disk is full; waiting for free space", "directory", s.options.Directory)
	})
	if s.releaseBallast() != nil {
		return false
	}
	// Only an open store can free space, so a start takes some from the log.
	s.logOpenLock.acquire()
	if s.log == nil {
		if err := segmentlog.ReleaseSpace(s.options.FS, s.getPath("log")); err != nil {
			s.options.Logger.Debug("the log has released no space", "error", err)
		}
	}
	s.logOpenLock.release()
	return periodic.Sleep(s.ctx, indexRetryDelay) == nil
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

// runIndexCompactor is a task of its own, because a compaction waits for space on a full disk.
func (s *Store) runIndexCompactor(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.indexCompactionNeeded:
		}
		if err := s.compactIndex(ctx); err != nil {
			return err
		}
	}
}

// compactIndex rewrites an index that is large in relation to the data and consists mostly of deleted
// entries. Pebble would otherwise keep them until new writes trigger a compaction.
func (s *Store) compactIndex(ctx context.Context) error {
	return s.useIndex(func() error {
		stats, tableBytes := s.GetStats(), s.index.Metrics().Total().TablesSize
		if tableBytes < max(stats.LiveBytes/16, 2*stats.FragmentCount*typicalIndexEntrySize, 64<<10) || tableBytes == s.compactedIndexBytes.Load() {
			return nil
		}
		if err := s.index.Compact(ctx, []byte{0}, []byte{0xff}, false); err != nil {
			return err
		}
		s.compactedIndexBytes.Store(s.index.Metrics().Total().TablesSize)
		return nil
	})
}
