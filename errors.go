package blindfs

import (
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// Errors to test with errors.Is. They add to fs.ErrNotExist, fs.ErrExist, fs.ErrPermission,
// fs.ErrInvalid and fs.ErrClosed.
var (
	ErrNotDirectory error = errcode.NotDirectory
	ErrIsDirectory  error = errcode.IsDirectory
	ErrNotEmpty     error = errcode.NotEmpty
	ErrNameTooLong  error = errcode.NameTooLong
	ErrNoSpace      error = errcode.NoSpace
	// ErrTooLarge means that a write exceeds MaxWriteSize or a file would exceed MaxFileSize.
	ErrTooLarge error = errcode.TooLarge
	// ErrUnavailable means that the cluster did not answer in time.
	ErrUnavailable error = errcode.Unavailable
	// ErrOutcomeUnknown means that a mutation may or may not have taken effect, or may still do so.
	// It takes effect wholly or not at all.
	ErrOutcomeUnknown error = errcode.OutcomeUnknown
	// ErrModified means that a conditional call found another file or generation, and changed nothing.
	ErrModified error = errcode.Conflict
	// ErrCorrupt means that no copy of the data passed authentication.
	ErrCorrupt error = errcode.Corrupt
	// ErrDataMissing means that no storage server has the data, or that a forced rejoin has lost all contents of a
	// file. Stat, Lstat and a directory entry's Info then also return a FileInfo, whose size and times are meaningless.
	ErrDataMissing error = errcode.DataMissing
	// ErrSessionExpired means that the client was out of contact for so long that it lost a Snapshot or a transfer.
	ErrSessionExpired error = errcode.SessionExpired
	// ErrLockLost means that the client was out of contact for so long that it lost a lock.
	ErrLockLost error = errcode.LockLost
	// ErrFileDeleted means that an open file was removed while the client was out of contact, or that
	// an open snapshot of a volume was deleted.
	ErrFileDeleted error = errcode.FileDeleted
)
