//go:build unix

package transfer

import (
	"io/fs"
	"syscall"
)

func getLocalInodeKey(info fs.FileInfo) any {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok && stat.Nlink > 1 {
		return [2]any{stat.Dev, stat.Ino}
	}
	return nil
}
