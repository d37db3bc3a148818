package blindfs

import (
	"context"
	"io/fs"

	"github.com/blindfs/blindfs/internal/client/vfs"
)

// RemoveAllIfSame is like RemoveAll, but fails with [ErrModified] if path is not the file that Lstat returned
// as expected. So it never empties a directory that has been moved to path since. A nil expected matches any file.
func (v *Volume) RemoveAllIfSame(ctx context.Context, path string, expected fs.FileInfo) error {
	return v.unwrap().RemoveAllIfSame(ctx, path, unwrapInfo(expected))
}

// Preconditions maps paths to what Stat returned for them, or to nil if they must not exist. They hold
// while each path has the same file and, if that is a regular file, the same generation.
type Preconditions map[string]fs.FileInfo

func (p Preconditions) unwrap() vfs.Preconditions {
	converted := make(vfs.Preconditions, len(p))
	for path, info := range p {
		converted[path] = unwrapInfo(info)
	}
	return converted
}

// RemoveIfUnchanged is like Remove, but fails with [ErrModified] unless expected holds, atomically across
// clients. Writes to the files in expected wait meanwhile: if this client crashes, until its session expires.
// Then a call that takes a path writes to what the path has, and an open [File] to its own file.
func (v *Volume) RemoveIfUnchanged(ctx context.Context, path string, expected Preconditions) error {
	return v.unwrap().RemoveIfUnchanged(ctx, path, expected.unwrap())
}

// RenameIfUnchanged is like Rename, with the preconditions of [Volume.RemoveIfUnchanged]. It can also
// fail with [ErrModified] if oldPath is replaced during the call.
func (v *Volume) RenameIfUnchanged(ctx context.Context, oldPath, newPath string, expected Preconditions) error {
	return v.unwrap().RenameIfUnchanged(ctx, oldPath, newPath, expected.unwrap())
}

// WriteFileIfUnchanged is like WriteFile, but fails with [ErrModified] unless path still has the file and
// generation of expected, which is from Stat. The generation is compared atomically with the write, across
// clients. A concurrent rename or removal of path without a condition counts as later, as for a write to an open file.
func (v *Volume) WriteFileIfUnchanged(ctx context.Context, path string, data []byte, expected fs.FileInfo) error {
	return v.unwrap().WriteFileIfUnchanged(ctx, path, data, unwrapInfo(expected))
}
