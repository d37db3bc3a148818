package rpc

import (
	"io"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// segmentConn receives one segment per refill, and records the size of each write after the preamble.
type segmentConn struct {
	streamConn
	segments     [][]byte
	buffered     []byte
	beforeRefill func()
	writeSizes   []int
}

func (c *segmentConn) setBeforeRefill(hook func()) { c.beforeRefill = hook }

func (c *segmentConn) Read(destination []byte) (int, error) {
	if len(c.buffered) == 0 {
		c.beforeRefill()
		synctest.Wait()
		if len(c.segments) == 0 {
			return 0, io.EOF
		}
		c.buffered, c.segments = c.segments[0], c.segments[1:]
	}
	size := copy(destination, c.buffered)
	c.buffered = c.buffered[size:]
	return size, nil
}

var _ nonblockingWriter = (*segmentConn)(nil)

func (c *segmentConn) tryWrite(data []byte) (bool, error) {
	c.writeSizes = append(c.writeSizes, len(data))
	return true, nil
}

func (*segmentConn) flush() error { return nil }

func TestResponsesToRequestsThatArrivedTogetherShareAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := NewServer(nil)
		defer server.Close()
		errorEchoMethod.HandleInline(server, func(_ Peer, request *errorPayload, reply func(*errorPayload, error)) { reply(request, nil) })
		frame := buildFrame(t, kindRequest)
		// A response must not wait for the rest of a later request.
		partial := append(slices.Repeat(frame, 3), frame[:headerSize+1]...)
		conn := &segmentConn{segments: [][]byte{[]byte(testPreamble), frame, partial, frame[headerSize+1:]}}
		require.ErrorIs(t, serveConn(server, conn, Peer{Role: RoleClient}, nil), io.EOF)
		require.Equal(t, []int{len(frame), 3 * len(frame), len(frame)}, conn.writeSizes)
	})
}
