// Package atomicfile writes the small local files that hold keys and configuration. Except on Windows,
// a crash leaves a file with its old or its new content.
package atomicfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
)

// Write creates or replaces a regular file atomically and durably. On Windows it guarantees neither.
//
// It replaces the target of a symbolic link, because replacing the link would leave the old content,
// which may be a secret, in place. An existing file loses the mode bits that are not in permissions.
func Write(path string, content []byte, permissions fs.FileMode) error {
	if IsDescriptorPath(path) {
		return fmt.Errorf("%s names a descriptor, expected the path of a regular file", path)
	}
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return replaceFile(path, content, permissions)
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() {
		return fmt.Errorf("%s has mode %v, expected a regular file", path, info.Mode())
	}
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	return replaceFile(target, content, permissions&info.Mode())
}

// SyncDirectory makes the entries of a directory durable. It does nothing on Windows and on the file
// systems that have no such call.
func SyncDirectory(path string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(SyncFile(directory), directory.Close())
}

// SyncFile is file.Sync, except that it succeeds on a file system that has no such call.
func SyncFile(file *os.File) error {
	if err := file.Sync(); !errors.Is(err, syscall.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}
