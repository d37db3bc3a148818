package rpc

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

const testPreamble = "blindfs\x01"

// streamConn reads a fixed stream and discards writes.
type streamConn struct {
	net.Conn
	stream io.Reader
}

func (c streamConn) Read(destination []byte) (int, error)  { return c.stream.Read(destination) }
func (streamConn) Write(data []byte) (int, error)          { return len(data), nil }
func (streamConn) Close() error                            { return nil }
func (streamConn) Handshake(context.Context) (Peer, error) { return Peer{}, nil }

var errorEchoMethod = NewMethod[errorPayload, errorPayload](1, "ErrorEcho", RoleMeta, RoleClient)

func buildFrame(t testing.TB, kind frameKind) []byte {
	payload := &errorPayload{Code: errcode.NotLeader, Redirect: "a:1", Message: "m"}
	frame := make([]byte, headerSize+payload.SizeVT())
	require.NoError(t, encodeFrame(frame, header{payload.SizeVT(), kind, 1, 1, 258}, payload))
	return frame
}

// readAsServer returns why a server ends a connection that carries stream.
func readAsServer(t *testing.T, stream []byte) error {
	server := NewServer(nil)
	errorEchoMethod.Handle(server, func(_ context.Context, _ Peer, request *errorPayload) (*errorPayload, error) { return request, nil })
	ended := make(chan error)
	serveConn(server, streamConn{stream: bytes.NewReader(stream)}, Peer{Role: RoleClient}, nil, func(cause error) { ended <- cause })
	err := <-ended
	server.Close()
	require.Zero(t, server.accounts.totalsByRole[RoleClient].conns.Load())
	require.Zero(t, server.accounts.totalsByRole[RoleClient].requestMemory.Load())
	return err
}

// readAsClient returns why a client with one call in flight ends a connection that carries stream.
func readAsClient(t *testing.T, stream []byte) error {
	pool := NewPool(nil)
	defer pool.Close()
	c := newClientConn(pool, endpoint{}, nil)
	c.source = streamConn{stream: bytes.NewReader(stream)}
	results := make(channelObserver, 2)
	_, _, err := c.addCall(&pendingCall{method: &errorEchoMethod.descriptor, response: new(errorPayload), observer: results})
	require.NoError(t, err)
	err = c.readResponses()
	c.fail(err)
	require.Len(t, results, 1)
	return err
}

func TestFrameLayout(t *testing.T) {
	expected := "\x00\x00\x00\x0a" + "\x03" + "\x00\x01" + "\x00\x00\x00\x00\x00\x00\x00\x01" + "\x00\x00\x01\x02" +
		"\x00\x00\x00\x10" + "\x00\x03" + "a:1" + "m"
	require.Equal(t, expected, string(buildFrame(t, kindError)))
}

func TestMalformedStreamEndsConnection(t *testing.T) {
	for name, c := range map[string]struct {
		stream   string
		expected error
	}{
		"other protocol":    {"GET / HTTP/1.1\r\n", errcode.InvalidArgument},
		"newer version":     {"blindfs\x02", errcode.UnsupportedVersion},
		"oversized payload": {testPreamble + "\x00\x80\x00\x01" + string(buildFrame(t, kindRequest)[4:]), errcode.TooLarge},
		"unknown kind":      {testPreamble + string(buildFrame(t, 99)), errcode.InvalidArgument},
		"ping with payload": {testPreamble + string(buildFrame(t, kindPing)), errcode.InvalidArgument},
		"truncated header":  {testPreamble + "\x00\x00", io.ErrUnexpectedEOF},
	} {
		t.Run(name, func(t *testing.T) {
			require.ErrorIs(t, readAsServer(t, []byte(c.stream)), c.expected)
			require.ErrorIs(t, readAsClient(t, []byte(c.stream)), c.expected)
		})
	}
}

// FuzzStream checks that any stream ends without a panic, a leaked request or a second completion.
func FuzzStream(f *testing.F) {
	for kind := kindRequest; kind <= kindPong; kind++ {
		frame := buildFrame(f, kind)
		f.Add(slices.Concat([]byte(testPreamble), frame, frame, frame[:headerSize+1]))
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		require.Error(t, readAsServer(t, stream))
		require.Error(t, readAsClient(t, stream))
		require.LessOrEqual(t, GetFrameSize(stream), len(stream))
	})
}
