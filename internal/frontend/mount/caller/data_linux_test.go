package caller

import (
	"errors"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A thread that is blocked in read(2) stands for one that runs operations of io_uring as it returns.
func TestRequestIsTracedOnlyIfDescriptorAndRangeMatch(t *testing.T) {
	var pipe [2]int
	var stat unix.Stat_t
	require.NoError(t, errors.Join(unix.Pipe2(pipe[:], unix.O_CLOEXEC), unix.Fstat(pipe[0], &stat)))
	defer unix.Close(pipe[1])
	buffer, err := unix.Mmap(-1, 0, 100, unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	threadIDs := make(chan uint32)
	go func() {
		runtime.LockOSThread()
		threadIDs <- uint32(unix.Gettid())
		for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
			_, err = unix.Read(pipe[0], buffer)
		}
		_ = errors.Join(unix.Close(pipe[0]), unix.Munmap(buffer))
	}()
	matching := DataRequest{InodeNumber: stat.Ino, ThreadID: <-threadIDs, Size: 100}
	isTraced := func(request DataRequest) bool { _, ok := request.TraceCall(t.Context()); return ok }
	require.Eventually(t, func() bool { return isTraced(matching) }, time.Minute, time.Millisecond)
	for name, change := range map[string]func(*DataRequest){
		"other file":      func(r *DataRequest) { r.InodeNumber++ },
		"other direction": func(r *DataRequest) { r.IsWrite = true },
		"other offset":    func(r *DataRequest) { r.Offset = 100 },
		"smaller size":    func(r *DataRequest) { r.Size = 90 },
		"larger size":     func(r *DataRequest) { r.Size = 101 },
	} {
		request := matching
		change(&request)
		require.False(t, isTraced(request), name)
	}
}
