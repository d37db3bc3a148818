package vfs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// wrapPathError turns a non-nil *err other than io.EOF into an *fs.PathError. Callers defer it.
func wrapPathError(ctx context.Context, operation, path string, err *error) {
	if *err != nil && *err != io.EOF { //nolint:errorlint // Readers must return io.EOF itself.
		*err = &fs.PathError{Op: operation, Path: path, Err: addContextError(ctx, simplifyError(*err))}
	}
}

// wrapLinkError is wrapPathError for a call with two paths.
func wrapLinkError(ctx context.Context, operation, oldPath, newPath string, err *error) {
	if *err != nil {
		*err = &os.LinkError{Op: operation, Old: oldPath, New: newPath, Err: addContextError(ctx, simplifyError(*err))}
	}
}

// simplifyError returns the values that os.IsNotExist and os.IsExist compare with, since they do not
// use errors.Is.
func simplifyError(err error) error {
	switch errcode.GetCode(err) {
	case errcode.NotFound:
		return fs.ErrNotExist
	case errcode.Exists:
		return fs.ErrExist
	default:
		return err
	}
}

// addContextError makes err match the error of ctx, if that has ended.
func addContextError(ctx context.Context, err error) error {
	if cause := ctx.Err(); cause != nil && !errors.Is(err, cause) {
		return fmt.Errorf("%w: %w", cause, err)
	}
	return err
}
