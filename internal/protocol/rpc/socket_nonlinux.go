//go:build !linux

package rpc

import (
	"syscall"
	"time"
)

// transferState is empty where the standard library makes the system calls.
type transferState struct{}

func (*transferState) initialize() {}

func (s *socket) readBlocking(destination []byte) (int, error) { return s.Conn.Read(destination) }

// isAcknowledging is false on systems without TCP_INFO.
func isAcknowledging(syscall.RawConn, time.Duration) bool { return false }
