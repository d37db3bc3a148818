package mount

// Programs use a shared mapping as shared memory, and the kernel reports no store into a cached page. So among the
// mounts that have a file open with O_RDWR, only its owner has cached pages. An ownership lasts for one read lease.
//
// The ownership of a mount that stops passes on without its stores, so a mutex in the mapping can get a second holder.
// Each process that may store therefore also holds a fence, which is a lock whose loss stops its changes as that of a flock does.

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// The owner locks ownerOffset in the file's table for ownershipPurpose. The next owner waits for that while it holds
// queueOffset, which shows its request and keeps the owner from taking the file back first.
const (
	ownershipPurpose = "mapping owner"
	queueOffset      = 0
	ownerOffset      = 1
	fencePurpose     = "mapping fence"
)

// The owner polls for a request at a quarter of the age of its ownership, within these bounds.
const (
	minOwnerPollInterval = 10 * time.Millisecond
	maxOwnerPollInterval = time.Second
)

// ownership is one period in which only this mount has a file's pages.
type ownership struct {
	locks, fenceLocks vfs.Locks
	tableID, fenceID  format.FileID
	lockOwner         uint64

	// mutex is held during each change of a fence.
	mutex sync.Mutex
	// fences tells whether the fence of each handle that has requested one is held. It is nil after the release.
	fences map[uint64]bool
}

// acquireOwnership must be followed by releaseOwnership even if it fails, since it can have applied.
func (c *pageCache) acquireOwnership(id format.FileID) (*ownership, error) {
	o := &ownership{
		locks: c.volume.NewAuxiliaryManager(), tableID: lock.DeriveID(id, ownershipPurpose), lockOwner: rand.Uint64(),
		fenceLocks: c.volume, fenceID: lock.DeriveID(id, fencePurpose), fences: map[uint64]bool{},
	}
	return o, o.acquireLock(c.lifetime)
}

func (o *ownership) newLock(mode lock.Mode, offset int64) lock.Lock {
	return lock.Lock{Mode: mode, First: offset, Last: offset, Owner: o.lockOwner}
}

func (o *ownership) acquireLock(ctx context.Context) error {
	changes := []lock.Lock{o.newLock(lock.Exclusive, queueOffset), o.newLock(lock.Exclusive, ownerOffset), o.newLock(lock.Unlocked, queueOffset)}
	if conflict, err := o.locks.SetLock(ctx, o.tableID, changes...); conflict == nil {
		return err
	}
	if err := waitAndSetLock(ctx, ctx, o.locks, o.tableID, changes[0]); err != nil {
		return err
	}
	err := waitAndSetLock(ctx, ctx, o.locks, o.tableID, changes[1:]...)
	if errors.Is(err, errcode.LockLost) { // The position in the queue has ended with the session.
		if _, err = o.locks.SetLock(ctx, o.tableID, changes[2]); err == nil {
			err = waitAndSetLock(ctx, ctx, o.locks, o.tableID, changes...)
		}
	}
	return err
}

// waitAndSetLock repeats SetLock until no lock prevents changes. waitContext bounds only the waits for such locks.
func waitAndSetLock(ctx, waitContext context.Context, locks vfs.Locks, id format.FileID, changes ...lock.Lock) error {
	for {
		conflict, err := locks.SetLock(ctx, id, changes...)
		if conflict == nil {
			return err
		}
		if err := conflict.Wait(waitContext); err != nil {
			return err
		}
	}
}

// waitForRequest returns nil once another mount asks for the file, or has taken it from an expired session.
func (o *ownership) waitForRequest(ctx context.Context) error {
	for startTime := time.Now(); ; {
		if err := periodic.Sleep(ctx, min(max(time.Since(startTime)/4, minOwnerPollInterval), maxOwnerPollInterval)); err != nil {
			return err
		}
		if conflict, err := o.locks.TestLock(ctx, o.tableID, o.newLock(lock.Exclusive, queueOffset)); conflict != nil || errors.Is(err, errcode.LockLost) {
			return nil
		}
	}
}

// acquireFence precedes the reply to a READ for a writable mapping of opened. After the release, no READ is admitted.
func (o *ownership) acquireFence(ctx context.Context, handleID uint64, opened *openHandle) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.fences == nil || o.fences[handleID] {
		return nil
	}
	holder, _ := readProcess(uint32(caller.ReadStatusField(opened.openerID, "Tgid", 10)))
	fence := lock.Lock{Mode: lock.Shared, ExcludesOtherClients: true, Owner: handleID, ProcessID: holder.id, ProcessStartTime: holder.startTime}
	err := waitAndSetLock(ctx, ctx, o.fenceLocks, o.fenceID, fence)
	o.fences[handleID] = err == nil
	return err
}

// releaseOwnership follows the eviction of the file's pages. Lost fences poison the file, and are kept until that ends.
// A release that times out continues in the background.
func (c *pageCache) releaseOwnership(file *node, o *ownership) {
	c.waitForDeferredStores()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	var unlocks []lock.Lock
	for handleID := range o.fences {
		unlocks = append(unlocks, lock.Lock{Owner: handleID})
	}
	if o.fences = nil; len(unlocks) > 0 {
		if file.pages.hasReaders() {
			_ = c.buffers.SyncAll(c.lifetime) // A mutex in the mapping can guard other files. Their handles report a failed commit.
		}
		releaseFences := func() { _, _ = o.fenceLocks.SetLock(c.lifetime, o.fenceID, unlocks...) }
		if err := o.fenceLocks.CheckLocks(c.lifetime, o.fenceID); !errors.Is(err, errcode.LockLost) || !c.mappings.poisonFile(file.id, releaseFences) {
			releaseFences()
		}
	}
	_, _ = o.locks.SetLock(c.lifetime, o.tableID, lock.Lock{Last: lock.MaxOffset, Owner: o.lockOwner})
}
