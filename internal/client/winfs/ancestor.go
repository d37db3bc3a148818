package winfs

// A directory cannot be renamed while any client has a handle below it ([MS-FSA] 2.1.4.2). So a client holds a shared
// cluster lock for each ancestor of its handles, and the rename of a directory needs the exclusive one.

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// renameLockOwner differs from lockOwner, so that the client's own handles prevent a rename too.
const renameLockOwner = lockOwner + 2

// ancestor is a directory below which the client has handles, or is opening one.
type ancestor struct {
	id format.FileID
	// referenceCount is guarded by the volume's mutex.
	referenceCount int
	// turn guards lockSequence, and is held during each change of the shared lock.
	turn *semaphore.Weighted
	// lockSequence is the volume's ancestorLockCount after the lock's acquisition, or 0 without the lock.
	lockSequence uint64
}

func getDescendantTable(directory format.FileID) format.FileID {
	return lock.DeriveID(directory, "open descendants")
}

// lockAncestors locks the directories of target, which is a result of resolve for names, and returns a location that
// was current under the locks. lockCount is ancestorLockCount before that resolve. It fails with errNameChanged if
// names has other directories by then.
func (v *volume) lockAncestors(ctx context.Context, names []string, target location, lockCount uint64) (location, []*ancestor, error) {
	if len(names) < 2 || v.isSnapshot() {
		return target, nil, nil
	}
	v.mutex.Lock()
	ancestors := v.referenceAncestors(target.link)
	v.mutex.Unlock()
	var locking errgroup.Group
	sequences := make([]uint64, len(ancestors))
	for index, a := range ancestors {
		locking.Go(func() (err error) {
			sequences[index], err = v.lockAncestor(ctx, a)
			return err
		})
	}
	err := locking.Wait()
	if directories := target.directories; err == nil && slices.Max(sequences) > lockCount {
		if target, err = v.resolve(ctx, names); err == nil && !slices.Equal(target.directories, directories) {
			err = errNameChanged
		}
	}
	if err != nil {
		_ = v.releaseAncestors(ctx, ancestors) // The client completes a release that has timed out.
		return target, nil, err
	}
	return target, ancestors, nil
}

// referenceAncestors needs the volume's mutex. It omits the root, which cannot be renamed.
func (v *volume) referenceAncestors(entry link) (ancestors []*ancestor) {
	for _, id := range entry.directories[1:] {
		if v.ancestors[id] == nil {
			v.ancestors[id] = &ancestor{id: id, turn: semaphore.NewWeighted(1)}
		}
		v.ancestors[id].referenceCount++
		ancestors = append(ancestors, v.ancestors[id])
	}
	return ancestors
}

// lockAncestor waits for any rename of a that is in progress, and returns its lockSequence.
func (v *volume) lockAncestor(ctx context.Context, a *ancestor) (uint64, error) {
	for {
		if err := a.turn.Acquire(ctx, 1); err != nil {
			return 0, err
		}
		conflict, err := v.attemptAncestorLock(ctx, a)
		sequence := a.lockSequence
		if a.turn.Release(1); conflict == nil {
			return sequence, err
		}
		if err := conflict.Wait(ctx); err != nil {
			return 0, err
		}
	}
}

func (v *volume) attemptAncestorLock(ctx context.Context, a *ancestor) (*lock.Conflict, error) {
	if a.lockSequence != 0 {
		if err := v.inodes.CheckLocks(ctx, getDescendantTable(a.id)); !errors.Is(err, errcode.LockLost) {
			return nil, err
		}
		if err := v.unlockAncestor(ctx, a); err != nil {
			return nil, err
		}
	}
	// Other clients' opens must not cost a suspended laptop this lock, so it is reacquirable.
	conflict, err := v.inodes.SetLock(ctx, getDescendantTable(a.id), lock.Lock{Mode: lock.Shared, Owner: lockOwner, IsReacquirable: true})
	if conflict == nil && err == nil {
		a.lockSequence = v.ancestorLockCount.Add(1)
	}
	return conflict, err
}

func (v *volume) unlockAncestor(ctx context.Context, a *ancestor) error {
	a.lockSequence = 0
	_, err := v.inodes.SetLock(ctx, getDescendantTable(a.id), lock.Lock{Owner: lockOwner})
	return err
}

// releaseAncestors drops a reference to each of ancestors, and unlocks those that had no other.
func (v *volume) releaseAncestors(ctx context.Context, ancestors []*ancestor) error {
	var unlocking errgroup.Group
	for _, a := range ancestors {
		unlocking.Go(func() (err error) {
			_ = a.turn.Acquire(context.WithoutCancel(ctx), 1) // It fails only if its context ends.
			defer a.turn.Release(1)
			v.mutex.Lock()
			isLast := a.referenceCount == 1
			v.mutex.Unlock()
			if isLast {
				err = v.unlockAncestor(ctx, a)
			}
			v.mutex.Lock()
			defer v.mutex.Unlock()
			if a.referenceCount--; a.referenceCount == 0 {
				delete(v.ancestors, a.id)
			}
			return err
		})
	}
	return unlocking.Wait()
}

// excludeDescendants calls rename while no client has a handle below the directory n, or fails with AccessDenied.
func (n *node) excludeDescendants(ctx context.Context, rename func() error) error {
	table := getDescendantTable(n.id)
	// The client completes a release that has timed out.
	defer func() { _, _ = n.inodes.SetLock(ctx, table, lock.Lock{Owner: renameLockOwner}) }()
	for {
		conflict, err := n.inodes.SetLock(ctx, table, lock.Lock{Mode: lock.Exclusive, Owner: renameLockOwner})
		switch {
		case err == nil && conflict == nil:
			return rename()
		case err != nil || conflict.Mode == lock.Shared:
			return cmp.Or(err, error(ntstatus.AccessDenied))
		}
		if err := conflict.Wait(ctx); err != nil { // Another client is renaming the directory.
			return err
		}
	}
}
