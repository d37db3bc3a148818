package rpc

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type closerConn struct {
	Conn
	closer io.Closer
}

func (c closerConn) Close() error { return c.closer.Close() }

func TestWriteTimesOutOnlyOnceThePeerStopsReceiving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, _ := net.Pipe()
		start := time.Now()
		s := sender{conn: closerConn{closer: local}, isPeerReceiving: func() bool { return time.Since(start) < 3*writeTimeout }}
		s.initialize(new(atomic.Int64))
		require.ErrorIs(t, s.runWithTimeout(func() error {
			_, err := local.Write([]byte("data"))
			return err
		}), net.ErrClosed)
		require.Equal(t, 3*writeTimeout, time.Since(start))
	})
}
