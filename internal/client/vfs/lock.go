package vfs

import (
	"context"
	"math/rand/v2"

	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// LockMode says what a lock excludes.
type LockMode uint8

// A SharedLock excludes exclusive locks, and an ExclusiveLock excludes all others.
const (
	SharedLock    = LockMode(lock.Shared)
	ExclusiveLock = LockMode(lock.Exclusive)
)

// Lock waits for an advisory lock on length bytes from offset on, or on all of them if length is 0.
func (f *File) Lock(mode LockMode, offset, length int64) error {
	return f.LockRanges(LockRange{mode, offset, length})
}

// LockRange holds the arguments of [File.Lock].
type LockRange struct {
	Mode           LockMode
	Offset, Length int64
}

// LockRanges is like a Lock for each range in order, but acquires them all in one step.
func (f *File) LockRanges(ranges ...LockRange) (err error) {
	defer wrapPathError(f.ctx, "lock", f.path, &err)
	for {
		conflict, err := f.acquireLocks(ranges...)
		if conflict == nil {
			return err
		}
		if err := conflict.Wait(f.ctx); err != nil {
			return err
		}
	}
}

// TryLock is like Lock, but returns false instead of waiting.
func (f *File) TryLock(mode LockMode, offset, length int64) (isAcquired bool, err error) {
	defer wrapPathError(f.ctx, "lock", f.path, &err)
	conflict, err := f.acquireLocks(LockRange{mode, offset, length})
	return conflict == nil && err == nil, err
}

// Unlock releases the locks of f on length bytes from offset on, or on all of them if length is 0.
func (f *File) Unlock(offset, length int64) (err error) {
	defer wrapPathError(f.ctx, "unlock", f.path, &err)
	_, err = f.WithContext(context.WithoutCancel(f.ctx)).setLocks(LockRange{LockMode(lock.Unlocked), offset, length})
	return err
}

// CheckLocks fails with LockLost if the client has lost its locks on f.
func (f *File) CheckLocks() error { return f.tree.CheckLocks(f.ctx, f.id) }

func (f *File) acquireLocks(ranges ...LockRange) (*lock.Conflict, error) {
	for _, r := range ranges {
		if r.Mode != SharedLock && r.Mode != ExclusiveLock {
			return nil, errcode.New(errcode.InvalidArgument, "mode is %d, expected SharedLock or ExclusiveLock", r.Mode)
		}
	}
	return f.setLocks(ranges...)
}

func (f *File) setLocks(ranges ...LockRange) (*lock.Conflict, error) {
	f.lockMutex.RLock()
	defer f.lockMutex.RUnlock()
	if err := f.checkOpen(); err != nil {
		return nil, err
	}
	changes := make([]lock.Lock, len(ranges))
	for index, r := range ranges {
		if r.Offset < 0 || r.Length < 0 || r.Length-1 > lock.MaxOffset-r.Offset {
			return nil, errcode.New(errcode.InvalidArgument, "offset %d with length %d is out of range", r.Offset, r.Length)
		}
		f.lockOwner.CompareAndSwap(0, rand.Uint64()|1)
		changes[index] = lock.Lock{Mode: lock.Mode(r.Mode), First: r.Offset, Last: lock.MaxOffset, Owner: f.lockOwner.Load()}
		if r.Length > 0 {
			changes[index].Last = r.Offset + (r.Length - 1)
		}
	}
	// A cancellation during the request would leave it unknown whether the lock is held.
	return f.tree.SetLock(context.WithoutCancel(f.ctx), f.id, changes...)
}

// releaseLocks follows the last setLocks of a closed file.
func (f *File) releaseLocks() (err error) {
	f.lockMutex.Lock()
	defer f.lockMutex.Unlock()
	if owner := f.lockOwner.Load(); owner != 0 {
		_, err = f.tree.SetLock(context.WithoutCancel(f.ctx), f.id, lock.Lock{Last: lock.MaxOffset, Owner: owner})
	}
	return err
}
