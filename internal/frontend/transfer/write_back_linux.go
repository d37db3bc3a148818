package transfer

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// hasWriteBack is false for a file system in memory, whose pages are never clean.
func hasWriteBack(file *os.File) bool {
	var stat unix.Statfs_t
	return unix.Fstatfs(int(file.Fd()), &stat) == nil && !slices.Contains([]uint32{unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.HUGETLBFS_MAGIC}, uint32(stat.Type))
}
