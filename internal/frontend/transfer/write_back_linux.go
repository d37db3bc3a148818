package transfer

import (
	"slices"

	"golang.org/x/sys/unix"
)

// writeBackFileSystems write-protect mapped pages in fsync, and set a file's times at the fault of the next store.
// tmpfs does not, and overlayfs and FUSE depend on layers and options that statfs does not show.
var writeBackFileSystems = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC}

// hasWriteBack reports whether the first store into a mapping of path after an fsync is known to change its version.
func hasWriteBack(path string) bool {
	var stat unix.Statfs_t
	return unix.Statfs(path, &stat) == nil && slices.Contains(writeBackFileSystems, uint32(stat.Type))
}
