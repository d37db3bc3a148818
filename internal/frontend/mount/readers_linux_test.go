package mount

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

// fakeRequest is answered by its handler.
type fakeRequest struct {
	header  fuse.InHeader
	handler func()
}

// readerFixture runs a readerSet whose workers read from a channel.
type readerFixture struct {
	connection  connection
	requests    chan fakeRequest
	workerCount atomic.Int32
}

func runWithReaders(t *testing.T, test func(*testing.T, *readerFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &readerFixture{requests: make(chan fakeRequest)}
		f.connection.lifetime = t.Context()
		result := make(chan error)
		go func() { result <- f.connection.readers.run(f.runWorker) }()
		test(t, f)
		close(f.requests)
		require.ErrorIs(t, <-result, io.EOF)
	})
}

func (f *readerFixture) runWorker() error {
	f.workerCount.Add(1)
	for isReader := true; isReader; isReader = f.connection.readers.beginRead() {
		request, ok := <-f.requests
		if !ok {
			return io.EOF
		}
		f.connection.readers.endRead(&request.header)
		request.handler()
	}
	return nil
}

// sendGetAttr returns how long the request has waited for a reader.
func (f *readerFixture) sendGetAttr(threadID uint32, handler func()) time.Duration {
	start := time.Now()
	f.requests <- fakeRequest{fuse.InHeader{Opcode: opcodeGetAttr, Caller: fuse.Caller{Pid: threadID}}, handler}
	synctest.Wait()
	return time.Since(start)
}

func TestOnlyConcurrentCallersGetSeveralReaders(t *testing.T) {
	runWithReaders(t, func(t *testing.T, f *readerFixture) {
		for range 100 {
			f.sendGetAttr(1, func() {})
			time.Sleep(time.Millisecond)
		}
		require.EqualValues(t, 1, f.workerCount.Load())
		for threadID := range uint32(10) {
			f.sendGetAttr(threadID%2, func() {})
		}
		require.Greater(t, f.workerCount.Load(), int32(1))
	})
}

func TestBlockedHandlerDoesNotStopOtherRequests(t *testing.T) {
	runWithReaders(t, func(t *testing.T, f *readerFixture) {
		ctx := &requestContext{connection: &f.connection}
		f.sendGetAttr(1, func() { <-ctx.Done() })
		require.Zero(t, f.sendGetAttr(1, func() {}), "after a wait on the request's context")
		ctx.end()
		require.ErrorIs(t, ctx.Err(), context.Canceled)

		time.Sleep(time.Second) // The checks for a stall stop.
		f.sendGetAttr(1, func() { time.Sleep(time.Hour) })
		require.LessOrEqual(t, f.sendGetAttr(1, func() {}), 2*stallCheckInterval, "after any other wait")
	})
}
