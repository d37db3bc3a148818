package mount

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

const (
	// releaseDelay is how long a refused lock waits for a RELEASE that may be on its way. The kernel
	// does not make close(2) wait for that request.
	releaseDelay = 10 * time.Millisecond
	// closeTimeout bounds how long a close waits for its locks to be released, which then continues
	// in the background. No signal ends the closes of an exiting process.
	closeTimeout = 10 * time.Second
)

// sharedMemorySuffix ends the name of the file that SQLite maps in WAL mode. Its users also store into
// the mapping under shared locks, so two mounts would lose commits. Each of them keeps a lock on the
// file, and any lock on it therefore excludes other mounts.
const sharedMemorySuffix = "-shm"

// lockTypes is indexed by lock.Mode.
var lockTypes = []uint32{syscall.F_UNLCK, syscall.F_RDLCK, syscall.F_WRLCK}

// lockUse records that an owner has requested a lock through a file handle.
//
// The kernel sends no unlock on close. A process's locks end with its FLUSH of any handle of the file.
// An owner that outlasts the RELEASE of its handle is that open file description itself. The kernel names it
// by an address, which a later description can have before that RELEASE is handled. So a RELEASE ends
// only the locks that were taken through its handle.
type lockUse struct {
	owner, handle uint64
	isFlock       bool
}

// lockUses holds the uses of one node. The zero value is empty.
type lockUses struct {
	mutex sync.Mutex
	// isFlushed tells for each use whether some descriptor of its handle has been closed.
	isFlushed map[lockUse]bool
}

func (u *lockUses) add(use lockUse) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.isFlushed == nil {
		u.isFlushed = map[lockUse]bool{}
	}
	u.isFlushed[use] = false
}

// remove forgets and returns the uses that end with the FLUSH or RELEASE of handle.
func (u *lockUses) remove(handle uint64, isEnded func(lockUse) bool) (ended []lockUse) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for use := range u.isFlushed {
		if isEnded(use) {
			delete(u.isFlushed, use)
			ended = append(ended, use)
		} else if use.handle == handle {
			u.isFlushed[use] = true
		}
	}
	return ended
}

// mayBeReleased reports whether the handle of owner may have been closed for the last time.
func (u *lockUses) mayBeReleased(owner uint64) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for use, isFlushed := range u.isFlushed {
		if use.owner == owner && !isFlushed {
			return false
		}
	}
	return owner != 0
}

// lmdbMagic starts the lock file of an LMDB database.
const lmdbMagic = 0xBEEFC0DE

// isLMDBLock reports whether change is the shared lock of byte 0 that each user of an LMDB database keeps. LMDB waits for a
// futex in that file, which no other mount could wake. So this lock excludes other mounts too.
func (f *fileSystem) isLMDBLock(ctx context.Context, file *node, change lock.Lock) (bool, error) {
	hasLockFileName := func(d *dentry) bool { return d.name == "lock.mdb" || strings.HasSuffix(d.name, "-lock") }
	if change.Mode != lock.Shared || change.Last != 0 || !slices.ContainsFunc(f.nodes.listDentries(file), hasLockFileName) {
		return false, nil
	}
	var magic [4]byte
	_, err := f.volume.ReadAt(ctx, file.id, magic[:], 0)
	return binary.NativeEndian.Uint32(magic[:]) == lmdbMagic, err
}

func decodeLock(file *node, in *fuse.LkIn) lock.Lock {
	change := lock.Lock{
		Mode:      lock.Mode(slices.Index(lockTypes, in.Lk.Typ)),
		IsFlock:   in.LkFlags&fuse.LK_FLOCK != 0,
		First:     int64(in.Lk.Start),
		Last:      int64(in.Lk.End),
		Owner:     in.Owner,
		ProcessID: in.Lk.Pid,

		ExcludesOtherClients: file.isSharedMemory.Load(),
	}
	if change.IsFlock {
		change.Owner = in.Fh
	}
	if change.Mode != lock.Unlocked {
		change.Handle = in.Fh
	}
	return change
}

func (f *fileSystem) GetLk(interrupt <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	return f.handle(interrupt, &in.InHeader, func(ctx context.Context, file *node) error {
		conflict, err := f.retryAfterCloses(ctx, file, func() (*lock.Conflict, error) { return f.volume.TestLock(ctx, file.id, decodeLock(file, in)) })
		out.Lk = fuse.FileLock{Typ: syscall.F_UNLCK}
		if conflict != nil {
			out.Lk = fuse.FileLock{Start: uint64(conflict.First), End: uint64(conflict.Last), Typ: lockTypes[conflict.Mode], Pid: conflict.ProcessID}
		}
		return err
	})
}

func (f *fileSystem) SetLk(interrupt <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return f.handle(interrupt, &in.InHeader, func(ctx context.Context, file *node) error {
		conflict, err := f.retryAfterCloses(ctx, file, func() (*lock.Conflict, error) { return f.tryLock(ctx, file, in) })
		if conflict != nil && file.lockUses.mayBeReleased(conflict.Owner) {
			time.Sleep(releaseDelay)
			conflict, err = f.tryLock(ctx, file, in)
		}
		if conflict != nil {
			return errnoError(syscall.EAGAIN)
		}
		return err
	})
}

func (f *fileSystem) SetLkw(interrupt <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return f.handle(interrupt, &in.InHeader, func(ctx context.Context, file *node) error {
		for {
			conflict, err := f.tryLock(ctx, file, in)
			if conflict == nil {
				return err
			}
			if err := f.waitForLock(ctx, interrupt, conflict); err != nil {
				return err
			}
		}
	})
}

// waitForLock is the only wait that any signal ends. It is safe to restart, since it changes nothing.
func (f *fileSystem) waitForLock(ctx context.Context, interrupt <-chan struct{}, conflict *lock.Conflict) error {
	if !f.lockWaitSlots.TryAcquire(1) {
		return errnoError(syscall.ENOLCK)
	}
	defer f.lockWaitSlots.Release(1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-interrupt:
			cancel()
		case <-ctx.Done():
		}
	}()
	if conflict.Wait(ctx) != nil {
		return errnoError(syscall.EINTR)
	}
	return nil
}

func (f *fileSystem) tryLock(ctx context.Context, file *node, in *fuse.LkIn) (*lock.Conflict, error) {
	if err := f.waitForExitRelease(ctx, lockOwnerKey{file.id, in.Owner}); err != nil {
		return nil, err
	}
	change := decodeLock(file, in)
	if change.IsFlock && change.Mode != lock.Unlocked {
		change.ProcessID = f.findFlockHolder(in)
	}
	if change.Mode != lock.Unlocked {
		holder, _ := readProcess(change.ProcessID)
		change.ProcessStartTime = holder.startTime
	}
	use := lockUse{owner: change.Owner, handle: in.Fh, isFlock: change.IsFlock}
	if change.Mode != lock.Exclusive {
		f.synchronizeFile(file)
		if err := f.prepareUnlock(ctx); err != nil { // This can release bytes.
			return nil, err
		}
	}
	if isLMDBLock, err := f.isLMDBLock(ctx, file, change); err != nil {
		return nil, err
	} else if isLMDBLock {
		change.ExcludesOtherClients = true
	}
	if change.Mode != lock.Unlocked {
		// The lock can be granted although the request fails. Another thread can also close the file
		// before the lock is granted, which forgets the use.
		file.lockUses.add(use)
		defer file.lockUses.add(use)
	}
	conflict, err := f.volume.SetLock(ctx, file.id, change)
	switch {
	case errcode.GetCode(err) == errcode.TooLarge:
		err = errnoError(syscall.ENOLCK)
	case errcode.GetCode(err) == errcode.LockLost:
		err = fmt.Errorf("%w: %w", errnoError(syscall.EIO), err) // SQLite would retry after ENOLCK.
	case conflict != nil && change.IsFlock:
		// flock(2) releases a lock to convert it, so two upgrades cannot wait for each other.
		f.releaseLocks(file, use)
	case conflict == nil && change.Mode != lock.Unlocked && err == nil:
		err = f.refreshLockedFile(ctx, file, f.handles.get(in.Fh), in.Pid)
	}
	return conflict, err
}

// prepareUnlock precedes the release of a lock, which can guard any file of any volume. It fails only if ctx ends.
func (c *connection) prepareUnlock(ctx context.Context) error {
	for _, f := range c.tree.listFileSystems() {
		f.cache.rejectFencedStores()
	}
	c.waitForDeferredStores()
	_ = c.buffers.SyncAll(ctx) // The handles that wrote report a failed commit.
	return ctx.Err()
}

// waitForDeferredStores returns early only once c.lifetime has ended, after which no lock is released.
func (c *connection) waitForDeferredStores() {
	for _, f := range c.tree.listFileSystems() {
		_ = f.cache.stores.waitForAll(c.lifetime)
	}
}

// synchronizeFile makes the kernel write back and drop the file's cached pages, so that mappings are
// coherent across mounts that lock. It fails only if the kernel has no such pages.
func (f *fileSystem) synchronizeFile(file *node) { f.kernel.InodeNotify(file.nodeID, 0, 0) }

// refreshLockedFile shows the previous holder's changes to existing mappings and to untraced calls. The kernel writes back
// no store past its own size.
func (f *fileSystem) refreshLockedFile(ctx context.Context, file *node, opened *openHandle, threadID uint32) error {
	f.splitCalls.readParts.Remove(threadID) // The thread's last read has returned.
	f.synchronizeFile(file)
	var current content.Info
	var fetch errgroup.Group // The two requests share one round trip.
	fetch.Go(func() (err error) {
		current, err = f.volume.StatContent(ctx, file.id)
		return err
	})
	if err := cmp.Or(f.refreshKernelSize(ctx, file, threadID), fetch.Wait()); err != nil {
		return err
	}
	if err := f.renewHandle(ctx, file, opened, current); err != nil {
		return err
	}
	return f.restoreKernelSize(ctx, file, threadID)
}

// releaseLocks ends the locks that were taken through uses.
func (f *fileSystem) releaseLocks(file *node, uses ...lockUse) {
	for _, use := range uses {
		_ = f.prepareUnlock(f.lifetime) // No lock is released after that context has ended.
		ctx, cancel := context.WithTimeout(f.lifetime, closeTimeout)
		_, err := f.volume.SetLock(ctx, file.id, lock.Lock{IsFlock: use.isFlock, Last: lock.MaxOffset, Owner: use.owner, Handle: use.handle})
		cancel()
		if err != nil && f.lifetime.Err() == nil {
			f.logger.Warn("release of locks is delayed", "file", file.id, "error", err)
		}
	}
}

// releaseProcessLocks ends the fcntl(2) locks of the process that closes a descriptor, and announces that the others may end.
func (f *fileSystem) releaseProcessLocks(in *fuse.FlushIn) {
	file := f.nodes.get(in.NodeId)
	if uses := file.lockUses.remove(in.Fh, func(use lockUse) bool { return use.owner == in.LockOwner && !use.isFlock }); len(uses) > 0 {
		f.releaseUnlessKilled(lockOwnerKey{file.id, in.LockOwner}, in.Pid, func() { f.releaseLocks(file, uses...) })
	}
	f.announceClose(in)
}

// releaseHandleLocks ends the flock(2) and OFD locks of an open file description.
func (f *fileSystem) releaseHandleLocks(in *fuse.ReleaseIn) {
	file := f.nodes.get(in.NodeId)
	defer f.handles.get(in.Fh).closeAnnouncement.beginRelease()()
	f.releaseLocks(file, file.lockUses.remove(in.Fh, func(use lockUse) bool { return use.handle == in.Fh })...)
}

// findFlockHolder returns the process that opened the descriptor of a flock(2), if the caller has
// inherited it from there, as when a shell runs `flock 9`. Otherwise it returns the caller's process.
func (f *fileSystem) findFlockHolder(in *fuse.LkIn) uint32 {
	if openerID := f.handles.get(in.Fh).openerID; openerID != in.Pid {
		if processID := uint32(caller.ReadStatusField(openerID, "Tgid", 10)); isDescendant(in.Pid, processID) {
			return processID
		}
	}
	return in.Lk.Pid
}

// isDescendant reports whether a thread belongs to the process ancestorID or to a descendant of it.
func isDescendant(threadID, ancestorID uint32) bool {
	for id := caller.ReadStatusField(threadID, "Tgid", 10); id != 0; id = caller.ReadStatusField(uint32(id), "PPid", 10) {
		if id == uint64(ancestorID) {
			return true
		}
	}
	return false
}
