//go:build unix

package transfer

import (
	"context"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func getLocalInodeKey(info fs.FileInfo) any {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok && stat.Nlink > 1 {
		return [2]any{stat.Dev, stat.Ino}
	}
	return nil
}

func getLocalVersion(_ context.Context, path string) fileVersion {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return fileVersion{}
	}
	return fileVersion{
		key:  fmt.Sprint(stat.Dev, stat.Ino, stat.Size, stat.Mtim, stat.Ctim),
		size: stat.Size, modifyTime: time.Unix(stat.Mtim.Unix()),
		isRecent: time.Since(time.Unix(stat.Ctim.Unix())) < timestampGranularity,
	}
}
