//go:build !unix

package transfer

import "io/fs"

// getLocalInodeKey finds no hard links here, so each name is copied as its own file.
func getLocalInodeKey(fs.FileInfo) any { return nil }

// newLocalVersion finds no change time here, so only Options.Resume skips files.
func newLocalVersion(fs.FileInfo) fileVersion { return fileVersion{} }

func writeBackPages(string) error { return nil }
