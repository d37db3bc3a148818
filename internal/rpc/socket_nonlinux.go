//go:build !linux

package rpc

import (
	"syscall"
	"time"
)

// isAcknowledging is false on systems without TCP_INFO.
func isAcknowledging(syscall.RawConn, time.Duration) bool { return false }
