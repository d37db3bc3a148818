package blindfs

import (
	"context"
	"io/fs"
)

// Mkdir creates a directory.
func (v *Volume) Mkdir(ctx context.Context, path string, permissions fs.FileMode) error {
	return v.unwrap().Mkdir(ctx, path, permissions)
}

// MkdirAll creates a directory and its missing ancestors. It succeeds if the directory exists.
func (v *Volume) MkdirAll(ctx context.Context, path string, permissions fs.FileMode) error {
	return v.unwrap().MkdirAll(ctx, path, permissions)
}

// ReadDir returns the entries of a directory, sorted by name. Their Info method makes no request.
// To list a large directory in bounded memory, use [File.ReadDir].
func (v *Volume) ReadDir(ctx context.Context, path string) ([]fs.DirEntry, error) {
	entries, err := v.unwrap().ReadDir(ctx, path)
	return wrapEntries(entries), err
}

// ReadDirByInfo is like ReadDir, for a directory that Stat or a listing of this volume has described. It resolves no
// path, so a walk of a tree takes one round trip per directory, and it finds a directory that has been moved since.
// One that has been removed gives [fs.ErrNotExist], and later [ErrFileDeleted].
func (v *Volume) ReadDirByInfo(ctx context.Context, directory fs.FileInfo) ([]fs.DirEntry, error) {
	entries, err := v.unwrap().ReadDirByInfo(ctx, unwrapInfo(directory))
	return wrapEntries(entries), err
}

// Remove removes a file or an empty directory. A file stays usable for clients that have it open.
func (v *Volume) Remove(ctx context.Context, path string) error {
	return v.unwrap().Remove(ctx, path)
}

// RemoveAll removes path and everything below it, without following symbolic links. It succeeds if
// path does not exist. It is not atomic, and it spares what is left of a directory that is moved out of the tree meanwhile.
func (v *Volume) RemoveAll(ctx context.Context, path string) error {
	return v.unwrap().RemoveAll(ctx, path)
}
