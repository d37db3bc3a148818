package disk

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const descriptorRetryDelay = 50 * time.Millisecond

// LacksDescriptors reports whether err is caused by the process's or the system's limit on open files.
func LacksDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// NewDescriptorRetryingFS returns a file system that repeats an open until a file descriptor is available
// or ctx ends. A burst of connections can use them all, and Pebble treats some failed opens as fatal.
func NewDescriptorRetryingFS(ctx context.Context, fileSystem vfs.FS) vfs.FS {
	return &descriptorRetryingFS{fileSystem, ctx.Done()}
}

type descriptorRetryingFS struct {
	vfs.FS
	done <-chan struct{}
}

func retryOpen[Result any](done <-chan struct{}, open func() (Result, error)) (Result, error) {
	for {
		result, err := open()
		if !LacksDescriptors(err) {
			return result, err
		}
		select {
		case <-done:
			return result, err
		case <-time.After(descriptorRetryDelay):
		}
	}
}

func (f *descriptorRetryingFS) Unwrap() vfs.FS { return f.FS }

func (f *descriptorRetryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return retryOpen(f.done, func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f *descriptorRetryingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return retryOpen(f.done, func() (vfs.File, error) { return f.FS.Open(name, options...) })
}

func (f *descriptorRetryingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return retryOpen(f.done, func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

func (f *descriptorRetryingFS) OpenDir(name string) (vfs.File, error) {
	return retryOpen(f.done, func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

func (f *descriptorRetryingFS) List(directory string) ([]string, error) {
	return retryOpen(f.done, func() ([]string, error) { return f.FS.List(directory) })
}
