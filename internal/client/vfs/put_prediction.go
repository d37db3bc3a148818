package vfs

// A program that creates many files in one directory need not resolve each path. The creation itself checks that the
// name is vacant, that the path still leads to the directory, and that this has the attributes which the file inherits.

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// recordCreationTarget follows the resolution of filePath for a WriteFile, which has found the vacant target.
func (v *Volume) recordCreationTarget(filePath string, target location) {
	names := splitPath(filePath)
	isPlainPath := slices.Equal(names, target.resolvedNames) && len(names) == len(target.entries) && !target.requiresDirectory
	if isPlainPath && target.parent != format.RootID && len(names) <= wire.MaxEntryConditions {
		directoryPath, _ := path.Split(filePath)
		v.tree.RecordCreationDirectory(directoryPath, target.listAncestors(), target.parentInfo)
	}
}

// tryPredictedCreation creates filePath without a lookup. Unless isDone is set, it has changed nothing.
func (v *Volume) tryPredictedCreation(ctx context.Context, filePath string, data []byte, permissions fs.FileMode) (isDone bool, err error) {
	directoryPath, name := path.Split(filePath)
	directory := v.tree.PredictCreationDirectory(ctx, directoryPath, data, v.tree.MayHaveQuota)
	if directory == nil || name == "" || isDotName(name) {
		return false, nil
	}
	inode := newInode(0, permissions).InheritFrom(directory.Mode, directory.GID)
	inode.Data = data
	err = v.tree.ChangeWithin(ctx, directory.Ancestry, func(conditional *client.Volume) error {
		_, err := conditional.Create(ctx, directory.ID, name, inode)
		return err
	})
	if err == nil || errors.Is(err, errcode.OutcomeUnknown) || errors.Is(err, errcode.Unavailable) {
		return true, err
	}
	v.tree.RecordWriteTarget(false)
	return false, nil
}
