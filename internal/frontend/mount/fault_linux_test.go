package mount_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestFaults(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	f := newFixture(t)
	f.runCase("SignalsDoNotFailAWrite", testSignalsDoNotFailAWrite)
	f.runCase("BlockedCallerCanBeKilled", testBlockedCallerCanBeKilled)
	f.runCase("WritesToOneFileRunInParallel", testWritesToOneFileRunInParallel)
	f.runCase("ReadDoesNotOvertakeEdgeBlock", testReadDoesNotOvertakeEdgeBlock)
	f.runCase("LogIsFollowedThroughFailures", testLogIsFollowedThroughFailures)
}

// pauseNodes pauses nodes until resume is called or the test ends.
func (f *fixture) pauseNodes(nodes []devcluster.Node) (resume func()) {
	resume = func() {
		for _, node := range nodes {
			require.NoError(f, f.cluster.Resume(node.ID))
		}
	}
	f.Cleanup(resume)
	for _, node := range nodes {
		require.NoError(f, f.cluster.Pause(node.ID))
		f.waitUntilStopped(node.PID)
	}
	return resume
}

// waitUntilStopped follows a SIGSTOP, which takes effect only once some thread is scheduled to handle it.
func (f *fixture) waitUntilStopped(processID int) {
	waitUntil(f.T, "every thread has stopped", func() bool {
		return !slices.ContainsFunc(f.listThreadStates(processID), func(state byte) bool { return state != 'T' })
	})
}

// listThreadStates returns the letter that proc(5) gives for the state of each thread of a process.
func (f *fixture) listThreadStates(processID int) (states []byte) {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", processID))
	require.NoError(f, err)
	for _, path := range paths {
		status, _ := os.ReadFile(path) // The thread may have exited.
		if _, state, ok := strings.Cut(string(status), "State:\t"); ok {
			states = append(states, state[0])
		}
	}
	return states
}

func testSignalsDoNotFailAWrite(f *fixture) {
	descriptor := int(f.openFile(f.onA("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND).Fd())
	resume := f.pauseNodes(f.cluster.StorageNodes())
	threadIDs, result := make(chan int), make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadIDs <- unix.Gettid()
		_, err := unix.Write(descriptor, []byte("once")) // Unlike package os, this does not retry on EINTR.
		result <- err
	}()
	threadID := <-threadIDs
	for range 25 {
		time.Sleep(20 * time.Millisecond)
		require.NoError(f, unix.Tgkill(os.Getpid(), threadID, unix.SIGURG))
	}
	require.Empty(f, result, "the write returned while no storage server was running")
	resume()
	require.NoError(f, <-result)
	f.requireContents("log", "once")
}

func testBlockedCallerCanBeKilled(f *fixture) {
	log := f.openFile(f.onA("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	f.pauseNodes(f.cluster.StorageNodes())
	f.killWriter(f.startBlockedWriter(log))
}

// No signal ends the wait for the kernel's inode lock, so the second writer exits only if it has passed that.
func testWritesToOneFileRunInParallel(f *fixture) {
	f.writeFile(f.onA("file"), repeatByte('a', 100))
	resume := f.pauseNodes(f.cluster.StorageNodes())
	first := f.startBlockedWriter(f.openFile(f.onA("file"), os.O_WRONLY))
	f.killWriter(f.startBlockedWriter(f.openFile(f.onA("file"), os.O_WRONLY)))
	resume()
	require.NoError(f, first.Wait())
}

func (f *fixture) startBlockedWriter(output *os.File) *exec.Cmd {
	writer := exec.Command("sh", "-c", "echo record")
	writer.Stdout = output
	require.NoError(f, writer.Start())
	waitUntil(f.T, "the writer is blocked", func() bool {
		return strings.HasPrefix(readFile(f.T, fmt.Sprintf("/proc/%d/syscall", writer.Process.Pid)), fmt.Sprint(unix.SYS_WRITE, " "))
	})
	time.Sleep(100 * time.Millisecond) // The kernel cancels a request by itself until the mount has read it.
	return writer
}

func (f *fixture) killWriter(writer *exec.Cmd) {
	require.NoError(f, writer.Process.Signal(syscall.SIGTERM))
	result := make(chan error, 1)
	go func() { result <- writer.Wait() }()
	waitUntil(f.T, "the writer has exited", func() bool { return len(result) > 0 })
	require.ErrorContains(f, <-result, "terminated")
}

func testReadDoesNotOvertakeEdgeBlock(f *fixture) {
	f.writeFile(f.onA("file"), repeatByte('a', 8192))
	f.requireContents("file", repeatByte('a', 8192))
	resume := f.pauseNodes(f.cluster.StorageNodes())
	var contents []byte
	result := make(chan error, 1)
	go func() {
		err := errors.Join(os.Truncate(f.onA("file"), 5000), os.Truncate(f.onA("file"), 8192))
		if err == nil {
			contents, err = os.ReadFile(f.onB("file"))
		}
		result <- err
	}()
	time.Sleep(500 * time.Millisecond)
	require.EqualValues(f, 8192, f.statPath(f.onB("file")).Size, "the size changed before the edge block was stored")
	resume()
	require.NoError(f, <-result)
	require.Equal(f, repeatByte('a', 5000)+repeatByte(0, 3192), string(contents))
}

// testLogIsFollowedThroughFailures stalls a storage server and kills a metadata server.
func testLogIsFollowedThroughFailures(f *fixture) {
	writer := f.openFile(f.onA("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	follower := f.openFile(f.onB("log"), os.O_RDONLY)
	f.pauseNodes(f.cluster.StorageNodes()[:1])

	ctx, stop := context.WithCancel(f.Context())
	defer stop()
	var clients errgroup.Group
	var recordCount atomic.Int64
	var followed strings.Builder
	clients.Go(func() error {
		for ; ctx.Err() == nil; recordCount.Add(1) {
			if _, err := writer.WriteString(formatRecord(0, int(recordCount.Load()))); err != nil {
				stop()
				return err
			}
		}
		return nil
	})
	clients.Go(func() (err error) {
		for err == nil && ctx.Err() == nil {
			_, err = io.Copy(&followed, follower)
		}
		return err
	})
	waitForAppends := func() {
		target := recordCount.Load() + 10
		waitUntil(f.T, "appends have succeeded", func() bool { return recordCount.Load() >= target || ctx.Err() != nil })
	}
	waitForAppends()
	require.NoError(f, f.cluster.Kill(f.cluster.MetaNodes()[0].ID))
	waitForAppends()
	stop()
	require.NoError(f, clients.Wait())

	_, err := io.Copy(&followed, follower)
	require.NoError(f, err)
	f.requireContents("log", followed.String())
	f.requireRecords([]int{int(recordCount.Load())})
}

func TestLifecycle(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := startCluster(t)
	t.Run("TerminationDetachesABusyMount", func(t *testing.T) {
		mount := startMount(t, cluster)
		file, err := os.Create(mount.path + "/file")
		require.NoError(t, err)
		defer file.Close()
		require.NoError(t, mount.stop())
		require.False(t, mount.isMounted(t))
		_, err = file.WriteString("lost")
		require.ErrorIs(t, err, syscall.ENOTCONN)
	})
	t.Run("TimeoutGivesEIO", func(t *testing.T) {
		mount := startMount(t, cluster, "--timeout", "3s")
		require.NoError(t, cluster.KillAll())
		_, err := os.Stat(mount.path + "/file")
		require.ErrorIs(t, err, syscall.EIO)
	})
}
