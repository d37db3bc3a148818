package dav

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"mime"
	"path"

	"github.com/blindfs/blindfs"
)

// fileInfo adds the properties that package webdav would otherwise derive from times and contents.
type fileInfo struct {
	fs.FileInfo
	size       int64
	generation uint64
}

func newFileInfo(info fs.FileInfo) fileInfo {
	return fileInfo{FileInfo: info, size: info.Size(), generation: info.Sys().(*blindfs.Attributes).Generation}
}

func (i fileInfo) Size() int64 { return i.size }

// formatTag returns a strong ETag. It includes the ID, because a replacement has its own generations.
func (i fileInfo) formatTag() string {
	id := getID(i)
	return fmt.Sprintf(`"%x-%d"`, id[:], i.generation)
}

// ETag implements webdav.ETager.
func (i fileInfo) ETag(context.Context) (string, error) { return i.formatTag(), nil }

// ContentType implements webdav.ContentTyper.
func (i fileInfo) ContentType(context.Context) (string, error) {
	return cmp.Or(mime.TypeByExtension(path.Ext(i.Name())), "application/octet-stream"), nil
}

// resource is a webdav.File with attributes and entries, but without access to contents.
type resource struct {
	ctx   context.Context
	files *fileSystem
	name  string
}

func (r *resource) Stat() (fs.FileInfo, error) { return r.files.Stat(r.ctx, r.name) }

// Readdir returns all files and directories. WebDAV cannot represent other types.
func (r *resource) Readdir(int) (infos []fs.FileInfo, err error) {
	entries, err := r.files.volume.ReadDir(r.ctx, r.name)
	if err != nil {
		return nil, r.files.translateError(err)
	}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return nil, r.files.translateError(err)
		}
		if info.IsDir() || info.Mode().IsRegular() {
			infos = append(infos, r.files.describeFile(path.Join(r.name, info.Name()), info))
		}
	}
	return infos, nil
}

func (*resource) Read([]byte) (int, error)       { return 0, errors.ErrUnsupported }
func (*resource) Write([]byte) (int, error)      { return 0, errors.ErrUnsupported }
func (*resource) Seek(int64, int) (int64, error) { return 0, errors.ErrUnsupported }
func (*resource) Close() error                   { return nil }
