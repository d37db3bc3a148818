//go:build unix && !linux

package rpc

import (
	"errors"
	"syscall"
)

// writeNonblocking writes the prefix of data that fits into the socket's send buffer.
func (s *socket) writeNonblocking(data []byte) (written int, err error) {
	if closedErr := s.raw.Write(func(descriptor uintptr) bool {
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
