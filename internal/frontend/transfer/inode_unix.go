//go:build unix

package transfer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func getLocalInodeKey(info fs.FileInfo) any {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok && stat.Nlink > 1 {
		return [2]any{stat.Dev, stat.Ino}
	}
	return nil
}

// newLocalVersion returns no version for a file of a volume.
func newLocalVersion(info fs.FileInfo) fileVersion {
	stat, ok := info.Sys().(*syscall.Stat_t)
	if !ok {
		return fileVersion{}
	}
	changeTime := getChangeTime(stat)
	key := fmt.Sprint(stat.Dev, stat.Ino, stat.Size, info.ModTime().UTC(), changeTime.UnixNano())
	return fileVersion{key: key, info: info, isRecent: time.Since(changeTime) < timestampGranularity}
}

// writeBackPages makes the next store into a mapping of the file change its version. Only a store into a clean page does.
func writeBackPages(path string) error {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if !hasWriteBack(file) {
		return errors.ErrUnsupported
	}
	// File.Sync would also flush the drive's cache on macOS.
	switch err := unix.Fsync(int(file.Fd())); {
	case err == nil, errors.Is(err, unix.EINVAL), errors.Is(err, unix.EROFS): // These errors come from read-only file systems.
		return nil
	case errors.Is(err, errors.ErrUnsupported), errors.Is(err, fs.ErrPermission), errors.Is(err, unix.EBADF), errors.Is(err, unix.EINTR):
		return err
	default:
		return &fs.PathError{Op: "fsync", Path: path, Err: fmt.Errorf("%w: %w", errSourceIncomplete, err)}
	}
}
