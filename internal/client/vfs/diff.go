package vfs

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/treecopy"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// Difference is a path that was added, removed or changed.
type Difference struct {
	Path string
	// Before is nil if the path was added, and After if it was removed.
	Before, After fs.FileInfo
}

// Diff calls visit for each path at or below root whose type, contents, mode or owner differs between v, usually a
// snapshot, and later.
func (v *Volume) Diff(ctx context.Context, later *Volume, root string, visit func(Difference) error) (err error) {
	defer wrapPathError(ctx, "diff", root, &err)
	var sides [2]*treecopy.Node
	for index, volume := range []*Volume{v, later} {
		if target, err := volume.resolveExisting(ctx, root, keepSymlink); err == nil {
			sides[index] = volume.newNode(target)
		} else if !errors.Is(err, errcode.NotFound) && !errors.Is(err, errcode.NotDirectory) || index == 1 && sides[0] == nil {
			return err
		}
	}
	filter, err := newChangeFilter(ctx, [2]*client.Volume{v.tree, later.tree})
	if err != nil {
		return err
	}
	return diffTrees(ctx, filter, root, sides[0], sides[1], visit)
}

func (v *Volume) newNode(existing location) *treecopy.Node {
	return treecopy.NewNode(treecopy.VolumeSource{Volume: v.tree}, existing.info)
}

func describeNode(path string, n *treecopy.Node) fs.FileInfo {
	if n == nil {
		return nil
	}
	return newFileInfo(path, n.Info)
}

func hasEqualPermissions(a, b namespace.Info) bool {
	return a.Mode == b.Mode && a.UID == b.UID && a.GID == b.GID
}

func diffTrees(ctx context.Context, filter *changeFilter, path string, before, after *treecopy.Node, visit func(Difference) error) error {
	isEqual, err := treecopy.HasEqualContents(ctx, before, after)
	if err == nil && (!isEqual || !hasEqualPermissions(before.Info, after.Info)) {
		err = visit(Difference{path, describeNode(path, before), describeNode(path, after)})
	}
	if err != nil || !filter.visitPath(before, after) {
		return err
	}
	children := map[string][2]*treecopy.Node{}
	for index, side := range []*treecopy.Node{before, after} {
		err := side.VisitChildren(ctx, func(name string, child *treecopy.Node) error {
			sides := children[name]
			sides[index] = child
			children[name] = sides
			return nil
		})
		if err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(children)) {
		if err := diffTrees(ctx, filter, treecopy.JoinName(path, name), children[name][0], children[name][1], visit); err != nil {
			return err
		}
	}
	return nil
}
