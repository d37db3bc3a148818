package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A killed server has acknowledged the ClientHello, and its reset is lost.
func TestHandshakeEndsAfterLostReset(t *testing.T) {
	t.Parallel()
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second) // The default keepalive needs 15 s.
	defer cancel()
	conn, err := NewTLSNetwork(&tls.Config{ServerName: "server"}).Dial(ctx, listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	controlSocket := func(control func(descriptor int)) {
		require.NoError(t, conn.(*tlsConn).socket.raw.Control(func(descriptor uintptr) { control(int(descriptor)) }))
	}
	setMinimumTTL := func(ttl int) {
		controlSocket(func(descriptor int) {
			require.NoError(t, unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_MINTTL, ttl))
		})
	}
	ended := make(chan error, 1)
	go func() {
		_, err := conn.Handshake(ctx)
		ended <- err
	}()

	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	_, err = accepted.Read(make([]byte, 1))
	require.NoError(t, err)
	for isAcknowledged := false; !isAcknowledged; time.Sleep(time.Millisecond) {
		controlSocket(func(descriptor int) {
			info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
			require.NoError(t, err)
			isAcknowledged = info.Unacked == 0
		})
	}
	setMinimumTTL(255) // The client's socket now drops every packet.
	require.NoError(t, accepted.Close())
	time.Sleep(50 * time.Millisecond)
	setMinimumTTL(0)
	require.ErrorIs(t, <-ended, unix.ECONNRESET)
}
