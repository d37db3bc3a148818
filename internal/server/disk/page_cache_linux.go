package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// StartWriteback asks the kernel to start writing a range. It is only a hint: without a wait flag it
// does not consume a write error, which the next sync reports.
func StartWriteback(file vfs.File, offset, length int64) {
	if guarded, ok := file.(guardedFile); ok {
		_ = guarded.guard.runOperation(func() error { StartWriteback(guarded.File, offset, length); return nil })
	} else if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.SyncFileRange(int(descriptor), offset, length, unix.SYNC_FILE_RANGE_WRITE)
	}
}

// ReadCached reports whether it has filled destination from the page cache. It never waits for the disk.
func ReadCached(file vfs.File, destination []byte, offset int64) bool {
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd {
		return false
	}
	count, err := unix.Preadv2(int(descriptor), [][]byte{destination}, offset, unix.RWF_NOWAIT)
	return err == nil && count == len(destination)
}
