package atomicfile

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/base/eintr"
)

func renameExclusively(oldPath, newPath string) error {
	err := eintr.RetryCall(func() error {
		return unix.Renameat2(unix.AT_FDCWD, oldPath, unix.AT_FDCWD, newPath, unix.RENAME_NOREPLACE)
	})
	if errors.Is(err, unix.EINVAL) { // The file system lacks the flag.
		return errors.ErrUnsupported
	}
	return err
}
