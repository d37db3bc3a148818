package mount

// The kernel grants a flock of a directory without a request. So before each request the mount looks for such locks in
// /proc, and takes them in the cluster before it serves their holder.

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
)

const (
	// maxWatchedDirectories and maxScannedDescriptors bound the reads of /proc for one request.
	maxWatchedDirectories = 16
	maxScannedDescriptors = 128
	// descriptorInstallTimeout is how long after OPENDIR the opener may still lack its descriptor.
	descriptorInstallTimeout = time.Second
	// directoryLockTimeout bounds the wait for one holder, because the waiting request can hold a directory's lock in the kernel.
	directoryLockTimeout = 30 * time.Second
	unlockPollInterval   = 50 * time.Millisecond
)

// watchedDirectory is an open directory on which its opener can have a flock.
type watchedDirectory struct {
	fileSystem *fileSystem
	directory  *node
	handle     *openHandle
	openerID   uint32
	processID  uint32
	openTime   time.Time

	mutex sync.Mutex
	// descriptors has the names in /proc/PID/fdinfo that showed the directory's inode number.
	descriptors []string
	// mirror is nil if the kernel showed no lock.
	mirror   *mirroredLock
	isClosed bool
}

// mirroredLock is the cluster's copy of a lock that the kernel has granted.
type mirroredLock struct {
	mode    lock.Mode
	release func()
	// decided is closed once err is set. A refusal lasts until the unlock, so that no later step of the holder applies.
	decided chan struct{}
	err     error
}

// directoryWatches has the open directories that are locked or have not been listed, oldest first. The zero value is empty.
type directoryWatches struct {
	mutex sync.Mutex
	// watched is replaced on each change.
	watched []*watchedDirectory
}

func (d *directoryWatches) listWatched() []*watchedDirectory {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.watched
}

func (d *directoryWatches) addWatch(f *fileSystem, directory *node, handle *openHandle, openerID uint32) {
	processID := uint32(caller.ReadStatusField(openerID, "Tgid", 10))
	if processID == 0 {
		return
	}
	if unlocked := slices.DeleteFunc(slices.Clone(d.listWatched()), (*watchedDirectory).isLocked); len(unlocked) >= maxWatchedDirectories {
		d.removeWatch(unlocked[0].handle)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.watched = append(slices.Clip(d.watched), &watchedDirectory{fileSystem: f, directory: directory, handle: handle, openerID: openerID, processID: processID, openTime: time.Now()})
}

// removeWatch also releases the lock of handle.
func (d *directoryWatches) removeWatch(handle *openHandle) {
	d.removeWatchIf(handle, func(*watchedDirectory) bool { return true })
}

// recordListing stops the watch of an unlocked directory, because a walk keeps many listed ones open.
func (d *directoryWatches) recordListing(handle *openHandle) {
	d.removeWatchIf(handle, func(w *watchedDirectory) bool { return !w.isLocked() })
}

func (d *directoryWatches) removeWatchIf(handle *openHandle, shouldRemove func(*watchedDirectory) bool) {
	watched := d.listWatched()
	index := slices.IndexFunc(watched, func(w *watchedDirectory) bool { return w.handle == handle && shouldRemove(w) })
	if index < 0 {
		return
	}
	watched[index].close()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.watched = slices.DeleteFunc(slices.Clone(d.watched), func(w *watchedDirectory) bool { return w.handle == handle })
}

func (w *watchedDirectory) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed = true; w.mirror != nil {
		w.mirror.release()
		w.mirror = nil
	}
}

func (w *watchedDirectory) isLocked() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.mirror != nil
}

// waitForDirectoryLocks precedes a request. It returns once the cluster has the directory locks of the caller's
// process and of its ancestors, in all volumes.
func (c *connection) waitForDirectoryLocks(ctx context.Context, threadID uint32) error {
	for _, w := range c.directoryWatches.listWatched() {
		mirror, isVisible := w.fileSystem.updateMirror(w)
		if mirror == nil {
			if !isVisible && (threadID == w.openerID || time.Since(w.openTime) > descriptorInstallTimeout) {
				c.directoryWatches.removeWatch(w.handle)
			}
			continue
		}
		// The mount itself, whose probes must not wait, can be a descendant of the holder.
		if isClosed(mirror.decided) && mirror.err == nil || !isDescendant(threadID, w.processID) || isDescendant(threadID, uint32(os.Getpid())) {
			continue
		}
		select {
		case <-mirror.decided:
		case <-ctx.Done():
			return ctx.Err()
		}
		if mirror.err != nil {
			return mirror.err
		}
	}
	return nil
}

// updateMirror makes the cluster's lock follow the kernel's. If the opener has no descriptor, a child can still have one,
// so the lock then lasts until RELEASEDIR.
func (f *fileSystem) updateMirror(w *watchedDirectory) (mirror *mirroredLock, isVisible bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return nil, false
	}
	mode, isVisible := w.readKernelLock(f.prober.connectionID.Load())
	if w.mirror != nil && isVisible && w.mirror.mode != mode {
		w.mirror.release()
		w.mirror = nil
	}
	if w.mirror == nil && mode != lock.Unlocked {
		ctx, release := context.WithCancel(f.lifetime)
		w.mirror = &mirroredLock{mode: mode, release: release, decided: make(chan struct{})}
		go f.runMirror(ctx, w, w.mirror)
	}
	return w.mirror, isVisible
}

// runMirror holds the cluster's lock until ctx ends. The kernel already excludes this mount's processes from each other.
func (f *fileSystem) runMirror(ctx context.Context, w *watchedDirectory, mirror *mirroredLock) {
	holder, _ := readProcess(w.processID)
	change := lock.Lock{
		Mode: lock.Shared, ExcludesOtherClients: mirror.mode == lock.Exclusive, IsFlock: true, Last: lock.MaxOffset,
		Owner: uint64(advanceClock()), ProcessID: w.processID, ProcessStartTime: holder.startTime,
	}
	defer f.releaseLocks(w.directory, lockUse{owner: change.Owner, isFlock: true})
	if err := f.acquireDirectoryLock(ctx, w.directory, change); err != nil && ctx.Err() == nil {
		f.logger.Error("calls of a process fail until it releases its flock of a directory", "process", w.processID, "directory", w.directory.id, "error", err)
		mirror.err = errnoError(syscall.ENOLCK)
	}
	close(mirror.decided)
	for range periodic.Ticks(ctx, unlockPollInterval) {
		f.updateMirror(w)
	}
}

// acquireDirectoryLock applies its timeout only to a conflict, so that calls still block while the cluster is unreachable.
func (f *fileSystem) acquireDirectoryLock(ctx context.Context, directory *node, change lock.Lock) error {
	waitContext, cancel := context.WithTimeout(ctx, directoryLockTimeout)
	defer cancel()
	if err := waitAndSetLock(ctx, waitContext, f.volume, directory.id, change); err != nil {
		return fmt.Errorf("wait up to %v for other mounts' locks: %w", directoryLockTimeout, err)
	}
	return nil
}

// readKernelLock returns the strongest flock that the opener's descriptors of the directory have. The caller holds w.mutex.
func (w *watchedDirectory) readKernelLock(connectionID uint32) (mode lock.Mode, isVisible bool) {
	knownCount := len(w.descriptors)
	if w.descriptors, mode = w.scanDescriptors(w.descriptors, connectionID); knownCount == 0 || len(w.descriptors) < knownCount {
		if directory, err := os.Open(fmt.Sprintf("/proc/%d/fdinfo", w.processID)); err == nil {
			names, _ := directory.Readdirnames(maxScannedDescriptors)
			directory.Close()
			w.descriptors, mode = w.scanDescriptors(names, connectionID)
		}
	}
	return mode, len(w.descriptors) > 0
}

func (w *watchedDirectory) scanDescriptors(names []string, connectionID uint32) (matches []string, mode lock.Mode) {
	inodeNumber := w.directory.inodeNumber
	// Another mount of the volume has the same inode number, but not the same device.
	inodeLine, lockedInode := fmt.Appendf(nil, "\nino:\t%d\n", inodeNumber), fmt.Appendf(nil, " 00:%02x:%d ", connectionID, inodeNumber)
	for _, name := range names {
		info, _ := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%s", w.processID, name))
		if !bytes.Contains(info, inodeLine) {
			continue
		}
		matches = append(matches, name)
		for line := range bytes.Lines(info) {
			if bytes.Contains(line, []byte(" FLOCK ")) && bytes.Contains(line, lockedInode) {
				if mode = max(mode, lock.Shared); bytes.Contains(line, []byte(" WRITE ")) {
					mode = lock.Exclusive
				}
			}
		}
	}
	return matches, mode
}
