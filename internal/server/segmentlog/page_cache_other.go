//go:build !linux

package segmentlog

import "github.com/cockroachdb/pebble/v2/vfs"

func startWriteback(vfs.File, int64, int64) {}

func readCached(vfs.File, []byte, int64) bool { return false }
