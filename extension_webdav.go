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

func (e volumeExtension) PutIfUnchanged(ctx context.Context, path string, reader io.Reader, options PutOptions, expected fs.FileInfo) (fs.FileInfo, error) {
	replacement := new(exactReplacement)
	if replacement.expected, _ = expected.(*fileInfo); replacement.expected == nil {
		options.NoReplace = true
	}
	request := putRequest{PutOptions: options, path: path, policy: followSymlink, newPermissions: defaultFileMode, replacement: replacement}
	if _, err := e.volume.putPath(ctx, request, reader); err != nil {
		return nil, err
	}
	return newFileInfo(path, replacement.created), nil
}
