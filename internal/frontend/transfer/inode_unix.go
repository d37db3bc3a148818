//go:build unix

package transfer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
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
// Where that is not known to work, it still syncs to learn of lost writes, and fails with errors.ErrUnsupported.
func writeBackPages(path string) error {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	// File.Sync would also flush the drive's cache on macOS.
	if err := syncSource(func() error { return unix.Fsync(int(file.Fd())) }); err != nil {
		return &fs.PathError{Op: "fsync", Path: path, Err: err}
	}
	if !hasWriteBack(path) {
		return errors.ErrUnsupported
	}
	return nil
}

// syncSource fails with errSourceIncomplete if fsync reports lost writes. Such a report can have the errno of a refusal,
// but a descriptor gets it only once.
func syncSource(fsync func() error) error {
	err := fsync()
	if isSyncRefusal(err) {
		firstErr := err
		if err = fsync(); err == nil {
			return fmt.Errorf("%w: %w", errSourceIncomplete, firstErr)
		}
	}
	switch {
	case err == nil, errors.Is(err, unix.EINVAL), errors.Is(err, unix.EROFS): // These errors come from read-only file systems.
		return nil
	case isSyncRefusal(err), errors.Is(err, unix.EINTR):
		return err
	default:
		return fmt.Errorf("%w: %w", errSourceIncomplete, err)
	}
}

// isSyncRefusal reports whether err can mean that a file system has no fsync, or none for a read-only descriptor.
func isSyncRefusal(err error) bool {
	return slices.ContainsFunc([]error{unix.EINVAL, unix.EROFS, unix.EBADF, errors.ErrUnsupported, fs.ErrPermission}, func(refusal error) bool {
		return errors.Is(err, refusal)
	})
}
