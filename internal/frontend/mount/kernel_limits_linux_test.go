package mount_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
)

// These calls return while their mount is stopped, so it can neither answer nor refuse them.
// The test is not parallel, because the child processes of other tests would wait for that mount.
func TestCallsThatSendNoRequest(t *testing.T) {
	cluster := startCluster(t)
	stopped := startMount(t, cluster)
	stopped.findWatchdog(t) // Until then, a thread that awaits the mount's own reply to a probe could not stop.
	root := &fixture{T: t, cluster: cluster, rootA: startMount(t, cluster).path, rootB: stopped.path}
	root.runCase("FlockOfDirectory", func(f *fixture) {
		require.NoError(f, tryFlock(f.openFile(f.onA(""), os.O_RDONLY)))
		directory := f.openFile(f.onB(""), os.O_RDONLY)
		f.runWhileStopped(stopped.command.Process.Pid, func() {
			err := tryFlock(directory)
			require.NoError(f, err)
			knownbug.ExpectFailure(f, "known33-directory", func(t require.TestingT) { require.ErrorIs(t, err, unix.EAGAIN) })
		})
	})
	root.runCase("CopyAtLastSeenSize", func(f *fixture) {
		log, source := f.openOnBothMounts("log")
		sourceDescriptor, destination := int(source.Fd()), int(f.openFile(f.onB("copy"), os.O_WRONLY|os.O_CREATE).Fd())
		getCount := func(byteCount int, err error) int {
			require.NoError(f, err)
			return byteCount
		}
		f.writeString(log, "record")
		f.runWhileStopped(stopped.command.Process.Pid, func() {
			byteCount := getCount(unix.CopyFileRange(sourceDescriptor, new(int64), destination, nil, 100, 0))
			require.Zero(f, byteCount)
			knownbug.ExpectFailure(f, "known5", func(t require.TestingT) { require.Equal(t, 6, byteCount) })
		})
		require.NoError(f, unix.Fstat(sourceDescriptor, new(unix.Stat_t)))
		require.Equal(f, 6, getCount(unix.CopyFileRange(sourceDescriptor, new(int64), destination, nil, 100, 0)))
		require.Equal(f, 6, getCount(unix.Sendfile(destination, sourceDescriptor, nil, 100)))
	})
}

// The test is not parallel, like TestLocks.
func TestFlockEndsAfterCloseOnStalledMount(t *testing.T) {
	cluster := startCluster(t)
	paused := startMount(t, cluster, "--write-back")
	f := &fixture{T: t, cluster: cluster, rootA: paused.path, rootB: startMount(t, cluster).path}
	holder, contender := f.openOnBothMounts("lock")
	require.NoError(t, tryFlock(holder))
	f.writeAt(f.openFile(f.onA("unrelated"), os.O_WRONLY|os.O_CREATE), repeatByte(1, 4<<20), 0) // The release waits for this commit.
	require.NoError(t, holder.Close())
	require.NoError(t, paused.command.Process.Signal(unix.SIGSTOP))
	err := tryFlock(contender)
	require.NoError(t, paused.command.Process.Signal(unix.SIGCONT))
	require.Contains(t, []error{nil, unix.EAGAIN}, err)
	waitUntil(t, "the lock is free", func() bool { return tryFlock(contender) == nil })
}
