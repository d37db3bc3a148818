package transfer

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

const isWindows = runtime.GOOS == "windows"

// getLocalPermissions returns the mode of a local file. Windows has no group or other bits, and package
// os reports them as writable.
func getLocalPermissions(info fs.FileInfo) fs.FileMode {
	if isWindows {
		return info.Mode() &^ 0o022
	}
	return info.Mode()
}

// validateName rejects a name that would leave its directory on this operating system, or be altered.
func validateName(name string) error {
	if !filepath.IsLocal(name) || filepath.Base(name) != name || name == "." || isWindows && strings.TrimRight(name, ". ") != name {
		return errcode.New(errcode.InvalidArgument, "name %q is not a valid local file name", name)
	}
	return nil
}

// localFileSystem adapts package os to fileSystem.
type localFileSystem struct{}

func (localFileSystem) Stat(_ context.Context, path string) (fs.FileInfo, error) {
	return os.Stat(path)
}

func (localFileSystem) Lstat(_ context.Context, path string) (fs.FileInfo, error) {
	return os.Lstat(path)
}

func (localFileSystem) ReadDir(_ context.Context, path string) ([]fs.DirEntry, error) {
	return os.ReadDir(path)
}

func (localFileSystem) Readlink(_ context.Context, path string) (string, error) {
	target, err := os.Readlink(path)
	return filepath.ToSlash(target), err
}

func (localFileSystem) Mkdir(_ context.Context, path string, permissions fs.FileMode) error {
	return os.Mkdir(path, permissions)
}

func (localFileSystem) Symlink(_ context.Context, target, path string) error {
	return os.Symlink(target, path)
}

func (localFileSystem) Link(_ context.Context, oldPath, newPath string) error {
	return os.Link(oldPath, newPath)
}

func (localFileSystem) Chmod(_ context.Context, path string, mode fs.FileMode) error {
	return os.Chmod(path, mode)
}
