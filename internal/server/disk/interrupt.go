package disk

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// RetryInterrupted repeats call while it fails with EINTR. On the tmpfs of Linux 6.1, any signal does that to fallocate.
func RetryInterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}

// Preallocate is file.Preallocate that no signal interrupts.
func Preallocate(file vfs.File, offset, length int64) error {
	return RetryInterrupted(func() error { return file.Preallocate(offset, length) })
}
