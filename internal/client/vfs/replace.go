package vfs

import (
	"context"
	"io"
	"io/fs"
)

// Each Replace method atomically takes path from any file but a directory, and does not follow a symbolic link there.

// ReplaceWithFile is Put.
func (v *Volume) ReplaceWithFile(ctx context.Context, path string, reader io.Reader, options PutOptions) (int64, error) {
	return v.putPath(ctx, putRequest{PutOptions: options, path: path, policy: keepSymlink, newPermissions: defaultFileMode}, reader)
}

// ReplaceWithLink is Link.
func (v *Volume) ReplaceWithLink(ctx context.Context, oldPath, path string) (err error) {
	defer wrapLinkError(ctx, "link", oldPath, path, &err)
	source, err := v.resolveExisting(ctx, oldPath, keepSymlink)
	if err != nil {
		return err
	}
	target, err := v.resolve(ctx, path, keepSymlink)
	if err == nil {
		_, err = v.tree.Link(ctx, source.info.ID, target.parent, target.getStoredName(), true)
	}
	return err
}

// ReplaceWithSymlink is Symlink.
func (v *Volume) ReplaceWithSymlink(ctx context.Context, linkTarget, path string) (err error) {
	defer wrapLinkError(ctx, "symlink", linkTarget, path, &err)
	inode := newInode(fs.ModeSymlink, fs.ModePerm)
	inode.Target = linkTarget
	target, err := v.resolve(ctx, path, keepSymlink)
	if err == nil {
		inode, err = v.inheritFromParent(ctx, target, inode)
	}
	if err != nil {
		return err
	}
	info, handle, err := v.tree.CreateUnlinked(ctx, inode)
	if err != nil {
		return downgradeUnknownOutcome(err)
	}
	defer handle.Close()
	_, err = v.tree.Link(ctx, info.ID, target.parent, target.getStoredName(), true)
	return err
}
