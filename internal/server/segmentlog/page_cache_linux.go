package segmentlog

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// startWriteback asks the kernel to start writing a range. It is only a hint: without a wait flag it
// does not consume a write error, which the next sync reports.
func startWriteback(file vfs.File, offset, length int64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.SyncFileRange(int(descriptor), offset, length, unix.SYNC_FILE_RANGE_WRITE)
	}
}

// readCached reports whether it has filled destination from the page cache. It never waits for the disk.
func readCached(file vfs.File, destination []byte, offset int64) bool {
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd {
		return false
	}
	count, err := unix.Preadv2(int(descriptor), [][]byte{destination}, offset, unix.RWF_NOWAIT)
	return err == nil && count == len(destination)
}
