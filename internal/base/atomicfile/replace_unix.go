//go:build unix

package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

func replaceFile(path string, content []byte, permissions fs.FileMode) error {
	// The default temporary directory is shared, and a crash would leave a copy of a key there.
	file, err := renameio.NewPendingFile(path, renameio.WithPermissions(permissions), renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	if err = copyOwner(path, file.File); err == nil {
		_, err = file.Write(content)
	}
	if err == nil {
		err = file.CloseAtomicallyReplace()
	}
	if err != nil {
		return errors.Join(err, file.Cleanup())
	}
	// renameio syncs the content, but not the rename.
	return SyncDirectory(filepath.Dir(path))
}

// copyOwner gives file the owner of path if this process is root's, or that owner would lose access to its own key.
func copyOwner(path string, file *os.File) error {
	info, err := os.Stat(path)
	if os.Geteuid() != 0 || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if owner := info.Sys().(*syscall.Stat_t); owner.Uid != 0 {
		return file.Chown(int(owner.Uid), int(owner.Gid))
	}
	return nil
}

// CountStaleLinks returns the number of other hard links that would keep the old content after a Write to path.
func CountStaleLinks(path string) int {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return 0
	}
	return int(info.Sys().(*syscall.Stat_t).Nlink) - 1
}
