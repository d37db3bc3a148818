package chaos

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// dialThroughProxy returns both ends of a connection from this process to "server".
func dialThroughProxy(t *testing.T, p *proxy) (dialed, accepted net.Conn) {
	front, err := net.Listen("tcp4", "127.0.0.1:0")
	require.NoError(t, err)
	back, err := net.Listen("tcp4", "127.0.0.1:0")
	require.NoError(t, err)
	defer back.Close()
	go p.serveListener(t.Context(), front, "server", back.Addr().String())
	dialed, err = net.Dial("tcp4", front.Addr().String())
	require.NoError(t, err)
	accepted, err = back.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	return dialed, accepted
}

func sendByte(t *testing.T, source, destination net.Conn, timeout time.Duration) error {
	_, err := source.Write([]byte{1})
	require.NoError(t, err)
	return receiveByte(t, destination, timeout)
}

func receiveByte(t *testing.T, connection net.Conn, timeout time.Duration) error {
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(timeout)))
	_, err := connection.Read(make([]byte, 1))
	return err
}

func TestProxyAffectsOneDirectionOfOneLink(t *testing.T) {
	require.NoError(t, checkLinkFaults())
	var p proxy
	self, server := endpoint{processID: os.Getpid()}, endpoint{serverID: "server"}
	dialed, accepted := dialThroughProxy(t, &p)

	p.addFault(&linkFault{source: endpoint{processID: os.Getppid()}, destination: server, isBlocked: true})
	p.addFault(&linkFault{source: self, destination: endpoint{serverID: "other server"}, isBlocked: true})
	require.NoError(t, sendByte(t, dialed, accepted, time.Minute))

	end := p.addFault(&linkFault{source: self, destination: server, isBlocked: true})
	require.ErrorIs(t, sendByte(t, dialed, accepted, 200*time.Millisecond), os.ErrDeadlineExceeded)
	require.NoError(t, sendByte(t, accepted, dialed, time.Minute))
	end()
	require.NoError(t, receiveByte(t, accepted, time.Minute))

	end = p.addFault(&linkFault{source: server, destination: self, delay: 100 * time.Millisecond, bytesPerSecond: 10})
	startTime := time.Now()
	require.NoError(t, sendByte(t, accepted, dialed, time.Minute))
	require.GreaterOrEqual(t, time.Since(startTime), 200*time.Millisecond)
	end()

	p.addFault(&linkFault{source: self, destination: server, isReset: true})
	require.ErrorIs(t, sendByte(t, dialed, accepted, time.Minute), io.EOF)
}
