// Package drive joins the fragment stores on a storage server's drives into one, and survives the failure
// of all but the last.
//
// Each placement group has a primary drive, which takes its puts. Other drives can hold fragments of it too,
// while the group moves or after an old drive has returned. Reads, listings and changes cover all of them.
//
// Invariants:
//   - A drive takes puts only after its identity file names this server and its cluster.
//   - A fragment leaves a drive only by a change, or once its copy on the primary drive is durable and verified.
//   - Whenever a drive with fragments of a group leaves or joins, Options.OnChange names that group.
//   - The layout is derived from the drives' contents and never stored, so a drive of any age needs no special case.
//
// All methods are safe for concurrent use.
package drive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/base/executor"
	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/disk"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// Options configures a Set. All fields but Executors are required.
type Options struct {
	ServerName string
	// Directories has one directory on each drive.
	Directories []string
	// Store configures the stores, which share its CapacityBytes and CacheBytes equally. It needs FS and Logger.
	Store fragment.Options
	// Executors, if any, share the drives. See fragment.Options.Executor.
	Executors []*executor.Executor
	// Timeout is the age of an unfinished put at which its drive counts as hung.
	Timeout time.Duration
	// OnChange receives the groups that may have lost fragments or regained deleted ones. It must not call the Set.
	OnChange func(groups ...uint32)
}

// Set is the drives of one server.
type Set struct {
	options  Options
	layout   atomic.Pointer[layout] // replaced with mutex held
	failure  chan error
	closing  chan struct{}
	watchers sync.WaitGroup
	// guards has the current guard of each drive, or is nil for a lone drive.
	guards           []atomic.Pointer[disk.Guard]
	isStalled        atomic.Bool
	stopHangDetector func()
	// moveLock is shared by changes, and exclusive while fragments are copied, so that no change misses a copy.
	moveLock *semaphore.Weighted

	mutex      failstop.Mutex // never held during I/O
	drives     []drive
	clusterID  uint64
	heldGroups []uint32
}

type drive struct {
	directory string
	store     *fragment.Store // nil unless the drive works
	err       error           // why store is nil
	// hasIdentity is set while the directory has the identity file that the store was opened or bound with.
	hasIdentity bool
	owner       identity  // the contents of that file
	retryTime   time.Time // of the next attempt to open it
	isClosing   bool      // its failed store is still open
}

// Status describes one drive.
type Status struct {
	Directory string
	// Err is nil if the drive works.
	Err error
	// GroupCount is the number of groups whose primary drive this is.
	GroupCount int
	fragment.Stats
}

// Open opens the drives. It fails if none works, or if they belong to different clusters.
func Open(options Options) (*Set, error) {
	driveCount := int64(len(options.Directories))
	options.Store.CapacityBytes = (options.Store.CapacityBytes + driveCount - 1) / driveCount
	options.Store.CacheBytes = (options.Store.CacheBytes + driveCount - 1) / driveCount
	s := &Set{options: options, failure: make(chan error, 1), closing: make(chan struct{}), moveLock: semaphore.NewWeighted(exclusiveWeight)}
	s.layout.Store(&layout{})
	s.drives = make([]drive, driveCount)
	s.installGuards()
	ctx, cancel := context.WithCancel(context.Background())
	var detector, opens sync.WaitGroup
	detector.Go(func() { s.runHangDetector(ctx) })
	s.stopHangDetector = func() {
		cancel()
		detector.Wait()
		s.waitForAbandonedOperations()
	}
	errs := make([]error, driveCount)
	for index, directory := range options.Directories {
		opens.Go(func() {
			store, owner, err := s.options.openDirectory(directory)
			errs[index] = err
			s.updateDrive(index, func(d *drive) {
				*d = drive{directory: directory, store: store, err: err, hasIdentity: owner.ClusterID != 0, owner: owner}
			})
		})
	}
	opens.Wait()
	if !slices.Contains(errs, nil) {
		s.stopHangDetector()
		return nil, errors.Join(errs...)
	}
	for index, d := range s.drives {
		if err := s.adoptCluster(d.owner.ClusterID); err != nil {
			return nil, errors.Join(fmt.Errorf("open storage directory %s: %w", options.Directories[index], err), s.Close())
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateLayout(nil)
	for index, d := range s.drives {
		if d.store == nil {
			options.Store.Logger.Error("drive cannot be opened", "error", d.err)
		} else {
			s.startWatcher(index, d.store)
		}
	}
	return s, nil
}

// adoptCluster fails if the set already belongs to a cluster other than clusterID. 0 matches any.
func (s *Set) adoptCluster(clusterID uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.clusterID == 0 {
		s.clusterID = clusterID
	} else if clusterID != 0 && clusterID != s.clusterID {
		return errcode.New(errcode.InvalidArgument, "cluster ID is %d, but this server's data belongs to cluster %d", clusterID, s.clusterID)
	}
	return nil
}

// GetClusterID returns the cluster that the drives belong to, or 0 if all are new.
func (s *Set) GetClusterID() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.clusterID
}

// JoinCluster binds the new drives to clusterID, and fails if the others belong to another cluster. It can be repeated
// after errcode.Unavailable. It must succeed before the first Put or CheckDrive, and calls must not overlap.
func (s *Set) JoinCluster(clusterID uint64) error {
	if err := s.adoptCluster(clusterID); err != nil {
		return err
	}
	for index, d := range s.copyDrives() {
		if d.store == nil || d.hasIdentity {
			continue
		}
		owner, err := s.options.writeIdentity(d.directory, clusterID)
		if err == nil {
			s.updateDrive(index, func(d *drive) { d.hasIdentity, d.owner = true, owner })
			continue
		}
		if !disk.LacksDescriptors(err) {
			d.store.Fail(err)
		}
		return errcode.New(errcode.Unavailable, "%v", err)
	}
	return nil
}

func (s *Set) copyDrives() []drive {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.drives)
}

func (s *Set) updateDrive(index int, update func(*drive)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.drives[index])
}

func listStores(drives []drive) (stores []*fragment.Store) {
	for _, d := range drives {
		if d.store != nil {
			stores = append(stores, d.store)
		}
	}
	return stores
}

// ListDrives returns the status of each of Options.Directories.
func (s *Set) ListDrives() (statuses []Status) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	groupCounts := s.layout.Load().countGroups()
	for _, d := range s.drives {
		status := Status{Directory: d.directory, Err: d.err, GroupCount: groupCounts[d.store]}
		if d.store != nil {
			status.Stats = d.store.GetStats()
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// ListDirectories returns the directories of the drives in use, of which there is at least one.
func (s *Set) ListDirectories() (directories []string) {
	for _, d := range s.copyDrives() {
		if d.store != nil {
			directories = append(directories, d.directory)
		}
	}
	return directories
}

// HasFailedDrive reports whether some drive is not in use.
func (s *Set) HasFailedDrive() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.drives, func(d drive) bool { return d.store == nil })
}

// Failed delivers the error of the last working drive. The set must then be closed.
func (s *Set) Failed() <-chan error { return s.failure }

// Close closes the stores. No CheckDrive may run.
func (s *Set) Close() (err error) {
	defer s.stopHangDetector()
	close(s.closing)
	s.watchers.Wait()
	for _, store := range listStores(s.copyDrives()) {
		err = errors.Join(err, store.Close())
	}
	return err
}
