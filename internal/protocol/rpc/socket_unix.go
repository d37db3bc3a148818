//go:build unix

package rpc

import (
	"math"
	"syscall"
)

// GetDescriptorLimit returns how many files and sockets the process may have open.
func GetDescriptorLimit() uint64 {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxUint64
	}
	return uint64(limit.Cur) //nolint:unconvert // It is signed on FreeBSD.
}
