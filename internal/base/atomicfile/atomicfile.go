// Package atomicfile writes the small local files that hold keys and configuration. Except on Windows,
// a crash leaves a file with its old or its new content.
package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"github.com/google/renameio/v2/maybe"
)

// Write creates or replaces a file atomically and durably. On Windows it guarantees neither.
func Write(path string, content []byte, permissions fs.FileMode) error {
	if err := maybe.WriteFile(path, content, permissions); err != nil || runtime.GOOS == "windows" {
		return err
	}
	// renameio syncs the content, but not the rename.
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
