package rpc

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// isAcknowledging reports whether the peer's kernel has sent a TCP acknowledgement within period.
func isAcknowledging(raw syscall.RawConn, period time.Duration) (result bool) {
	_ = raw.Control(func(descriptor uintptr) { // It fails only for a closed socket.
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		result = err == nil && time.Duration(info.Last_ack_recv)*time.Millisecond < period
	})
	return result
}
