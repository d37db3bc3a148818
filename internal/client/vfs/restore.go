package vfs

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/treecopy"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// Restore copies the file or tree at sourcePath in snapshot to targetPath in v, with holes, modes, owners, times, extended
// attributes and the hard links within the tree.
func (v *Volume) Restore(ctx context.Context, snapshot *Volume, sourcePath, targetPath string) error {
	return v.restore(ctx, snapshot, sourcePath, targetPath, false)
}

// RestoreNoReplace is Restore, but fails with Exists if targetPath exists.
func (v *Volume) RestoreNoReplace(ctx context.Context, snapshot *Volume, sourcePath, targetPath string) error {
	return v.restore(ctx, snapshot, sourcePath, targetPath, true)
}

func (v *Volume) restore(ctx context.Context, snapshot *Volume, sourcePath, targetPath string, noReplace bool) error {
	source, target, err := v.prepareRestore(ctx, snapshot, sourcePath, targetPath)
	if err != nil {
		return err
	}
	entry := treecopy.Target{Parent: target.parent, Name: target.getStoredName(), Exists: target.exists, Info: target.info, NoReplace: noReplace}
	if entry.Info.StoredName = ""; source.name == target.name && source.getStoredName() != entry.Name {
		entry.Info.StoredName, entry.Name = entry.Name, source.getStoredName()
	}
	err = treecopy.Restore(ctx, v.tree, snapshot.newNode(source), entry, targetPath)
	if failure, hasPath := errors.AsType[*fs.PathError](err); hasPath {
		err = failure.Err
		wrapPathError(ctx, failure.Op, failure.Path, &err)
	}
	return err
}

func (v *Volume) prepareRestore(ctx context.Context, snapshot *Volume, sourcePath, targetPath string) (source, target location, err error) {
	defer wrapLinkError(ctx, "restore", sourcePath, targetPath, &err)
	if snapshot.tree.GetSnapshotID() == 0 {
		return source, target, errcode.New(errcode.InvalidArgument, "snapshot is not from OpenSnapshot")
	}
	if source, err = snapshot.resolveExisting(ctx, sourcePath, keepSymlink); err != nil {
		return source, target, err
	}
	directPath, err := v.collapseMissingNames(ctx, targetPath)
	if err != nil {
		return source, target, err
	}
	if target, err = v.resolve(ctx, directPath, keepSymlink); errors.Is(err, errcode.NotFound) {
		if err = (location{requiresDirectory: strings.HasSuffix(directPath, "/")}).checkVacant(source.info.Mode); err == nil {
			err = v.createParents(ctx, snapshot, directPath)
		}
		if err == nil {
			target, err = v.resolve(ctx, directPath, keepSymlink)
		}
	}
	if err == nil && !target.exists {
		err = target.checkVacant(source.info.Mode)
	}
	return source, target, err
}

// createParents gives each missing parent of path the mode and owner of the directory with its path in snapshot, or 0755.
func (v *Volume) createParents(ctx context.Context, snapshot *Volume, path string) error {
	names := splitPath(path)
	for count := 1; count < len(names); count++ {
		parentPath := "/" + strings.Join(names[:count], "/")
		parent, err := v.resolve(ctx, parentPath, keepSymlink)
		if err != nil {
			return err
		} else if parent.exists {
			continue
		}
		switch original, err := snapshot.resolve(ctx, parentPath, followSymlink); {
		case ignoreMissing(err) != nil && !errors.Is(err, errcode.NotDirectory):
			return err
		case err == nil && original.exists && original.info.Mode.IsDir():
			inode := namespace.NewInode{Mode: original.info.Mode, UID: original.info.UID, GID: original.info.GID}
			if _, err := v.tree.Create(ctx, parent.parent, parent.name, inode); err != nil && !errors.Is(err, errcode.Exists) {
				return err
			}
		default:
			if err := v.MkdirAll(ctx, parentPath, 0o755); err != nil {
				return err
			}
		}
	}
	return nil
}

// collapseMissingNames applies each "." and ".." of path that follows a missing name. Creating the parents of the
// result thus cannot make it exist.
func (v *Volume) collapseMissingNames(ctx context.Context, path string) (string, error) {
	names := splitPath(path)
	if !slices.ContainsFunc(names, isDotName) {
		return path, nil
	}
	if names[len(names)-1] == ".." {
		names = append(names, ".") // It follows a symbolic link that the collapse leaves at the end.
	}
	var keptNames []string
	for _, name := range names {
		directory := location{exists: true}
		if isDotName(name) {
			var err error
			if directory, err = v.resolve(ctx, "/"+strings.Join(keptNames, "/"), keepSymlink); ignoreMissing(err) != nil {
				return "", err
			}
		}
		if directory.exists {
			keptNames = append(keptNames, name)
		} else if name == ".." {
			keptNames = keptNames[:len(keptNames)-1]
		}
	}
	if strings.HasSuffix(path, "/") || isDotName(names[len(names)-1]) {
		keptNames = append(keptNames, "")
	}
	return "/" + strings.Join(keptNames, "/"), nil
}
