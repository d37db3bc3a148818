//go:build unix

package transfer

import (
	"cmp"
	"context"
	"io/fs"
	"time"

	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/base/eintr"
)

// Chtimes takes a zero accessTime as the current time.
func (localFileSystem) Chtimes(_ context.Context, path string, accessTime, modifyTime time.Time) error {
	return setLocalTimes(path, cmp.Or(accessTime, time.Now()), modifyTime, 0)
}

func (localFileSystem) Lchtimes(_ context.Context, path string, accessTime, modifyTime time.Time) error {
	return setLocalTimes(path, accessTime, modifyTime, unix.AT_SYMLINK_NOFOLLOW)
}

// setLocalTimes replaces os.Chtimes, whose count of nanoseconds overflows outside the years 1678 to 2262.
func setLocalTimes(path string, accessTime, modifyTime time.Time, flags int) error {
	access, accessErr := unix.TimeToTimespec(accessTime)
	modify, modifyErr := unix.TimeToTimespec(modifyTime)
	err := cmp.Or(accessErr, modifyErr)
	if err == nil {
		err = eintr.RetryCall(func() error { return unix.UtimesNanoAt(unix.AT_FDCWD, path, []unix.Timespec{access, modify}, flags) })
	}
	if err != nil {
		return &fs.PathError{Op: "chtimes", Path: path, Err: err}
	}
	return nil
}
