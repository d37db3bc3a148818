package rpc

import (
	"io"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/base/executor"
)

// segmentConn receives one segment per turn, and records the size of each write after the preamble.
type segmentConn struct {
	streamConn
	segments   chan []byte
	buffered   []byte
	wakeReader func()
	writeSizes []int
}

func (c *segmentConn) Attach(e *executor.Executor, onReadable func()) error {
	c.wakeReader = func() { e.Post(onReadable) }
	return nil
}

func (c *segmentConn) Read(destination []byte) (int, error) {
	if len(c.buffered) == 0 {
		select {
		case c.buffered = <-c.segments:
		default:
			return 0, ErrWouldBlock
		}
	}
	if c.buffered == nil {
		return 0, io.EOF
	}
	size := copy(destination, c.buffered)
	c.buffered = c.buffered[size:]
	return size, nil
}

var _ NonblockingWriter = (*segmentConn)(nil)

func (c *segmentConn) TryWrite(data []byte) (bool, error) {
	c.writeSizes = append(c.writeSizes, len(data))
	return true, nil
}

func (*segmentConn) Flush() error { return nil }

func TestResponsesToRequestsThatArrivedTogetherShareAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := NewServer(nil)
		defer server.Close()
		errorEchoMethod.HandleInline(server, func(_ Peer, request *errorPayload, reply func(*errorPayload, error)) { reply(request, nil) })
		frame := buildFrame(t, kindRequest)
		// A response must not wait for the rest of a later request.
		partial := append(slices.Repeat(frame, 3), frame[:headerSize+1]...)
		conn := &segmentConn{segments: make(chan []byte, 1)}
		var cause error
		serveConn(server, conn, Peer{Role: RoleClient}, nil, func(err error) { cause = err })
		for _, segment := range [][]byte{[]byte(testPreamble), frame, partial, frame[headerSize+1:], nil} {
			conn.segments <- segment
			conn.wakeReader()
			synctest.Wait()
		}
		require.ErrorIs(t, cause, io.EOF)
		require.Equal(t, []int{len(frame), 3 * len(frame), len(frame)}, conn.writeSizes)
	})
}
