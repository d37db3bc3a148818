package mount

import (
	"context"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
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

// readerFixture runs a readerSet whose workers read from a channel. It is also their requestWatcher.
type readerFixture struct {
	connection  connection
	requests    chan fakeRequest
	events      chan struct{}
	isArmed     atomic.Bool
	armErr      error
	workerCount atomic.Int32
}

func runWithReaders(t *testing.T, test func(*testing.T, *readerFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &readerFixture{requests: make(chan fakeRequest, 1), events: make(chan struct{}, 1)}
		f.connection.lifetime = t.Context()
		result := make(chan error)
		go func() { result <- f.connection.readers.run(f.runWorker, f) }()
		test(t, f)
		close(f.requests)
		require.ErrorIs(t, <-result, io.EOF)
	})
}

func (f *readerFixture) arm() error {
	f.isArmed.Store(f.armErr == nil)
	return f.armErr
}

func (f *readerFixture) disarm() { f.isArmed.Store(false) }

func (f *readerFixture) stop() { close(f.events) }

func (f *readerFixture) waitForRequest() bool {
	_, ok := <-f.events
	return ok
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
		f.connection.readers.prepareToReply()
	}
	return nil
}

// sendRequest requires that a worker reads the request without a delay.
func (f *readerFixture) sendRequest(t *testing.T, opcode, threadID uint32, handler func()) {
	isArmed := f.isArmed.Load()
	if f.requests <- (fakeRequest{fuse.InHeader{Opcode: opcode, Caller: fuse.Caller{Pid: threadID}}, handler}); isArmed {
		f.events <- struct{}{}
	}
	synctest.Wait()
	require.Empty(t, f.requests)
}

func TestOnlyConcurrentCallersGetSeveralReaders(t *testing.T) {
	runWithReaders(t, func(t *testing.T, f *readerFixture) {
		for range 100 {
			f.sendRequest(t, opcodeWrite, 1, func() { time.Sleep(time.Second) })
			time.Sleep(2 * time.Second)
		}
		require.EqualValues(t, 1, f.workerCount.Load())
		require.True(t, f.connection.readers.hasLoneCaller())
		for threadID := range uint32(10) {
			f.sendRequest(t, opcodeGetAttr, threadID%2, func() {})
		}
		require.Greater(t, f.workerCount.Load(), int32(1))
		require.False(t, f.connection.readers.hasLoneCaller())
	})
}

func TestBlockedHandlerDoesNotStopOtherRequests(t *testing.T) {
	for _, armErr := range []error{nil, syscall.ENOSPC} {
		runWithReaders(t, func(t *testing.T, f *readerFixture) {
			f.armErr = armErr
			ctx := &requestContext{connection: &f.connection}
			f.sendRequest(t, opcodeGetAttr, 1, func() { <-ctx.Done() })
			f.sendRequest(t, opcodeGetAttr, 1, func() {})
			ctx.end()
			require.ErrorIs(t, ctx.Err(), context.Canceled)

			for _, opcode := range []uint32{opcodeGetAttr, opcodeRelease} {
				time.Sleep(time.Second)
				f.sendRequest(t, opcode, 1, func() { time.Sleep(time.Hour) })
				time.Sleep(stallTimeout)
				synctest.Wait()
				f.sendRequest(t, opcodeGetAttr, 1, func() {})
			}
		})
	}
}

func TestBlockedReplyDoesNotStopOtherRequests(t *testing.T) {
	runWithReaders(t, func(t *testing.T, f *readerFixture) {
		f.sendRequest(t, opcodeRead, 1, func() {
			time.Sleep(time.Second)
			f.connection.readers.prepareToReply()
			time.Sleep(time.Hour)
		})
		time.Sleep(time.Second + stallTimeout)
		synctest.Wait()
		f.sendRequest(t, opcodeGetAttr, 1, func() {})
	})
}

func TestDeviceWatcherReportsInputOnlyWhileArmed(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	device := &fuseDevice{file: reader}
	watcher, err := newDeviceWatcher(device)
	require.NoError(t, err)
	defer watcher.close()
	require.Equal(t, pollTimedOut, device.pollForRequest())

	_, err = writer.WriteString("request")
	require.NoError(t, err)
	require.NoError(t, watcher.arm())
	require.True(t, watcher.waitForRequest())
	watcher.disarm()
	watcher.stop()
	require.False(t, watcher.waitForRequest())
}

func TestPollsStopAfterTimeoutsAndResume(t *testing.T) {
	const requestCount = 10 * maxPollPenalty
	poller := requestPoller{backoffs: map[uint32]pollBackoff{}}
	countPolls := func(opcode uint32, results ...pollResult) (pollCount int) {
		for range requestCount {
			poller.pollAfterRequest(opcode, func() pollResult {
				pollCount++
				return results[pollCount%len(results)]
			})
		}
		return pollCount
	}
	require.Less(t, countPolls(opcodeRead, pollTimedOut), 25)
	require.Less(t, countPolls(opcodeWrite, append(slices.Repeat([]pollResult{pollUnnecessary}, 9), pollTimedOut)...), 250)
	require.Greater(t, countPolls(opcodeLookup, append(slices.Repeat([]pollResult{pollSucceeded}, 19), pollTimedOut)...), requestCount*9/10)
	require.GreaterOrEqual(t, countPolls(opcodeRead, pollSucceeded), requestCount-maxPollPenalty)
}
