package vfs

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"time"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	defaultFileMode fs.FileMode = 0o644
	// permissionBits are the bits of a mode that Chmod changes.
	permissionBits = fs.ModePerm | fs.ModeSetuid | fs.ModeSetgid | fs.ModeSticky
)

// Volume is a directory tree with its own keys.
type Volume struct {
	tree *client.Volume
}

// newInode describes an inode that the process owns. On Windows, the owner is 0.
func newInode(fileType, permissions fs.FileMode) namespace.NewInode {
	return namespace.NewInode{Mode: fileType | permissions&permissionBits, UID: uint32(max(0, os.Getuid())), GID: uint32(max(0, os.Getgid()))}
}

// prepareChild checks that inode can be created at target, and adds what it inherits from the directory.
func (v *Volume) prepareChild(ctx context.Context, target location, inode namespace.NewInode) (namespace.NewInode, error) {
	parent, err := target.parentInfo, target.checkVacant(inode.Mode)
	if err == nil && parent.ID == format.RootID {
		parent, err = v.tree.Stat(ctx, format.RootID)
	}
	return inode.InheritFrom(parent.Mode, parent.GID), err
}

// create links a new inode at target.
func (v *Volume) create(ctx context.Context, target location, inode namespace.NewInode) (namespace.Info, error) {
	inode, err := v.prepareChild(ctx, target, inode)
	if err != nil {
		return namespace.Info{}, err
	}
	return v.tree.Create(ctx, target.parent, target.name, inode)
}

// Stat describes the file at path, following symbolic links.
func (v *Volume) Stat(ctx context.Context, path string) (fs.FileInfo, error) {
	return v.stat(ctx, "stat", path, followSymlink)
}

// Lstat is like Stat, but describes a symbolic link itself.
func (v *Volume) Lstat(ctx context.Context, path string) (fs.FileInfo, error) {
	return v.stat(ctx, "lstat", path, keepSymlink)
}

func (v *Volume) stat(ctx context.Context, operation, path string, policy symlinkPolicy) (_ fs.FileInfo, err error) {
	defer wrapPathError(ctx, operation, path, &err)
	target, err := v.resolveExisting(ctx, path, policy)
	if err != nil {
		return nil, err
	}
	return newFileInfo(path, target.info), target.info.CheckContents()
}

// Truncate sets the length of the file at path.
func (v *Volume) Truncate(ctx context.Context, path string, size int64) (err error) {
	defer wrapPathError(ctx, "truncate", path, &err)
	for {
		info, err := v.resolveRegular(ctx, path)
		if err == nil {
			err = v.truncateResolved(ctx, path, info, size)
		}
		if !errors.Is(err, content.ErrNameChanged) {
			return err
		}
	}
}

// truncateResolved truncates the file that a lookup of path has found. It can fail with content.ErrNameChanged.
func (v *Volume) truncateResolved(ctx context.Context, path string, info namespace.Info, size int64) error {
	return clearSetIDOnWrite(ctx, v.requireName(path), info).Truncate(ctx, info.ID, size)
}

// Defragment merges the extents that small writes and appends have left in the file at path, and returns how many it
// removed.
func (v *Volume) Defragment(ctx context.Context, path string) (removedCount int, err error) {
	defer wrapPathError(ctx, "defragment", path, &err)
	info, err := v.resolveRegular(ctx, path)
	if err != nil {
		return 0, err
	}
	return v.tree.Defragment(ctx, info.ID)
}

// Rename moves oldPath to newPath atomically.
func (v *Volume) Rename(ctx context.Context, oldPath, newPath string) (err error) {
	defer wrapLinkError(ctx, "rename", oldPath, newPath, &err)
	return v.rename(ctx, oldPath, newPath, 0)
}

// RenameNoReplace is like Rename, but fails with [fs.ErrExist] if newPath exists, atomically across clients.
func (v *Volume) RenameNoReplace(ctx context.Context, oldPath, newPath string) (err error) {
	defer wrapLinkError(ctx, "rename", oldPath, newPath, &err)
	return v.rename(ctx, oldPath, newPath, namespace.RenameNoReplace)
}

func (v *Volume) rename(ctx context.Context, oldPath, newPath string, flags namespace.RenameFlags) error {
	v, source, err := v.resolveForChange(ctx, oldPath)
	if err != nil || !source.exists {
		return cmp.Or(err, error(errcode.NotFound))
	}
	v, target, err := v.resolveForChange(ctx, newPath)
	if err != nil {
		return err
	}
	if err := source.checkNamed(); err != nil {
		return err
	}
	if target.exists {
		err = target.checkNamed()
	} else {
		err = target.checkVacant(source.info.Mode)
	}
	if err != nil {
		return err
	}
	return v.tree.Rename(ctx, source.parent, source.name, target.parent, target.name, flags)
}

// Link creates newPath as a hard link to oldPath.
func (v *Volume) Link(ctx context.Context, oldPath, newPath string) (err error) {
	defer wrapLinkError(ctx, "link", oldPath, newPath, &err)
	source, err := v.resolveExisting(ctx, oldPath, keepSymlink)
	if err != nil {
		return err
	}
	target, err := v.resolve(ctx, newPath, keepSymlink)
	if err != nil {
		return err
	}
	if err := target.checkVacant(source.info.Mode); err != nil {
		return err
	}
	_, err = v.tree.Link(ctx, source.info.ID, target.parent, target.name, false)
	return err
}

// Symlink creates path as a symbolic link to linkTarget.
func (v *Volume) Symlink(ctx context.Context, linkTarget, path string) (err error) {
	defer wrapLinkError(ctx, "symlink", linkTarget, path, &err)
	target, err := v.resolve(ctx, path, keepSymlink)
	if err != nil {
		return err
	}
	inode := newInode(fs.ModeSymlink, fs.ModePerm)
	inode.Target = linkTarget
	_, err = v.create(ctx, target, inode)
	return err
}

// Readlink returns the target of the symbolic link at path.
func (v *Volume) Readlink(ctx context.Context, path string) (_ string, err error) {
	defer wrapPathError(ctx, "readlink", path, &err)
	link, err := v.resolveExisting(ctx, path, keepSymlink)
	if err != nil {
		return "", err
	}
	if link.info.Mode.Type() != fs.ModeSymlink {
		return "", errcode.New(errcode.InvalidArgument, "mode is %v, expected a symbolic link", link.info.Mode)
	}
	return link.info.Target, nil
}

// Chmod sets the permission, setuid, setgid and sticky bits of the file at path.
func (v *Volume) Chmod(ctx context.Context, path string, mode fs.FileMode) error {
	return v.setAttributes(ctx, "chmod", path, followSymlink, namespace.AttributeChange{Mode: new(mode & permissionBits)})
}

// Chown sets the owner and group of the file at path.
func (v *Volume) Chown(ctx context.Context, path string, uid, gid int) error {
	return v.changeOwner(ctx, "chown", path, followSymlink, uid, gid)
}

// Lchown is like Chown, but changes a symbolic link itself.
func (v *Volume) Lchown(ctx context.Context, path string, uid, gid int) error {
	return v.changeOwner(ctx, "lchown", path, keepSymlink, uid, gid)
}

func (v *Volume) changeOwner(ctx context.Context, operation, path string, policy symlinkPolicy, uid, gid int) error {
	change, err := newOwnerChange(uid, gid)
	if err != nil {
		return &fs.PathError{Op: operation, Path: path, Err: err}
	}
	return v.setAttributes(ctx, operation, path, policy, change)
}

func newOwnerChange(uid, gid int) (change namespace.AttributeChange, err error) {
	if int64(max(uid, gid)) > math.MaxUint32 {
		return change, errcode.New(errcode.InvalidArgument, "uid %d or gid %d does not fit in 32 bits", uid, gid)
	}
	if uid >= 0 {
		change.UID = new(uint32(uid))
	}
	if gid >= 0 {
		change.GID = new(uint32(gid))
	}
	return change, nil
}

// Chtimes sets the times of the file at path.
func (v *Volume) Chtimes(ctx context.Context, path string, accessTime, modifyTime time.Time) error {
	return v.setAttributes(ctx, "chtimes", path, followSymlink, newTimeChange(accessTime, modifyTime))
}

// Lchtimes is like Chtimes, but changes a symbolic link itself.
func (v *Volume) Lchtimes(ctx context.Context, path string, accessTime, modifyTime time.Time) error {
	return v.setAttributes(ctx, "lchtimes", path, keepSymlink, newTimeChange(accessTime, modifyTime))
}

func newTimeChange(accessTime, modifyTime time.Time) (change namespace.AttributeChange) {
	if !accessTime.IsZero() {
		change.AccessTime = &accessTime
	}
	if !modifyTime.IsZero() {
		change.ModifyTime = &modifyTime
	}
	return change
}

// CopyWindowsAttributes gives path the creation time and DOS attributes of source, which is from any volume. It follows a
// final symbolic link unless source is one.
func (v *Volume) CopyWindowsAttributes(ctx context.Context, path string, source fs.FileInfo) error {
	info, policy := source.(*fileInfo).info, followSymlink
	if info.Mode.Type() == fs.ModeSymlink {
		policy = keepSymlink
	}
	return v.setAttributes(ctx, "setattr", path, policy, namespace.AttributeChange{BirthTime: &info.BirthTime, DOSAttributes: &info.DOSAttributes})
}

func (v *Volume) setAttributes(ctx context.Context, operation, path string, policy symlinkPolicy, change namespace.AttributeChange) (err error) {
	defer wrapPathError(ctx, operation, path, &err)
	target, err := v.resolveExisting(ctx, path, policy)
	if err != nil {
		return err
	}
	_, err = v.tree.SetAttributes(ctx, target.info.ID, change)
	return err
}

// GetServiceTime returns the cluster's service time, which no wall clock affects.
func (v *Volume) GetServiceTime(ctx context.Context) (time.Duration, error) {
	return v.tree.GetServiceTime(ctx)
}
