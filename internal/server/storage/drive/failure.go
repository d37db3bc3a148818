package drive

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/server/disk"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// reopenDelay is the time between attempts to open a drive that is present but unusable. Each can replay its log.
const reopenDelay = 30 * time.Second

func (s *Set) startWatcher(index int, store *fragment.Store) {
	s.watchers.Go(func() {
		select {
		case err := <-store.Failed():
			s.detachDrive(index, store, err)
		case <-s.closing:
		}
	})
}

// detachDrive gives a failed store's groups to the other drives, and closes it. The last store stays, so that
// calls return its error and do not report its fragments as missing.
func (s *Set) detachDrive(index int, store *fragment.Store, cause error) {
	s.mutex.Lock()
	if len(listStores(s.drives)) == 1 {
		s.mutex.Unlock()
		select {
		case s.failure <- cause:
		default:
		}
		return
	}
	groups := s.layout.Load().listGroups(store)
	s.drives[index].store, s.drives[index].err, s.drives[index].isClosing = nil, cause, true
	if errors.Is(cause, fs.ErrNotExist) {
		s.drives[index].hasIdentity = false // The drive was removed, and may be back before the next check.
	} else if errors.Is(cause, disk.ErrAbandoned) || errors.Is(cause, fragment.ErrIndexDamaged) { // It has lost nothing.
		s.drives[index].hasIdentity, s.drives[index].retryTime = false, time.Now().Add(reopenDelay)
	}
	s.updateLayout(nil)
	s.options.OnChange(groups...)
	s.mutex.Unlock()
	s.options.Store.Logger.Error("drive failed; repairing its groups on the others", "directory", s.options.Directories[index], "group_count", len(groups))
	_ = store.Close() // It repeats cause.
	s.updateDrive(index, func(d *drive) { d.isClosing = false })
}

// CheckDrive fails the drive of Options.Directories[index] if it was removed, and opens it if it was replaced or
// no longer hangs. It can block for as long as a lone drive does. Calls for one drive must not overlap.
func (s *Set) CheckDrive(index int) {
	d := s.copyDrives()[index]
	if !s.renewGuard(index, d) {
		return
	}
	owner, err := s.options.readIdentity(d.directory)
	switch {
	case disk.LacksDescriptors(err):
	case d.store != nil:
		if err == nil && owner != d.owner {
			err = fmt.Errorf("another drive is mounted at %s: %w", d.directory, fs.ErrNotExist)
		}
		if err != nil {
			d.store.Fail(err)
		}
	case d.hasIdentity:
		// A failed drive would lose fragments again and again, so it stays unused until it has been removed or emptied.
		s.updateDrive(index, func(d *drive) { d.hasIdentity = !errors.Is(err, fs.ErrNotExist) })
	case !time.Now().Before(d.retryTime):
		store, owner, err := s.openReplacement(d.directory, owner)
		if err == nil {
			s.attachDrive(index, store, owner)
			return
		}
		if d.err = err; !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			d.retryTime = time.Now().Add(reopenDelay)
		}
		s.updateDrive(index, func(stored *drive) { stored.err, stored.retryTime = d.err, d.retryTime })
	}
}

// openReplacement does not create directory, which would then be on the file system of its parent.
func (s *Set) openReplacement(directory string, owner identity) (*fragment.Store, identity, error) {
	if err := s.adoptCluster(owner.ClusterID); err != nil {
		return nil, owner, err
	}
	if _, err := s.options.Store.FS.Stat(directory); err != nil {
		return nil, owner, err
	}
	store, owner, err := s.options.openDirectory(directory)
	if err != nil {
		return nil, owner, err
	}
	if owner.ClusterID == 0 {
		owner, err = s.options.writeIdentity(directory, s.GetClusterID())
	} else {
		err = s.adoptCluster(owner.ClusterID)
	}
	if err != nil {
		return nil, owner, errors.Join(err, store.Close())
	}
	return store, owner, nil
}

func (s *Set) attachDrive(index int, store *fragment.Store, owner identity) {
	s.options.Store.Logger.Info("drive is in use again", "directory", s.options.Directories[index])
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.drives[index] = drive{directory: s.options.Directories[index], store: store, hasIdentity: true, owner: owner}
	primaries := map[uint32]*fragment.Store{}
	for group := range store.GetGroupStats() {
		primaries[group] = nil
	}
	s.updateLayout(primaries)
	s.options.OnChange(slices.Collect(maps.Keys(primaries))...)
	s.startWatcher(index, store)
}
