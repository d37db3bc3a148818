package dav

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"

	"github.com/blindfs/blindfs"
)

// upload is a webdav.File that replaces a file atomically.
//
// Package webdav closes a file in the same way after a complete and a failed io.Copy. So the
// replacement happens in ReadFrom, which sees the source's error, and Write is unsupported.
type upload struct {
	*resource
	mode fs.FileMode
}

// ReadFrom implements io.ReaderFrom.
func (u *upload) ReadFrom(source io.Reader) (int64, error) {
	if u.files.request.Method == http.MethodPut {
		source = &bodyReader{source: source, upload: u}
	}
	size, err := u.files.volume.Put(u.ctx, u.name, source, blindfs.PutOptions{Mode: u.mode})
	return size, u.files.translateCreationError(err)
}

// Stat returns a placeholder without a request, which could fail a PUT that has taken effect. Package
// webdav needs it only for an ETag, which responseWriter removes.
func (u *upload) Stat() (fs.FileInfo, error) { return untaggedInfo{}, nil }

type untaggedInfo struct{ fs.FileInfo }

func (untaggedInfo) ETag(context.Context) (string, error) { return "", nil }

// bodyReader checks the preconditions again at the end of the body, because an upload can take long.
type bodyReader struct {
	source io.Reader
	upload *upload
}

func (r *bodyReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	if errors.Is(err, io.EOF) {
		if err := r.upload.files.checkPreconditions(r.upload.ctx); err != nil {
			return 0, err
		}
	} else if err != nil {
		return 0, newStatusError(http.StatusBadRequest, "read the request body: %v", err)
	}
	return byteCount, err
}
