package blindfs

import (
	"context"
	"errors"
	"io/fs"
	"strings"

	"github.com/blindfs/blindfs/internal/client/treecopy"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// Restore copies the file or tree at sourcePath in snapshot to targetPath in v, with holes, modes, owners, times,
// extended attributes and the hard links within the tree. It creates missing parents with mode 0755.
//
// Like Put, it replaces each file atomically. It removes no other name, and fails where only one side is a
// directory. It skips files with equal contents, so a second call continues an interrupted one. It fails with
// [ErrModified] if a directory is moved while it is being restored.
func (v *Volume) Restore(ctx context.Context, snapshot *Volume, sourcePath, targetPath string) error {
	source, target, err := v.prepareRestore(ctx, snapshot, sourcePath, targetPath)
	if err != nil {
		return err
	}
	entry := treecopy.Target{Parent: target.parent, Name: target.name, Exists: target.exists, Info: target.info}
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
	if names := splitPath(targetPath); len(names) > 1 {
		if err := v.MkdirAll(ctx, "/"+strings.Join(names[:len(names)-1], "/"), 0o755); err != nil {
			return source, target, err
		}
	}
	if target, err = v.resolve(ctx, targetPath, keepSymlink); err == nil && !target.exists {
		err = target.checkVacant(source.info.Mode)
	}
	return source, target, err
}
