package dav

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path"
	"sync/atomic"

	"golang.org/x/net/webdav"

	"github.com/blindfs/blindfs"
)

// fileSystem implements webdav.FileSystem for one request.
type fileSystem struct {
	volume  *blindfs.Volume
	request *http.Request
	// knownFiles holds what a PROPFIND has read, because package webdav asks three times for each entry.
	knownFiles map[string]fs.FileInfo
	// replacesAtomically is set for a COPY or MOVE of a file onto a file, which needs no removal.
	replacesAtomically bool
	// failure is atomic because a response with several ranges is read on its own goroutine.
	failure atomic.Pointer[error]
}

func cleanPath(name string) string { return path.Clean("/" + name) }

func (f *fileSystem) getFailure() error {
	if failure := f.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// translateError returns err in a form that os.IsNotExist understands. It records any error that
// package webdav has no correct response for as the request's failure.
func (f *fileSystem) translateError(err error) error {
	switch {
	case err == nil:
		return nil
	case isMissing(err):
		return &fs.PathError{Op: f.request.Method, Err: fs.ErrNotExist}
	case !errors.Is(err, fs.ErrExist):
		f.failure.CompareAndSwap(nil, &err)
	}
	return err
}

// translateCreationError is translateError for a call that fails if the parent directory is missing.
func (f *fileSystem) translateCreationError(err error) error {
	if isMissing(err) {
		err = newStatusError(http.StatusConflict, "%v", err)
	}
	return f.translateError(err)
}

func (f *fileSystem) Stat(ctx context.Context, name string) (fs.FileInfo, error) {
	name = cleanPath(name)
	if info, ok := f.knownFiles[name]; ok {
		return info, nil
	}
	info, err := f.volume.Stat(ctx, name)
	if err != nil {
		return nil, f.translateError(err)
	}
	return f.describeFile(name, info), nil
}

func (f *fileSystem) describeFile(name string, info fs.FileInfo) fs.FileInfo {
	info = newFileInfo(info)
	if f.request.Method == "PROPFIND" {
		if f.knownFiles == nil {
			f.knownFiles = map[string]fs.FileInfo{}
		}
		f.knownFiles[name] = info
	}
	return info
}

func (f *fileSystem) Mkdir(ctx context.Context, name string, permissions fs.FileMode) error {
	return f.translateCreationError(f.volume.Mkdir(ctx, cleanPath(name), permissions&0o755))
}

func (f *fileSystem) RemoveAll(ctx context.Context, name string) error {
	if f.replacesAtomically {
		return nil
	}
	return f.translateError(f.volume.RemoveAll(ctx, cleanPath(name)))
}

func (f *fileSystem) Rename(ctx context.Context, oldName, newName string) error {
	return f.translateCreationError(f.volume.Rename(ctx, cleanPath(oldName), cleanPath(newName)))
}

func (f *fileSystem) OpenFile(ctx context.Context, name string, flag int, permissions fs.FileMode) (webdav.File, error) {
	base := &resource{ctx: ctx, files: f, name: cleanPath(name)}
	switch method, isCreation := f.request.Method, flag&os.O_CREATE != 0; {
	case isCreation && method == "LOCK":
		// The flag includes O_TRUNC, which would empty a file that another client has just created.
		file, err := f.volume.OpenFile(ctx, base.name, os.O_WRONLY|os.O_CREATE, 0o644)
		if err != nil {
			return nil, f.translateCreationError(err)
		}
		return base, file.Close()
	case isCreation && method == "COPY":
		return &upload{resource: base, mode: permissions}, nil
	case isCreation:
		return &upload{resource: base}, nil
	case method == http.MethodGet || method == http.MethodHead || method == "COPY":
		file, err := openDownload(base)
		return file, f.translateError(err)
	}
	return base, nil
}
