package mount_test

import (
	"os"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// The fault keeps its page locked until the paused mount, which owns the file's pages, resumes or loses its session.
// The test is not parallel, because another test's child would inherit a descriptor of that mount, and wait for it.
func TestReadDoesNotWaitForBlockedFault(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	if os.Geteuid() != 0 {
		t.Skip("the mount may not trace this process")
	}
	cluster := startCluster(t)
	paused := startMount(t, cluster)
	f := &fixture{T: t, cluster: cluster, rootA: paused.path, rootB: startMount(t, cluster).path}
	file, mapping := f.mapOnB("header,", 4096)
	owner := f.openFile(f.onA("file"), os.O_RDWR)
	require.NoError(t, unix.Mlock(f.mapShared(owner, 4096)))
	_, err := owner.WriteAt([]byte("record"), 7)
	require.NoError(t, err)

	require.NoError(t, paused.command.Process.Signal(syscall.SIGSTOP))
	defer paused.command.Process.Signal(syscall.SIGCONT) //nolint:errcheck // This is only for a failed test.
	faultResult := make(chan error, 1)
	go func() { faultResult <- unix.Mlock(mapping) }() // Unlike a load, this waits in a system call.
	time.Sleep(500 * time.Millisecond)
	record := make([]byte, 6)
	_, err = file.ReadAt(record, 7)
	time.Sleep(100 * time.Millisecond)
	hasFaultEnded := len(faultResult) > 0
	require.NoError(t, paused.command.Process.Signal(syscall.SIGCONT))
	require.NoError(t, err)
	require.NoError(t, <-faultResult)
	require.False(t, hasFaultEnded, "the read returned only with the fault")
	require.Equal(t, "record", string(record))

	mapping[7] = 'R'
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	require.Equal(t, "header,Record", readFile(t, f.onA("file")))
}

// A page that is cached at the SETATTR can be dirty, which stalls the file (fuse4-stall). The test is not parallel, as above.
func TestTruncateDropsPagesUnderInodeLock(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	skipUnlessMountsMayTrace(t)
	cluster := startCluster(t)
	paused := startMount(t, cluster)
	f := &fixture{T: t, cluster: cluster, rootA: paused.path, rootB: startMount(t, cluster, "--write-back").path} // A commit would drop the pages too.
	file, mapping := f.mapOnB(repeatByte(0, fixedSize), fixedSize)
	require.NoError(t, unix.Madvise(mapping, unix.MADV_POPULATE_READ))
	appender := f.openFile(file.Name(), os.O_WRONLY|os.O_APPEND)
	f.writeFile(f.onA("source"), "x")
	source := f.mapShared(f.openFile(f.onA("source"), os.O_RDWR), 4096)
	require.NoError(t, os.Truncate(f.onB("source"), 0))

	// The append holds the inode's lock while its buffer faults. It then fails, and so drops no page itself.
	require.NoError(t, paused.command.Process.Signal(syscall.SIGSTOP))
	defer paused.command.Process.Signal(syscall.SIGCONT) //nolint:errcheck // This is only for a failed test.
	require.NoError(t, unix.Waitid(unix.P_PID, paused.command.Process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WNOWAIT, nil))
	appendResult, truncateResult := make(chan error, 1), make(chan error, 1)
	go func() {
		_, err := unix.Writev(int(appender.Fd()), [][]byte{source})
		appendResult <- err
	}()
	waitUntil(t, "the append has started", func() bool { return f.countThreadsInCall(unix.SYS_WRITEV) > 0 })
	go func() { truncateResult <- file.Truncate(fixedSize) }()
	time.Sleep(500 * time.Millisecond)
	require.NoError(t, unix.Madvise(mapping, unix.MADV_POPULATE_WRITE))
	require.NoError(t, paused.command.Process.Signal(syscall.SIGCONT))
	require.ErrorIs(t, <-appendResult, syscall.EFAULT)
	require.NoError(t, <-truncateResult)

	var residency byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), 1, uintptr(unsafe.Pointer(&residency)))
	require.Zero(t, errno)
	require.Zero(t, residency&1, "the page is still cached")
}
