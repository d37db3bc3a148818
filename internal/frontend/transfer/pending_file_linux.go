package transfer

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/base/atomicfile"
	"github.com/blindfs/blindfs/internal/base/eintr"
)

// createAnonymousFile needs /proc, and a file system with O_TMPFILE.
func createAnonymousFile(destination string) (*pendingFile, error) {
	descriptor, err := eintr.RetryQuery(func() (int, error) {
		return unix.Open(filepath.Dir(destination), unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
	})
	if err != nil {
		return nil, err
	}
	file := &pendingFile{File: os.NewFile(uintptr(descriptor), destination), path: fmt.Sprint("/proc/self/fd/", descriptor)}
	if _, err := os.Stat(file.path); err != nil {
		_ = file.Close()
		return nil, err
	}
	file.link = func(path string) error {
		if err := eintr.RetryCall(func() error {
			return unix.Linkat(unix.AT_FDCWD, file.path, unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW)
		}); err != nil {
			return &fs.PathError{Op: "link", Path: path, Err: err}
		}
		// The directory's fsync need not store the link count.
		err := atomicfile.SyncFile(file.File)
		if err != nil {
			os.Remove(path)
		}
		return err
	}
	return file, nil
}
