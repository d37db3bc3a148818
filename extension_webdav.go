package blindfs

import (
	"context"
	"io"
	"io/fs"
	"time"
)

func (e volumeExtension) GetServiceTime(ctx context.Context) (time.Duration, error) {
	return e.volume.tree.GetServiceTime(ctx)
}

func (e volumeExtension) OverwriteFile(ctx context.Context, path string, data []byte) error {
	return e.volume.writeFile(ctx, path, data, 0, e.volume.resolveExisting)
}

func (e volumeExtension) PutInheritingAttributes(ctx context.Context, path string, reader io.Reader, options PutOptions, inheritedPrefix string) error {
	request := newPutRequest(path, options)
	request.inheritedPrefix = inheritedPrefix
	_, err := e.volume.putPath(ctx, request, reader)
	return err
}

func (e volumeExtension) CheckLocks(file *File) error { return file.tree.CheckLocks(file.ctx, file.id) }

func (e volumeExtension) PutIfUnchanged(ctx context.Context, path string, reader io.Reader, options PutOptions, inheritedPrefix string, expected fs.FileInfo) (fs.FileInfo, error) {
	replacement := new(exactReplacement)
	if replacement.expected, _ = expected.(*fileInfo); replacement.expected == nil {
		options.NoReplace = true
	}
	request := putRequest{PutOptions: options, path: path, policy: followSymlink, newPermissions: defaultFileMode, replacement: replacement, inheritedPrefix: inheritedPrefix}
	if _, err := e.volume.putPath(ctx, request, reader); err != nil {
		return nil, err
	}
	return newFileInfo(path, replacement.created), nil
}
