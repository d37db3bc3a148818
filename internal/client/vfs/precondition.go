package vfs

import (
	"cmp"
	"context"
	"errors"
	"io/fs"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Preconditions maps paths to what Stat returned for them, or to nil if they must not exist. They hold
// while each path has the same file and, if that is a regular file, the same generation.
type Preconditions map[string]fs.FileInfo

// RemoveIfUnchanged is like Remove, but fails with [errcode.Conflict] unless expected holds, atomically across clients.
func (v *Volume) RemoveIfUnchanged(ctx context.Context, path string, expected Preconditions) (err error) {
	defer wrapPathError(ctx, "remove", path, &err)
	return v.changeIf(ctx, expected, func(conditional *Volume) error { return conditional.removePath(ctx, path) })
}

// RemoveIfInodeUnchanged is like Remove, but fails with [errcode.Conflict] if the file that Lstat returned as expected has
// left path, or has changed in any way: its contents, entries, links, attributes or extended attributes.
func (v *Volume) RemoveIfInodeUnchanged(ctx context.Context, path string, expected fs.FileInfo) (err error) {
	defer wrapPathError(ctx, "remove", path, &err)
	target, err := v.resolveExisting(ctx, path, keepSymlink)
	if err == nil {
		err = target.checkNamed()
	}
	if err != nil {
		return err
	}
	return v.replaceGeneration(ctx, target, &expected.(*fileInfo).info, expected.(*fileInfo).info.ChangeIndex, func(conditional *client.Volume) error {
		return v.replaceTree(conditional).removePath(ctx, path)
	})
}

// RenameIfUnchanged is like Rename, with the preconditions of [Volume.RemoveIfUnchanged].
func (v *Volume) RenameIfUnchanged(ctx context.Context, oldPath, newPath string, expected Preconditions) (err error) {
	defer wrapLinkError(ctx, "rename", oldPath, newPath, &err)
	return v.changeIf(ctx, expected, func(conditional *Volume) error { return conditional.rename(ctx, oldPath, newPath, 0) })
}

// requireName returns the handle for a mutation of the file at path, which can fail with content.ErrNameChanged.
func (v *Volume) requireName(path string) *client.Volume {
	return v.tree.Require(client.Preconditions{ResolveName: func(ctx context.Context) (format.FileID, error) { return v.resolveID(ctx, path) }})
}

// clearSetIDOnWrite returns the handle for the mutations of a file that the caller has just looked up.
func clearSetIDOnWrite(ctx context.Context, tree *client.Volume, info namespace.Info) *client.Volume {
	return tree.Require(Checks{ModeGuard: tree.NewSetIDGuard(ctx, info)})
}

func (v *Volume) changeIf(ctx context.Context, expected Preconditions, change func(conditional *Volume) error) error {
	var conditions []namespace.EntryCondition
	var ancestry namespace.Ancestry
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
		if len(target.entries) == 0 { // The root has no entry.
			continue
		}
		condition := target.entries[len(target.entries)-1]
		if isKnown && target.name != "" {
			condition.Expected = &known.info
		}
		conditions, ancestry = append(conditions, condition), append(ancestry, target.entries...)
	}
	return v.tree.ChangeIf(ctx, conditions, func(conditional *client.Volume) error {
		conditional, err := conditional.RequireAncestry(ancestry)
		if err != nil {
			return err
		}
		return change(v.replaceTree(conditional))
	})
}

// resolveForChange is resolve for the entry that a removal or rename changes. Under changeIf, it extends the
// conditions to the path, and fails with Conflict if the path leads elsewhere than it did for them.
func (v *Volume) resolveForChange(ctx context.Context, path string) (*Volume, location, error) {
	target, err := v.resolve(ctx, path, keepSymlink)
	ancestry := target.entries
	if target.name != "" {
		ancestry = target.listAncestors()
	}
	tree, conflict := v.tree.RequireAncestry(ancestry)
	return v.replaceTree(tree), target, cmp.Or(conflict, err)
}

// replaceTree returns v with another handle of its volume.
func (v *Volume) replaceTree(tree *client.Volume) *Volume {
	derived := *v
	derived.tree = tree
	return &derived
}
