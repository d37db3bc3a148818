// Package atomicfile writes the small local files that hold keys and configuration. Except on Windows,
// a crash leaves a file with its old or its new content.
package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/google/renameio/v2/maybe"
)

// Write creates or replaces a file atomically and durably. On Windows it guarantees neither.
func Write(path string, content []byte, permissions fs.FileMode) error {
	if err := maybe.WriteFile(path, content, permissions); err != nil {
		return err
	}
	// renameio syncs the content, but not the rename.
	return SyncDirectory(filepath.Dir(path))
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
	if err = directory.Sync(); errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		err = nil
	}
	return errors.Join(err, directory.Close())
}
