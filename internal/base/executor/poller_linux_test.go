package executor_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/base/executor"
)

func TestPollingExecutorWakesForDescriptorsTasksAndTimers(t *testing.T) {
	e, done := executor.New(), make(chan string)
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	stop, err := e.WatchDescriptor(descriptor, func() { done <- "descriptor" })
	require.NoError(t, err)
	for range 1000 {
		_, err := unix.Write(descriptor, binary.NativeEndian.AppendUint64(nil, 1))
		require.NoError(t, err)
		require.Equal(t, "descriptor", <-done)
		e.Post(func() { done <- "task" })
		require.Equal(t, "task", <-done)
	}
	stop()
	_, err = unix.Write(descriptor, binary.NativeEndian.AppendUint64(nil, 1))
	require.NoError(t, err)
	e.Post(func() { e.NewTimer(func() { done <- "timer" }).Reset(time.Millisecond) })
	require.Equal(t, "timer", <-done)
	checkCloseRunsAcceptedItems(t, e)
}

func TestPollingExecutorWakesWhileIdleAndAfterwards(t *testing.T) {
	e, done := executor.New(), make(chan string)
	defer e.Close()
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	stop, err := e.WatchDescriptor(descriptor, func() { done <- "descriptor" })
	require.NoError(t, err)
	defer stop()
	for _, delay := range []time.Duration{5 * time.Millisecond, 0} { // The delay makes it idle.
		for range 40 {
			_, err := unix.Write(descriptor, binary.NativeEndian.AppendUint64(nil, 1))
			require.NoError(t, err)
			require.Equal(t, "descriptor", <-done)
			e.Post(func() { e.NewTimer(func() { done <- "timer" }).Reset(delay) })
			require.Equal(t, "timer", <-done)
		}
	}
}
