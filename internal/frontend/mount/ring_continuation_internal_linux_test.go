package mount

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestContinuationIsRefusedAfterAnotherWorkerTookItsCall(t *testing.T) {
	var guard continuationGuard
	newCall := func() *shortCall { return &shortCall{threadID: 1, end: 1000, remainingSize: 3096} }
	listed := newCall()
	guard.recordShortCall(listed)
	getCaller := func() callerKind { // Another worker runs a whole call while this one is traced.
		if guard.removeShortCall(listed) {
			guard.recordShortCall(newCall())
		}
		return ringWorker
	}
	require.True(t, guard.takeContinuation(directRequest{threadID: 2, size: 3096}, true, getCaller))
	require.Empty(t, guard.shortCalls)
}

func TestReadCallExplainsOnlyItsOwnRequest(t *testing.T) {
	var pipe [2]int
	require.NoError(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	var status unix.Stat_t
	require.NoError(t, unix.Fstat(pipe[0], &status))
	threadIDs := make(chan uint32)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer unix.Close(pipe[0])
		threadIDs <- uint32(unix.Gettid())
		_, _ = unix.Read(pipe[0], make([]byte, 4096))
	}()
	defer unix.Close(pipe[1])
	own := directRequest{inodeNumber: status.Ino, threadID: <-threadIDs, size: 4096}
	require.Eventually(t, func() bool { return classifyCaller(t.Context(), own) == synchronousCaller }, time.Minute, time.Millisecond)
	for _, other := range []directRequest{{size: 3096}, {offset: 100, size: 4096}, {size: 4096, isWrite: true}} {
		other.inodeNumber, other.threadID = own.inodeNumber, own.threadID
		require.Equal(t, unknownCaller, classifyCaller(t.Context(), other), "%+v", other)
	}
}
