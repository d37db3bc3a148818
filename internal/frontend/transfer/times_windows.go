package transfer

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/windows"
)

func (localFileSystem) Chtimes(_ context.Context, path string, accessTime, modifyTime time.Time) error {
	return os.Chtimes(path, accessTime, modifyTime)
}

func (localFileSystem) Lchtimes(_ context.Context, path string, accessTime, modifyTime time.Time) error {
	link, err := os.OpenFile(path, os.O_WRONLY|windows.O_FILE_FLAG_OPEN_REPARSE_POINT|windows.O_FILE_FLAG_BACKUP_SEMANTICS, 0)
	if err != nil {
		return err
	}
	access, modify := windows.NsecToFiletime(accessTime.UnixNano()), windows.NsecToFiletime(modifyTime.UnixNano())
	if err = windows.SetFileTime(windows.Handle(link.Fd()), nil, &access, &modify); err != nil {
		err = &fs.PathError{Op: "lchtimes", Path: path, Err: err}
	}
	return errors.Join(err, link.Close())
}
