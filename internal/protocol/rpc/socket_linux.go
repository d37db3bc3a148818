package rpc

import (
	"io"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// transferState holds a socket's system call in progress in each direction.
type transferState struct {
	receive, send rawTransfer
	sendTime      time.Time
}

// minAcknowledgementDelay is below the 40 ms for which Linux delays an acknowledgement. So a socket that was written more recently
// still delays them.
const minAcknowledgementDelay = 30 * time.Millisecond

// rawTransfer makes recvfrom or sendto calls that the Go scheduler is not told about. They cannot block,
// but a loopback write takes long enough for the runtime to wake another thread for the caller's
// processor (journal/wakeups.md).
type rawTransfer struct {
	number, flags uintptr
	data          []byte
	size          int
	errno         syscall.Errno
	// attempt is allocated once. It reports false to make syscall.RawConn wait and call it again.
	attempt func(descriptor uintptr) bool
}

func (t *transferState) initialize() {
	t.receive = rawTransfer{number: unix.SYS_RECVFROM, flags: unix.MSG_DONTWAIT, attempt: t.receive.call}
	t.send = rawTransfer{number: unix.SYS_SENDTO, flags: unix.MSG_NOSIGNAL | unix.MSG_DONTWAIT, attempt: func(descriptor uintptr) bool {
		now := time.Now()
		if now.Sub(t.sendTime) >= minAcknowledgementDelay {
			delayAcknowledgements(descriptor)
		}
		t.sendTime = now
		t.send.call(descriptor)
		return true
	}}
}

// delayAcknowledgements lets the TCP acknowledgement of the peer's next frame travel with a frame that follows
// within about 40 ms. Linux leaves that mode whenever a connection idles, and then spends a packet on each
// acknowledgement (journal/packets.md). A failure costs only that packet.
func delayAcknowledgements(descriptor uintptr) {
	var isQuick int32
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&isQuick)), unsafe.Sizeof(isQuick), 0) //nolint:gosec // isQuick outlives the call.
}

// call reports whether the socket was ready.
func (t *rawTransfer) call(descriptor uintptr) bool {
	size, _, errno := unix.RawSyscall6(t.number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(t.data))), uintptr(len(t.data)), t.flags, 0, 0) //nolint:gosec // t.data outlives the call.
	if errno == unix.EINTR {
		return t.call(descriptor)
	}
	t.size, t.errno = int(size), errno
	return errno != unix.EAGAIN
}

// run takes the Read or Write method of a syscall.RawConn.
func (t *rawTransfer) run(access func(func(uintptr) bool) error, name string, data []byte) (int, error) {
	t.data = data
	err := access(t.attempt)
	t.data = nil
	switch {
	case err != nil || t.errno == unix.EAGAIN:
		return 0, err
	case t.errno != 0:
		return 0, os.NewSyscallError(name, t.errno)
	}
	return t.size, nil
}

// readBlocking reads at least one byte.
func (s *socket) readBlocking(destination []byte) (int, error) {
	size, err := s.transfers.receive.run(s.raw.Read, "recvfrom", destination)
	if size == 0 && err == nil && len(destination) > 0 {
		return 0, io.EOF
	}
	return size, err
}

// writeNonblocking writes the prefix of data that fits into the socket's send buffer.
func (s *socket) writeNonblocking(data []byte) (int, error) {
	return s.transfers.send.run(s.raw.Write, "sendto", data)
}

// isAcknowledging reports whether the peer's kernel has sent a TCP acknowledgement within period.
func isAcknowledging(raw syscall.RawConn, period time.Duration) (result bool) {
	_ = raw.Control(func(descriptor uintptr) { // It fails only for a closed socket.
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		result = err == nil && time.Duration(info.Last_ack_recv)*time.Millisecond < period
	})
	return result
}
