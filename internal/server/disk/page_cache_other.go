//go:build !linux

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// StartWriteback does nothing on this system.
func StartWriteback(vfs.File, int64, int64) {}

// ReadCached always reports a miss on this system.
func ReadCached(vfs.File, []byte, int64) bool { return false }
