package atomicfile

import (
	"errors"
	"io/fs"
	"os"
)

// RenameNoReplace is os.Rename, but fails with fs.ErrExist if newPath exists. It never creates another file there.
// Where the system has no such call, a lookup precedes the rename.
func RenameNoReplace(oldPath, newPath string) error {
	err := renameExclusively(oldPath, newPath)
	if errors.Is(err, errors.ErrUnsupported) {
		if _, err = os.Lstat(newPath); errors.Is(err, fs.ErrNotExist) {
			return os.Rename(oldPath, newPath)
		} else if err == nil {
			err = fs.ErrExist
		}
	}
	if err != nil {
		return &os.LinkError{Op: "rename", Old: oldPath, New: newPath, Err: err}
	}
	return nil
}
