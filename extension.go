package blindfs

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/sdkclient"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

func init() {
	sdkclient.ExtendVolume = func(volume any) any { return volumeExtension{volume.(*Volume)} }
}

// volumeExtension implements sdkextension.Volume.
type volumeExtension struct{ volume *Volume }

func (e volumeExtension) GetFile(ctx context.Context, path string, writer io.Writer) (_ fs.FileInfo, err error) {
	defer wrapPathError(ctx, "get", path, &err)
	source, err := e.volume.resolveRegular(ctx, path)
	if err == nil {
		_, err = e.volume.getResolved(ctx, source, writer)
	}
	return newFileInfo(path, source), err
}

func (e volumeExtension) OpenByInfo(ctx context.Context, path string, info fs.FileInfo) (_ *File, err error) {
	defer wrapPathError(ctx, "open", path, &err)
	inode := info.(*fileInfo).info
	if err := inode.CheckContents(); err != nil {
		return nil, err
	}
	return e.volume.openInode(ctx, inode, path, os.O_RDONLY), nil
}

func (e volumeExtension) CopyIncomplete(ctx context.Context, path string, writer io.Writer, offset, length int64) (err error) {
	defer wrapPathError(ctx, "read", path, &err)
	source, err := e.volume.resolveExisting(ctx, path, followSymlink)
	if err = cmp.Or(err, checkRegular(source.info.Mode)); err != nil {
		return err
	}
	err = e.volume.tree.CopyIncomplete(ctx, source.info.ID, writer, offset, length)
	if errors.Is(err, errcode.FileDeleted) && source.info.CheckContents() != nil {
		return errcode.New(errcode.DataMissing, "only the name of the file remains")
	}
	return err
}

func (e volumeExtension) ReplaceWithFile(ctx context.Context, path string, reader io.Reader, options PutOptions) (int64, error) {
	return e.volume.putPath(ctx, putRequest{PutOptions: options, path: path, policy: keepSymlink, newPermissions: defaultFileMode}, reader)
}

func (e volumeExtension) ReplaceWithLink(ctx context.Context, oldPath, path string) (err error) {
	defer wrapLinkError(ctx, "link", oldPath, path, &err)
	source, err := e.volume.resolveExisting(ctx, oldPath, keepSymlink)
	if err != nil {
		return err
	}
	target, err := e.volume.resolve(ctx, path, keepSymlink)
	if err == nil {
		_, err = e.volume.tree.Link(ctx, source.info.ID, target.parent, target.name, true)
	}
	return err
}

func (e volumeExtension) ReplaceWithSymlink(ctx context.Context, linkTarget, path string) (err error) {
	defer wrapLinkError(ctx, "symlink", linkTarget, path, &err)
	v, inode := e.volume, newInode(fs.ModeSymlink, fs.ModePerm)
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
	_, err = v.tree.Link(ctx, info.ID, target.parent, target.name, true)
	return err
}

func (volumeExtension) FindData(snapshot *Snapshot, offset int64) (start, end int64, err error) {
	defer wrapPathError(snapshot.ctx, "seek", snapshot.path, &err)
	return content.FindData(snapshot.ctx, snapshot.pinned, offset)
}
