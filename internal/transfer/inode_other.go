//go:build !unix

package transfer

import "io/fs"

// getLocalInodeKey finds no hard links here, so each name is copied as its own file.
func getLocalInodeKey(fs.FileInfo) any { return nil }
