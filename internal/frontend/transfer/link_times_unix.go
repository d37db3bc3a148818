//go:build unix

package transfer

import (
	"cmp"
	"context"
	"io/fs"
	"time"

	"golang.org/x/sys/unix"
)

func (localFileSystem) Lchtimes(_ context.Context, path string, accessTime, modifyTime time.Time) error {
	access, accessErr := unix.TimeToTimespec(accessTime)
	modify, modifyErr := unix.TimeToTimespec(modifyTime)
	err := cmp.Or(accessErr, modifyErr)
	if err == nil {
		err = unix.UtimesNanoAt(unix.AT_FDCWD, path, []unix.Timespec{access, modify}, unix.AT_SYMLINK_NOFOLLOW)
	}
	if err != nil {
		return &fs.PathError{Op: "lchtimes", Path: path, Err: err}
	}
	return nil
}
