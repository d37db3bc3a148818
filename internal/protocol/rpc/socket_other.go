//go:build !unix

package rpc

import "math"

// writeNonblocking writes nothing on systems whose sockets use completion-based I/O. All data then
// takes the blocking path, in the background.
func (*socket) writeNonblocking([]byte) (written int, err error) { return 0, nil }

// GetDescriptorLimit returns how many files and sockets the process may have open.
func GetDescriptorLimit() uint64 { return math.MaxUint64 }
