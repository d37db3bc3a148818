package blindfs

import (
	"context"
	"io/fs"

	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/client/vfs"
)

// Volume is a directory tree with its own keys.
type Volume vfs.Volume

func (v *Volume) unwrap() *vfs.Volume { return (*vfs.Volume)(v) }

// Stat describes the file at path, following symbolic links. The Sys method returns [*Attributes].
func (v *Volume) Stat(ctx context.Context, path string) (fs.FileInfo, error) {
	info, err := v.unwrap().Stat(ctx, path)
	return wrapInfo(info), err
}

// Lstat is like Stat, but describes a symbolic link itself.
func (v *Volume) Lstat(ctx context.Context, path string) (fs.FileInfo, error) {
	info, err := v.unwrap().Lstat(ctx, path)
	return wrapInfo(info), err
}

// Truncate sets the length of the file at path. An extension reads as zeros and takes no space.
func (v *Volume) Truncate(ctx context.Context, path string, size int64) error {
	return v.unwrap().Truncate(ctx, path, size)
}

// Defragment merges the extents that small writes and appends have left in the file at path, and
// returns how many it removed. It changes neither the contents nor the modification time, and other
// clients can use the file meanwhile.
func (v *Volume) Defragment(ctx context.Context, path string) (removedCount int, err error) {
	return v.unwrap().Defragment(ctx, path)
}

// Rename moves oldPath to newPath atomically. It replaces a file or an empty directory at newPath.
func (v *Volume) Rename(ctx context.Context, oldPath, newPath string) error {
	return v.unwrap().Rename(ctx, oldPath, newPath)
}

// RenameNoReplace is like Rename, but fails with [fs.ErrExist] if newPath exists, atomically across clients.
func (v *Volume) RenameNoReplace(ctx context.Context, oldPath, newPath string) error {
	return v.unwrap().RenameNoReplace(ctx, oldPath, newPath)
}

// Link creates newPath as a hard link to oldPath.
func (v *Volume) Link(ctx context.Context, oldPath, newPath string) error {
	return v.unwrap().Link(ctx, oldPath, newPath)
}

// Symlink creates path as a symbolic link to linkTarget.
func (v *Volume) Symlink(ctx context.Context, linkTarget, path string) error {
	return v.unwrap().Symlink(ctx, linkTarget, path)
}

// Readlink returns the target of the symbolic link at path.
func (v *Volume) Readlink(ctx context.Context, path string) (string, error) {
	return v.unwrap().Readlink(ctx, path)
}

// Capacity describes a volume's quota or, if it has none, the whole cluster after replication.
type Capacity struct{ UsedBytes, AvailableBytes uint64 }

// Capacity returns what df shows for a mount of v. It involves every server of the cluster.
func (v *Volume) Capacity(ctx context.Context) (Capacity, error) {
	capacity, err := v.unwrap().Capacity(ctx)
	return Capacity(capacity), err
}

// EvalSymlinks returns the absolute path without symbolic links that path leads to. Its last component need not exist.
func (v *Volume) EvalSymlinks(ctx context.Context, path string) (string, error) {
	return v.unwrap().EvalSymlinks(ctx, path)
}

// IsCaseInsensitive reports whether the volume is from [Client.CreateCaseInsensitiveVolume].
func (v *Volume) IsCaseInsensitive() bool { return v.unwrap().GetNameFolding() != naming.Exact }
