package mount_test

// These are known bugs that the protections against other bugs have introduced.

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestLocksAndWatchesFollowLinux(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	f := newFixture(t)
	f.runCase("SharedLockOfFirstByte", testSharedLockOfFirstByte)
	f.runCase("WatchOfMovedDirectory", testWatchOfMovedDirectory)
}

func testSharedLockOfFirstByte(f *fixture) {
	a, b := f.openOnBothMounts("queue-lock")
	require.NoError(f, setLock(a, unix.F_SETLK, unix.F_RDLCK, 0, 1))
	require.NoError(f, setLock(b, unix.F_SETLK, unix.F_RDLCK, 0, 1))
	require.NoError(f, setLock(b, unix.F_SETLK, unix.F_UNLCK, 0, 1))

	require.ErrorIs(f, setLock(b, unix.F_SETLK, unix.F_WRLCK, 0, 1), unix.EAGAIN)
	require.NoError(f, setLock(b, unix.F_SETLK, unix.F_RDLCK, 0, 1))
}

// The kernel cannot move the dentry while a creation holds the lock of the old parent, so only a new watch is certain to work.
func testWatchOfMovedDirectory(f *fixture) {
	require.NoError(f, errors.Join(os.MkdirAll(f.onA("old/work"), 0o755), os.Mkdir(f.onA("new"), 0o755)))
	f.openFile(f.onA("old/work"), os.O_RDONLY)
	watcher, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	require.NoError(f, err)
	defer unix.Close(watcher)
	_, err = unix.InotifyAddWatch(watcher, f.onA("old/work"), unix.IN_CREATE)
	require.NoError(f, err)
	for _, name := range []string{"old/x", "old/y", "old/z"} {
		f.repeatCalls(func() error { return errors.Join(os.Mkdir(f.onA(name), 0o755), unix.Rmdir(f.onA(name))) })
	}
	require.NoError(f, os.Rename(f.onB("old/work"), f.onB("new/work")))
	_, err = unix.InotifyAddWatch(watcher, f.onA("new/work"), unix.IN_CREATE)
	require.NoError(f, err)
	f.writeFile(f.onA("new/work/file"), "")
	_, err = unix.Read(watcher, make([]byte, 4096))
	require.NoError(f, err)
}

func TestLostLockOfExitedHolderFencesNoOlderProcess(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	f := newLockLossFixture(t)
	_, writeAsOlderProcess := f.startWriter(writerScript)
	time.Sleep(20 * time.Millisecond) // Start times are in ticks of 10 ms.
	holder, _ := f.startWriter(`exec 9>>"$0/lock" 8<&0; flock 9; (` + writerScript + `) <&8 &`)
	require.NoError(t, holder.Wait())
	f.takeLockOnB()
	result := writeAsOlderProcess()
	knownbug.ExpectFailure(t, "doc2", func(t require.TestingT) { require.Equal(t, "allowed", result) })
}

func TestExitingWriterCanBeKilled(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel() // This process opens no file of a mount.
	cluster := startCluster(t)
	f := &fixture{T: t, cluster: cluster, rootA: startMount(t, cluster, "--write-back").path}
	writer := exec.Command("sh", "-c", `exec 3>&1 >>"$0"; echo >&3; read line; echo record`, f.onA("log"))
	input, inputErr := writer.StdinPipe()
	output, outputErr := writer.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr, writer.Start()))
	_, err := output.Read(make([]byte, 1))
	require.NoError(t, err)
	resume := f.pauseNodes(cluster.StorageNodes())
	_, err = io.WriteString(input, "\n")
	require.NoError(t, err)
	waitUntil(t, "the writer has released its memory", func() bool {
		commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", writer.Process.Pid))
		return len(commandLine) == 0
	})
	require.NoError(t, writer.Process.Kill())
	result := make(chan error, 1)
	go func() { result <- writer.Wait() }()
	time.Sleep(2 * time.Second)
	hasExited := len(result) > 0
	resume()
	require.NoError(t, <-result) // The kill came after the exit status was set.
	knownbug.ExpectFailure(t, "doc3", func(t require.TestingT) { require.True(t, hasExited) })
}

func TestIdleMountWithMappingSendsLittle(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const intervalSeconds, maxBytesPerSecond = 10, 100
	cluster := startCluster(t)
	m := startMount(t, cluster)
	f := &fixture{T: t, cluster: cluster, rootA: m.path}
	f.writeFile(f.onA("file"), "contents")
	require.NoError(t, unix.Mlock(f.mapShared(f.openFile(f.onA("file"), os.O_RDWR), 1))) // Unlike a load, this waits in a system call.
	getWrittenByteCount := func() (writtenCount int) {
		counters := readFile(t, fmt.Sprintf("/proc/%d/io", m.command.Process.Pid))
		_, err := fmt.Sscanf(counters, "rchar: %d\nwchar: %d", new(int), &writtenCount)
		require.NoError(t, err)
		return writtenCount
	}
	time.Sleep(intervalSeconds * time.Second) // Read leases end after 6 s without use.
	initialCount := getWrittenByteCount()
	time.Sleep(intervalSeconds * time.Second)
	byteCount := getWrittenByteCount() - initialCount
	knownbug.ExpectIntermittentFailure(t, "map2", func(t require.TestingT) { require.Less(t, byteCount, intervalSeconds*maxBytesPerSecond) })
}
