// Package disk holds what the servers' stores share: file operations that are durable when they return,
// file systems that wait for disk space or for a file descriptor, and Pebble's logger.
package disk

import (
	"bytes"
	"errors"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// temporaryName is the same for every file, so a crash leaves at most one in a directory.
const temporaryName = "temporary"

// CreateDirectory durably creates path and its ancestors. It syncs existing ancestors too, because an
// earlier process may have stopped between creating and syncing one.
func CreateDirectory(fileSystem vfs.FS, path string) error {
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	for child, parent := path, fileSystem.PathDir(path); parent != child; child, parent = parent, fileSystem.PathDir(parent) {
		switch err := SyncDirectory(fileSystem, parent); {
		case errors.Is(err, fs.ErrPermission):
			return nil // This process did not create it.
		case errors.Is(err, syscall.EINVAL), errors.Is(err, syscall.EROFS):
			// An ancestor on a read-only or virtual file system cannot be synced and has no need to be.
		case err != nil:
			return err
		}
	}
	return nil
}

// CreateSubdirectory is CreateDirectory, but fails if the parent of path is missing. A removed drive's directory must not
// be created again on the file system that contains it.
func CreateSubdirectory(fileSystem vfs.FS, path string) error {
	if _, err := fileSystem.Stat(fileSystem.PathDir(path)); err != nil {
		return err
	}
	return CreateDirectory(fileSystem, path)
}

// WriteFile creates or replaces a file atomically and durably. Calls for one directory must not overlap.
func WriteFile(fileSystem vfs.FS, directory, name string, content []byte) error {
	temporaryPath := fileSystem.PathJoin(directory, temporaryName)
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(bytes.Clone(content)) // vfs.File.Write may modify its argument.
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, fileSystem.PathJoin(directory, name)); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, directory)
}

// SyncDirectory makes the creations, renames and removals in a directory durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
