package mount_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The fault keeps its page locked until the paused mount, which owns the file's pages, resumes or loses its session.
// The test is not parallel, because another test's child would inherit a descriptor of that mount, and wait for it.
func TestReadDoesNotWaitForBlockedFault(t *testing.T) {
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
