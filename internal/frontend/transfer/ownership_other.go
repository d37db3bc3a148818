//go:build !linux

package transfer

import (
	"context"
	"errors"
	"io/fs"
)

// copier.run refuses the options that need the functions in this file.

func getLocalOwner(fs.FileInfo) (uid, gid int) { return -1, -1 }

func (localFileSystem) ExtendedAttributes(context.Context, string) (map[string][]byte, error) {
	return nil, errors.ErrUnsupported
}

func (localFileSystem) SetExtendedAttribute(context.Context, string, string, []byte) error {
	return errors.ErrUnsupported
}
