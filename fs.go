package blindfs

import (
	"context"
	"io/fs"
)

// FS returns a read-only view of the volume whose calls use ctx. It implements [fs.StatFS],
// [fs.ReadDirFS], [fs.ReadFileFS] and [fs.ReadLinkFS], and its files are of type [*File].
func (v *Volume) FS(ctx context.Context) fs.FS { return volumeFS{ctx: ctx, volume: v} }

type volumeFS struct {
	ctx    context.Context
	volume *Volume
}

// callWithValidPath calls method if name is valid for package io/fs, which is stricter than Volume.
func callWithValidPath[T any](ctx context.Context, operation, name string, method func(context.Context, string) (T, error)) (T, error) {
	if !fs.ValidPath(name) {
		var zero T
		return zero, &fs.PathError{Op: operation, Path: name, Err: fs.ErrInvalid}
	}
	return method(ctx, name)
}

func (f volumeFS) Open(name string) (fs.File, error) {
	file, err := callWithValidPath(f.ctx, "open", name, f.volume.Open)
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (f volumeFS) Stat(name string) (fs.FileInfo, error) {
	return callWithValidPath(f.ctx, "stat", name, f.volume.Stat)
}

func (f volumeFS) Lstat(name string) (fs.FileInfo, error) {
	return callWithValidPath(f.ctx, "lstat", name, f.volume.Lstat)
}

func (f volumeFS) ReadLink(name string) (string, error) {
	return callWithValidPath(f.ctx, "readlink", name, f.volume.Readlink)
}

func (f volumeFS) ReadDir(name string) ([]fs.DirEntry, error) {
	return callWithValidPath(f.ctx, "readdir", name, f.volume.ReadDir)
}

func (f volumeFS) ReadFile(name string) ([]byte, error) {
	return callWithValidPath(f.ctx, "readfile", name, f.volume.ReadFile)
}
