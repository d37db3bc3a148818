package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/base/atomicfile"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// backupOutput is the FILE argument of a command that writes a backup.
type backupOutput struct {
	path     string
	replaces bool
	// isResumable passes on the partial file of an earlier command, and keeps it after a failure.
	isResumable bool
}

// writeWith passes write the standard output for "-", and otherwise a file that gets its name once it is durable.
func (o backupOutput) writeWith(command *cobra.Command, write func(io.Writer) error) error {
	if o.path == "-" && isTerminal(command.OutOrStdout()) {
		return errcode.New(errcode.InvalidArgument, "standard output is a terminal; name a file or pipe it")
	} else if o.path == "-" {
		return write(command.OutOrStdout())
	}
	if info, err := os.Lstat(o.path); err == nil && !info.Mode().IsRegular() {
		return errcode.New(errcode.InvalidArgument, "%s is not a regular file; use - and redirect the output", o.path)
	} else if err == nil && !o.replaces {
		return errcode.New(errcode.Exists, "%s; pass --replace to replace it", o.path)
	}
	unlock, err := o.lockPartialFile()
	if err != nil {
		return err
	}
	defer unlock()
	file, err := o.openPartialFile()
	if err != nil {
		return err
	}
	if err = errors.Join(write(file), file.Sync(), file.Close()); err == nil {
		err = o.publishFile(file.Name())
	}
	if info, statErr := os.Stat(file.Name()); err != nil && statErr == nil && o.isResumable && info.Size() > 0 {
		return fmt.Errorf("%w; the same command resumes from %s", err, file.Name())
	}
	_ = os.Remove(file.Name()) // It is absent after a success.
	return err
}

func (o backupOutput) getHiddenPath(suffix string) string {
	return filepath.Join(filepath.Dir(o.path), "."+filepath.Base(o.path)+suffix)
}

// lockPartialFile uses a second file, because a lock on Windows would also stop the writes of this process.
func (o backupOutput) lockPartialFile() (unlock func(), err error) {
	lock := flock.New(o.getHiddenPath(".lock"))
	isLocked, err := lock.TryLock()
	if err != nil {
		return nil, err
	}
	if !isLocked || !isFileAt(lock.Path(), lock.Stat) {
		lock.Close()
		return nil, errcode.New(errcode.Conflict, "another command is writing %s", o.path)
	}
	return func() {
		_ = os.Remove(lock.Path()) // Where an open file cannot be removed, the next command reuses it.
		lock.Close()
	}, nil
}

func (o backupOutput) openPartialFile() (*os.File, error) {
	path := o.getHiddenPath(".partial")
	if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
		if o.isResumable && isFileAt(path, file.Stat) {
			return file, nil
		}
		file.Close()
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
}

// isFileAt reports whether path, without following a symbolic link, still names an open regular file.
func isFileAt(path string, statOpened func() (fs.FileInfo, error)) bool {
	opened, openedErr := statOpened()
	named, namedErr := os.Lstat(path)
	return openedErr == nil && namedErr == nil && named.Mode().IsRegular() && os.SameFile(opened, named)
}

func (o backupOutput) publishFile(partialPath string) error {
	rename := atomicfile.RenameNoReplace // Another program can have taken the name meanwhile.
	if o.replaces {
		rename = os.Rename
	}
	if err := rename(partialPath, o.path); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(filepath.Dir(o.path))
}
