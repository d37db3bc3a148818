//go:build !unix

package transfer

import (
	"context"
	"io/fs"
)

// getLocalInodeKey finds no hard links here, so each name is copied as its own file.
func getLocalInodeKey(fs.FileInfo) any { return nil }

// getLocalVersion finds no change time here, so only Options.Resume skips files.
func getLocalVersion(context.Context, string) fileVersion { return fileVersion{} }
