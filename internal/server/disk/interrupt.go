package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/blindfs/blindfs/internal/base/eintr"
)

// Preallocate is file.Preallocate that no signal interrupts. On the tmpfs of Linux 6.1, any signal does that to fallocate.
func Preallocate(file vfs.File, offset, length int64) error {
	return eintr.RetryCall(func() error { return file.Preallocate(offset, length) })
}

// NewInterruptRetryingFS returns a file system whose syncs no signal interrupts. Pebble's calls fdatasync directly.
func NewInterruptRetryingFS(fileSystem vfs.FS) vfs.FS { return interruptRetryingFS{fileSystem} }

type interruptRetryingFS struct{ vfs.FS }

func (f interruptRetryingFS) Unwrap() vfs.FS { return f.FS }

func (f interruptRetryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapInterruptibleFile(f.FS.Create(name, category))
}

func (f interruptRetryingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return wrapInterruptibleFile(f.FS.OpenReadWrite(name, category, options...))
}

func wrapInterruptibleFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return interruptRetryingFile{file}, nil
}

type interruptRetryingFile struct{ vfs.File }

func (f interruptRetryingFile) SyncData() error { return eintr.RetryCall(f.File.SyncData) }

func (f interruptRetryingFile) SyncTo(length int64) (isFullSync bool, err error) {
	return eintr.RetryQuery(func() (bool, error) { return f.File.SyncTo(length) })
}
