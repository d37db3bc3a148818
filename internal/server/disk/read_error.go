package disk

import (
	"errors"
	"syscall"
)

// IsFileCorrupt reports whether the drive has answered, and the file system has found one file's metadata invalid.
func IsFileCorrupt(err error) bool {
	return errors.Is(err, syscall.EBADMSG) || errors.Is(err, errStructureCorrupt)
}

// IsUnreadable reports whether err can come from a bad sector or a corrupt inode. EIO also comes from a drive that fails
// as a whole or for a while, so no caller may destroy data because of it.
func IsUnreadable(err error) bool { return errors.Is(err, syscall.EIO) || IsFileCorrupt(err) }
