package mount_test

import (
	"errors"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// Go's scheduler preempts a thread with SIGURG.
func TestRingCallIsNotCanceledBySignals(t *testing.T) {
	skipUnlessRingIsAvailable(t)
	const callCount, maxSignalCount = 50, 20_000
	const asyncFlag = 16 // IOSQE_ASYNC passes the operation to a worker.
	for index := range callCount {
		var group errgroup.Group
		var isDone atomic.Bool
		group.Go(func() error {
			runtime.LockOSThread() // The thread exits with its worker, so that the next call has to create one.
			threadID := unix.Gettid()
			var sender errgroup.Group
			sender.Go(func() (err error) {
				for signalCount := 0; signalCount < maxSignalCount && err == nil && !isDone.Load(); signalCount++ {
					err = unix.Tgkill(unix.Getpid(), threadID, unix.SIGURG)
				}
				return err
			})
			_, err := runRingOperation(ringOperation{sqeFlags: asyncFlag}, make([]byte, 1))
			isDone.Store(true)
			return errors.Join(err, sender.Wait())
		})
		require.NoError(t, group.Wait(), "call %d", index)
	}
}
