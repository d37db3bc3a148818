package blindfs

import (
	"github.com/blindfs/blindfs/internal/client/vfs"
)

// LockMode says what a lock excludes.
type LockMode uint8

// A SharedLock excludes exclusive locks, and an ExclusiveLock excludes all others.
const (
	SharedLock    = LockMode(vfs.SharedLock)
	ExclusiveLock = LockMode(vfs.ExclusiveLock)
)

// Lock waits for an advisory lock on length bytes from offset on, or on all of them if length is 0.
//
// Locks behave like F_OFD_SETLKW, and conflict with fcntl locks on mounts. They belong to f, replace
// its earlier locks on the same bytes, and end when it is closed. The context of f ends the wait.
//
// A client that is out of contact until its session expires loses its locks. Its mutations of every
// file, and its reads of the locked ones, then fail with [ErrLockLost] until it unlocks or closes them.
func (f *File) Lock(mode LockMode, offset, length int64) error {
	return f.unwrap().Lock(vfs.LockMode(mode), offset, length)
}

// LockRange holds the arguments of [File.Lock].
type LockRange struct {
	Mode           LockMode
	Offset, Length int64
}

// LockRanges is like a Lock for each range in order, but acquires them all in one step. It holds none
// of them while it waits, so callers need no common order to avoid a deadlock.
func (f *File) LockRanges(ranges ...LockRange) error {
	converted := make([]vfs.LockRange, len(ranges))
	for index, r := range ranges {
		converted[index] = vfs.LockRange{Mode: vfs.LockMode(r.Mode), Offset: r.Offset, Length: r.Length}
	}
	return f.unwrap().LockRanges(converted...)
}

// TryLock is like Lock, but returns false instead of waiting.
func (f *File) TryLock(mode LockMode, offset, length int64) (isAcquired bool, err error) {
	return f.unwrap().TryLock(vfs.LockMode(mode), offset, length)
}

// Unlock releases the locks of f on length bytes from offset on, or on all of them if length is 0.
// It works even if the context of f has ended.
func (f *File) Unlock(offset, length int64) error {
	return f.unwrap().Unlock(offset, length)
}
