package mount

// Programs use a shared mapping as shared memory, and the kernel reports no store into a cached page. So among the
// mounts that have a file open with O_RDWR, only its owner has cached pages. It writes them back and drops them when
// another mount asks for the file (journal/bugs/known33-shared-memory.md).

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// The owner locks ownerOffset in the file's table for ownershipPurpose. The next owner waits for that while it holds
// queueOffset, which shows its request and keeps the owner from taking the file back first.
const (
	ownershipPurpose = "mapping owner"
	queueOffset      = 0
	ownerOffset      = 1
)

const (
	// The owner polls for a request at a quarter of the age of its ownership, within these bounds.
	minOwnerPollInterval = 10 * time.Millisecond
	maxOwnerPollInterval = time.Second
	// blockedDropDelay is how long a READ waits for an invalidation that may be waiting for that READ.
	blockedDropDelay = 20 * time.Millisecond
	// saturatedWaitTimeout ends a deadlock: waiting READs can take all fileSystem.transferSlots, which writeback needs.
	saturatedWaitTimeout = time.Minute
)

// errDeferredReadAhead keeps read-ahead from waiting, because it can have locked pages whose READ has not arrived, and an
// invalidation would wait for those. The kernel then reads the faulting page alone.
const errDeferredReadAhead = errnoError(syscall.EAGAIN)

type pageRange struct{ offset, size int64 }

func (r pageRange) overlaps(other pageRange) bool {
	return r.offset < other.offset+other.size && other.offset < r.offset+r.size
}

// ownership is one period in which this mount asks for, has and gives up a file's pages.
type ownership struct {
	locks     *lock.Manager
	tableID   format.FileID
	lockOwner uint64
	// contended is closed if the acquisition has to wait, and acquired when it has ended with acquireErr.
	contended, acquired, ended chan struct{}
	acquireErr                 error

	mutex      sync.Mutex
	isYielding bool
	// firstReadEnded lets a fault end before its page is dropped, however slow the read is. It is nil until that READ.
	firstReadEnded chan struct{}
	// cached has the range of each READ whose pages may be cached, except for dropping.
	cached   map[pageRange]bool
	dropping pageRange
}

// acquirePages precedes a READ into the page cache. If it succeeds, the caller calls endRead afterwards.
func (f *fileSystem) acquirePages(ctx context.Context, file *node, in *fuse.ReadIn) (endRead func(), err error) {
	requested := pageRange{int64(in.Offset), int64(in.Size)}
	for endRead == nil && err == nil {
		pages := f.mappings.findPages(file.id)
		if pages == nil {
			return func() {}, nil
		}
		waitContext, cancel := context.WithTimeout(ctx, saturatedWaitTimeout)
		f.mappings.waitingReadCount.Add(1)
		endRead, err = f.startOwnership(file, pages).waitForAdmission(waitContext, requested)
		if waitingCount := f.mappings.waitingReadCount.Add(-1) + 1; endRead == nil && waitContext.Err() != nil {
			if err = ctx.Err(); waitingCount >= maxRequestMemory/maxRequestSize {
				err = fmt.Errorf("%d reads of mapped pages wait for their files: %w", waitingCount, waitContext.Err())
			}
		}
		cancel()
	}
	return endRead, err
}

// startOwnership returns the current ownership of a file, or starts one.
func (f *fileSystem) startOwnership(file *node, pages *mappedPages) *ownership {
	pages.mutex.Lock()
	defer pages.mutex.Unlock()
	if pages.ownership != nil {
		return pages.ownership
	}
	o := &ownership{
		locks: f.volume.NewAuxiliaryManager(), tableID: lock.DeriveID(file.id, ownershipPurpose), lockOwner: rand.Uint64(), cached: map[pageRange]bool{},
		contended: make(chan struct{}), acquired: make(chan struct{}), ended: make(chan struct{}),
	}
	ctx, cancel := context.WithCancel(f.lifetime)
	pages.ownership, pages.cancelOwnership = o, cancel
	go func() {
		defer close(o.ended)
		defer cancel()
		f.runOwnership(ctx, file, o)
		pages.mutex.Lock()
		defer pages.mutex.Unlock()
		pages.ownership = nil
	}()
	return o
}

// runOwnership ends early if ctx does, which means that the file can no longer have a writable mapping.
func (f *fileSystem) runOwnership(ctx context.Context, file *node, o *ownership) {
	// A failed acquisition can have applied, and a release that times out continues in the background.
	defer func() {
		_, _ = o.locks.SetLock(f.lifetime, o.tableID, lock.Lock{Last: lock.MaxOffset, Owner: o.lockOwner})
	}()
	err := o.acquireLock(ctx)
	if ctx.Err() != nil {
		return
	}
	o.acquireErr = err
	file.pages.workingSet.beginTurn()
	if close(o.acquired); err != nil || o.waitForRequest(ctx) != nil {
		return
	}
	file.pages.workingSet.finishTurn(ctx, func() bool { return true })
	f.dropOwnedPages(ctx, file, o)
	_ = f.stores.waitForAll(f.lifetime) // No lock is released after that context has ended.
	_ = f.volume.SyncAll(f.lifetime)    // A mutex in the mapping can guard other files. Their handles report a failed commit.
}

// dropOwnedPages does not wait for an invalidation once ctx has ended. After another open, the page can be locked by a READ
// of the next ownership, which waits for the lock of o (journal/bugs/chaos2-sendfile-hangs.md).
func (f *fileSystem) dropOwnedPages(ctx context.Context, file *node, o *ownership) {
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		for dropped, ok := o.beginNextDrop(); ok && ctx.Err() == nil; dropped, ok = o.beginNextDrop() {
			f.kernel.InodeNotify(file.nodeID, dropped.offset, dropped.size)
		}
	}()
	select {
	case <-finished:
	case <-ctx.Done():
	}
}

func (o *ownership) newLock(mode lock.Mode, offset int64) lock.Lock {
	return lock.Lock{Mode: mode, First: offset, Last: offset, Owner: o.lockOwner}
}

func (o *ownership) acquireLock(ctx context.Context) error {
	changes := []lock.Lock{o.newLock(lock.Exclusive, queueOffset), o.newLock(lock.Exclusive, ownerOffset), o.newLock(lock.Unlocked, queueOffset)}
	if conflict, err := o.locks.SetLock(ctx, o.tableID, changes...); conflict == nil {
		return err
	}
	close(o.contended)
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
func waitAndSetLock(ctx, waitContext context.Context, locks *lock.Manager, id format.FileID, changes ...lock.Lock) error {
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
			break
		}
	}
	o.mutex.Lock()
	firstReadEnded := o.firstReadEnded
	o.mutex.Unlock()
	if firstReadEnded != nil {
		<-firstReadEnded
	}
	return periodic.Sleep(ctx, minOwnerPollInterval)
}

// waitForAdmission returns neither endRead nor an error if o or ctx has ended.
func (o *ownership) waitForAdmission(ctx context.Context, requested pageRange) (endRead func(), err error) {
	isReadAhead := requested.size > int64(os.Getpagesize())
	contended := o.contended
	if !isReadAhead || isClosed(o.acquired) {
		contended = nil
	}
	select {
	case <-o.acquired:
	case <-contended:
		return nil, errDeferredReadAhead
	case <-o.ended:
		return nil, nil
	case <-ctx.Done():
		return nil, nil
	}
	for hasWaited := false; o.acquireErr == nil; hasWaited = true {
		if endRead := o.admitRead(requested, hasWaited); endRead != nil {
			return endRead, nil
		} else if isReadAhead {
			return nil, errDeferredReadAhead
		}
		select {
		case <-time.After(blockedDropDelay):
		case <-o.ended:
			return nil, nil
		case <-ctx.Done():
			return nil, nil
		}
	}
	return nil, o.acquireErr
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// admitRead returns nil if the READ must wait for the next ownership. One that can block the invalidation in progress
// is admitted, and its pages are dropped again.
func (o *ownership) admitRead(requested pageRange, hasWaited bool) (endRead func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isYielding && (!hasWaited || !requested.overlaps(o.dropping)) {
		return nil
	}
	if o.cached[requested] = true; o.firstReadEnded != nil {
		return func() {}
	}
	o.firstReadEnded = make(chan struct{})
	return func() { close(o.firstReadEnded) }
}

// beginNextDrop stops admitting READs. It reports false once no page is cached.
func (o *ownership) beginNextDrop() (dropped pageRange, ok bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isYielding, o.dropping = true, pageRange{}
	for o.dropping = range o.cached {
		delete(o.cached, o.dropping)
		return o.dropping, true
	}
	return o.dropping, false
}
