//go:build unix

package rpc

import (
	"errors"
	"math"
	"syscall"
)

// writeNonblocking writes the prefix of data that fits into the socket's send buffer.
func writeNonblocking(raw syscall.RawConn, data []byte) (written int, err error) {
	if closedErr := raw.Write(func(descriptor uintptr) bool {
		written, err = syscall.Write(int(descriptor), data)
		return true
	}); closedErr != nil {
		return 0, closedErr
	}
	if errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.EINTR) {
		return 0, nil
	}
	return written, err
}

func getDescriptorLimit() uint64 {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxUint64
	}
	return uint64(limit.Cur) //nolint:unconvert // It is signed on FreeBSD.
}
