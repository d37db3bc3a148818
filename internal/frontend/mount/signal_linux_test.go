package mount_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestHangupCommitsBufferedWrites(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	cluster := startCluster(t)
	observer, writer := startMount(t, cluster), startMount(t, cluster, "--write-back")
	file, err := os.Create(filepath.Join(writer.path, "file"))
	require.NoError(t, err)
	defer file.Close()
	contents := strings.Repeat("x", 5000)
	_, err = file.WriteString(contents)
	require.NoError(t, err)

	// When a terminal closes, both the shell and the kernel send the signal.
	waitUntil(t, "the mount has exited", func() bool { return writer.command.Process.Signal(syscall.SIGHUP) != nil })
	require.Equal(t, contents, readFile(t, filepath.Join(observer.path, "file")))
}

// The unlock makes a thread of the mount wait in the kernel for a writeback that only the mount can finish.
// It is not parallel: a process that another test starts would close its copy of the file, and wait for the same writeback.
func TestKilledMountExitsDuringInvalidation(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runDuringInvalidation(t, func(killed *mountProcess, unlocked <-chan error) {
		require.NoError(t, killed.command.Process.Kill())
		waitUntil(t, "the mount has exited", func() bool { return killed.command.Process.Signal(syscall.Signal(0)) != nil })
		require.Error(t, <-unlocked)
	})
}

// Whether the bug shows depends on the kernel: it does on Linux 6.12, and not on 7.3.
func TestMountThatIsKilledWithItsWatchdogExits(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runDuringInvalidation(t, func(killed *mountProcess, _ <-chan error) {
		require.NoError(t, syscall.Kill(killed.findWatchdog(t), syscall.SIGKILL))
		require.NoError(t, killed.command.Process.Kill())
		knownbug.ExpectIntermittentFailure(t, "known38", func(t require.TestingT) {
			select {
			case <-killed.exited:
			case <-time.After(2 * time.Second):
				require.Fail(t, "the mount has not exited 2 s after SIGKILL")
			}
		})
	})
}

func runDuringInvalidation(t *testing.T, test func(killed *mountProcess, unlocked <-chan error)) {
	f := &fixture{T: t, cluster: startCluster(t)}
	killed := startMount(t, f.cluster)
	defer func() {
		_ = unix.Unmount(killed.path, unix.MNT_FORCE) // This ends the mount if the test has failed.
		_ = detachMount(killed.path)
		<-killed.exited
		killed.exitError = nil
	}()
	file := f.openFile(filepath.Join(killed.path, "file"), os.O_RDWR|os.O_CREATE)
	f.writeString(file, "contents")
	descriptor := int(file.Fd())
	require.NoError(t, unix.Flock(descriptor, unix.LOCK_EX))
	f.mapShared(file, 1)[0] = 'C'
	f.pauseNodes(f.cluster.StorageNodes())
	unlocked := make(chan error, 1)
	go func() { unlocked <- unix.Flock(descriptor, unix.LOCK_UN) }()
	waitUntil(t, "the invalidation is blocked", func() bool {
		return slices.Contains(f.listThreadStates(killed.command.Process.Pid), 'D')
	})
	test(killed, unlocked)
}
