package drive

import (
	"context"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/server/disk"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// A hung drive is abandoned, which fails its store like any I/O error. It is opened again once its last operation has
// returned. That needs another drive that works: a pause of shared hardware must not start the repair of all drives.
const (
	// checksPerTimeout is the number of checks in one Options.Timeout.
	checksPerTimeout = 10
	// maxOperationAge, in checks, is the limit for operations that no put waits for, such as the sync of a large file.
	maxOperationAge = 6 * checksPerTimeout
)

// installGuards puts each of several drives under a guard. A lone drive cannot be given up, and is spared the cost.
func (s *Set) installGuards() {
	if len(s.options.Directories) == 1 {
		return
	}
	fileSystem := s.options.Store.FS
	prefixes := make([]string, len(s.options.Directories))
	s.guards = make([]atomic.Pointer[disk.Guard], len(prefixes))
	for index, directory := range s.options.Directories {
		prefixes[index] = filepath.Clean(directory) + string(filepath.Separator)
		s.guards[index].Store(disk.NewGuard())
	}
	s.options.Store.FS = disk.NewGuardedFS(fileSystem, func(path string) (guard *disk.Guard) {
		path, matchLength := filepath.Clean(path)+string(filepath.Separator), 0
		for index, prefix := range prefixes {
			if len(prefix) > matchLength && strings.HasPrefix(path, prefix) {
				guard, matchLength = s.guards[index].Load(), len(prefix)
			}
		}
		return guard
	})
}

// GetFS returns the file system for other files in Options.Directories. Its operations end when their drive is abandoned.
func (s *Set) GetFS() vfs.FS { return s.options.Store.FS }

// IsStalled reports whether a drive that is in use holds puts for more than Options.Timeout.
func (s *Set) IsStalled() bool { return s.isStalled.Load() }

func (s *Set) runHangDetector(ctx context.Context) {
	// wasSuspect has the drives that hung at the previous check, after which another drive responded.
	var wasSuspect map[int]bool
	var responded <-chan struct{}
	for range periodic.ImmediateTicks(ctx, s.options.Timeout/checksPerTimeout) {
		isSuspect, isStalled, hasResponse := map[int]bool{}, false, len(responded) > 0
		drives := s.copyDrives()
		var others []string
		for index, d := range drives {
			isLate, isSlow := false, false
			if d.store != nil {
				isLate, isSlow = d.store.CheckStall(s.options.Timeout)
			}
			if s.guards == nil {
				isStalled = isSlow
				break
			}
			guard := s.guards[index].Load()
			isHung := guard.AgeOperations() > maxOperationAge || isLate && !d.store.IsDiskFull()
			switch {
			case guard.IsAbandoned():
			case isHung && (d.store == nil || wasSuspect[index] && hasResponse):
				abandonDrive(guard, d.store)
			case isHung:
				isSuspect[index], isStalled = true, isStalled || isSlow && wasSuspect[index]
			case d.store != nil:
				others, isStalled = append(others, d.directory), isStalled || isSlow
			}
		}
		if wasSuspect, responded = isSuspect, nil; len(isSuspect) > 0 {
			responded = s.probeDrives(others)
		}
		if s.isStalled.Swap(isStalled) != isStalled {
			s.options.Store.Logger.Warn("the state of the disk has changed", "holds_puts", isStalled, "timeout", s.options.Timeout)
		}
	}
}

func abandonDrive(guard *disk.Guard, store *fragment.Store) {
	if store != nil {
		store.Fail(disk.ErrAbandoned)
	}
	guard.Abandon()
}

// probeDrives returns a channel that gets an element for each of directories that completes a sync.
func (s *Set) probeDrives(directories []string) <-chan struct{} {
	responded := make(chan struct{}, len(directories))
	for _, directory := range directories {
		go func() {
			if disk.SyncDirectory(s.GetFS(), directory) == nil {
				responded <- struct{}{}
			}
		}()
	}
	return responded
}

// renewGuard reports whether a drive can be accessed. It replaces an abandoned guard once the store is closed and no
// operation remains, so that no old write can follow a new one.
func (s *Set) renewGuard(index int, d drive) bool {
	if s.guards == nil || !s.guards[index].Load().IsAbandoned() {
		return true
	}
	if d.store != nil || d.isClosing || time.Now().Before(d.retryTime) || !s.guards[index].Load().IsIdle() {
		return false
	}
	s.guards[index].Store(disk.NewGuard())
	return true
}

// waitForAbandonedOperations waits for at most Options.Timeout, so that a drive that has resumed is unlocked.
func (s *Set) waitForAbandonedOperations() {
	deadline := time.Now().Add(s.options.Timeout)
	for index := range s.guards {
		for !s.guards[index].Load().IsIdle() && time.Now().Before(deadline) {
			time.Sleep(s.options.Timeout / checksPerTimeout / 10)
		}
	}
}
