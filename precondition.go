package blindfs

import (
	"context"
	"errors"
	"io/fs"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Preconditions maps paths to what Stat returned for them, or to nil if they must not exist. They hold
// while each path has the same file and, if that is a regular file, the same generation.
type Preconditions map[string]fs.FileInfo

// RemoveIfUnchanged is like Remove, but fails with [ErrModified] unless expected holds, atomically across
// clients. Writes to the files in expected wait meanwhile: if this client crashes, until its session expires.
// Then a call that takes a path writes to what the path has, and an open [File] to its own file.
func (v *Volume) RemoveIfUnchanged(ctx context.Context, path string, expected Preconditions) (err error) {
	defer wrapPathError(ctx, "remove", path, &err)
	return v.changeIf(ctx, expected, func(ctx context.Context) error { return v.removePath(ctx, path) })
}

// RenameIfUnchanged is like Rename, with the preconditions of [Volume.RemoveIfUnchanged]. It can also
// fail with [ErrModified] if oldPath is replaced during the call.
func (v *Volume) RenameIfUnchanged(ctx context.Context, oldPath, newPath string, expected Preconditions) (err error) {
	defer wrapLinkError(ctx, "rename", oldPath, newPath, &err)
	return v.changeIf(ctx, expected, func(ctx context.Context) error { return v.rename(ctx, oldPath, newPath, 0) })
}

// withNameCheck returns the context for a mutation of the file at path. See content.WithNameCheck.
func (v *Volume) withNameCheck(ctx context.Context, path string) context.Context {
	return content.WithNameCheck(ctx, func(ctx context.Context) (format.FileID, error) { return v.resolveID(ctx, path) })
}

func (v *Volume) changeIf(ctx context.Context, expected Preconditions, change func(context.Context) error) error {
	var conditions []namespace.EntryCondition
	for path, info := range expected {
		known, isKnown := info.(*fileInfo)
		if info != nil && !isKnown {
			return errcode.New(errcode.InvalidArgument, "expected[%q] has type %T, which is not from Stat", path, info)
		}
		target, err := v.resolve(ctx, path, followSymlink)
		if ignoreMissing(err) != nil && !errors.Is(err, errcode.NotDirectory) {
			return err
		}
		if target.exists != isKnown || isKnown && target.info.ID != known.info.ID {
			return errcode.New(errcode.Conflict, "%q was created, replaced or removed", path)
		}
		condition := namespace.EntryCondition{Parent: target.parent, Name: target.name}
		if isKnown {
			condition.Expected = &known.info
		}
		if target.name != "" { // The root has no entry, nor has a path in a missing directory.
			conditions = append(conditions, condition)
		}
	}
	return v.tree.ChangeIf(ctx, conditions, change)
}
