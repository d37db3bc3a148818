package transfer

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/base/eintr"
)

// maxAttributeSize is the kernel's limit on a value, and on a list of names.
const maxAttributeSize = 64 << 10

func getLocalOwner(info fs.FileInfo) (uid, gid int) {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return int(stat.Uid), int(stat.Gid)
	}
	return -1, -1
}

func (localFileSystem) ExtendedAttributes(_ context.Context, path string) (map[string][]byte, error) {
	attributes, buffer := map[string][]byte{}, make([]byte, maxAttributeSize)
	size, err := eintr.RetryQuery(func() (int, error) { return unix.Listxattr(path, buffer) })
	if errors.Is(err, errors.ErrUnsupported) {
		return attributes, nil
	} else if err != nil {
		return nil, &fs.PathError{Op: "listxattr", Path: path, Err: err}
	}
	for name := range strings.FieldsFuncSeq(string(buffer[:size]), func(character rune) bool { return character == 0 }) {
		if size, err = eintr.RetryQuery(func() (int, error) { return unix.Getxattr(path, name, buffer) }); err != nil {
			return nil, &fs.PathError{Op: "getxattr " + name, Path: path, Err: err}
		}
		attributes[name] = bytes.Clone(buffer[:size])
	}
	return attributes, nil
}

func (localFileSystem) SetExtendedAttribute(_ context.Context, path, name string, value []byte) error {
	if err := eintr.RetryCall(func() error { return unix.Setxattr(path, name, value, 0) }); err != nil {
		return &fs.PathError{Op: "setxattr " + name, Path: path, Err: err}
	}
	return nil
}
