package transfer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"
)

// timestampGranularity is the coarsest of local file systems. A file that changed more recently can
// change again and keep its times.
const timestampGranularity = 2 * time.Second

// getFileMode returns the mode for the copy of a regular file. The copy has another owner, whose
// privileges the setuid and setgid bits would grant.
func (c *copier) getFileMode(file item) fs.FileMode {
	mode := c.getMode(file.info)
	if mode&(fs.ModeSetuid|fs.ModeSetgid) != 0 {
		c.Warn(fmt.Errorf("the setuid and setgid bits of %s are not copied", file.source))
	}
	return mode & (fs.ModePerm | fs.ModeSticky)
}

// setMode changes the mode of path, which is the copy of entry. A file system without modes, such as
// FAT or some network shares, causes one warning.
func (c *copier) setMode(ctx context.Context, entry item, path string, mode fs.FileMode) error {
	err := c.destination.Chmod(ctx, path, mode)
	if errno, ok := errors.AsType[syscall.Errno](err); ok && (errno == syscall.EPERM || errors.Is(errno, errors.ErrUnsupported)) {
		c.modeWarning.Do(func() {
			c.Warn(fmt.Errorf("modes are not kept, starting with that of %s: %w", entry.destination, errno))
		})
		return nil
	}
	return err
}

// checkTime rejects the one time that Go's interfaces take as "leave unchanged".
func checkTime(entry item) error {
	if entry.info.ModTime().IsZero() {
		return fmt.Errorf("the modification time of %s is the start of year 1, which cannot be set", entry.source)
	}
	return nil
}

// copyTime gives path the modification time of entry. It reads the time back, because a file system
// clamps one outside its range and reports success.
func (c *copier) copyTime(ctx context.Context, entry item, path string) error {
	if err := checkTime(entry); err != nil {
		return err
	}
	setTimes, stat, accessTime, expected := c.destination.Chtimes, c.destination.Stat, time.Time{}, entry.info.ModTime()
	if entry.info.Mode().Type() == fs.ModeSymlink {
		setTimes, stat, accessTime = c.destination.Lchtimes, c.destination.Lstat, time.Now()
	}
	// A volume stores every time.
	if err := setTimes(ctx, path, accessTime, expected); err != nil || c.destination == fileSystem(c.volume) {
		return err
	}
	actual, err := stat(ctx, path)
	if err == nil && actual.ModTime().Sub(expected).Abs() > timestampGranularity {
		return fmt.Errorf("%s was copied, but its file system stored modification time %v, expected %v", entry.destination, actual.ModTime().UTC(), expected.UTC())
	}
	return err
}
