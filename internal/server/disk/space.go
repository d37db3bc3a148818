package disk

import (
	"errors"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// LacksSpace reports whether err is caused by a full file system or quota.
func LacksSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// NewSpaceRetryingFS returns a file system that calls waitForSpace when an operation lacks space, and
// repeats the operation if that returns true. Pebble repeats a failed flush without a delay, and Raft cannot
// skip a record. A sync is never repeated, because a failed one may have dropped the data.
func NewSpaceRetryingFS(fs vfs.FS, waitForSpace func() bool) vfs.FS {
	return &spaceRetryingFS{fs, waitForSpace, ""} // Pebble compares file systems, and a function is not comparable.
}

// retrier waits for space, and reports whether to repeat the operation.
type retrier func() bool

func (r retrier) runOperation(operation func() error) error {
	for {
		if err := operation(); !LacksSpace(err) || !r() {
			return err
		}
	}
}

type spaceRetryingFS struct {
	vfs.FS
	retrier
	// nameSubstring selects the files whose operations are repeated.
	nameSubstring string
}

func (f spaceRetryingFS) isSelected(name string) bool {
	return strings.Contains(f.PathBase(name), f.nameSubstring)
}

func (f spaceRetryingFS) openFile(name string, open func() (vfs.File, error)) (file vfs.File, err error) {
	if !f.isSelected(name) {
		return open()
	}
	if err := f.runOperation(func() error { file, err = open(); return err }); err != nil {
		return nil, err
	}
	return spaceRetryingFile{file, f.retrier}, nil
}

func (f spaceRetryingFS) Unwrap() vfs.FS { return f.FS }

func (f spaceRetryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(name, func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f spaceRetryingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(name, func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

func (f spaceRetryingFS) Rename(oldName, newName string) error {
	if !f.isSelected(newName) {
		return f.FS.Rename(oldName, newName)
	}
	return f.runOperation(func() error { return f.FS.Rename(oldName, newName) })
}

type spaceRetryingFile struct {
	vfs.File
	retrier
}

func (f spaceRetryingFile) Write(data []byte) (total int, err error) {
	err = f.runOperation(func() error {
		count, err := f.File.Write(data[total:])
		total += count
		return err
	})
	return total, err
}

func (f spaceRetryingFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.runOperation(func() error { count, err = f.File.WriteAt(data, offset); return err })
	return count, err
}
