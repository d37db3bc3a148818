package mount_test

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// It is not parallel: each exec of another test would close the inherited descriptors, and wait for the paused mount.
func TestLocksAndOpenFilesOutlastASuspension(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	cluster := startClusterWithOptions(t, devcluster.Options{StorageCount: 3, Layout: deployment.Layout{SessionTimeout: 6 * time.Second}})
	paused := startMount(t, cluster)
	f := &fixture{T: t, cluster: cluster, rootA: paused.path, rootB: startMount(t, cluster).path}
	a, b := f.openOnBothMounts("database-shm")
	require.NoError(f, setLock(a, unix.F_SETLK, unix.F_RDLCK, 128, 1))
	f.writeFile(f.onA("document"), "v1")
	document := f.openFile(f.onA("document"), os.O_RDONLY)
	time.Sleep(5 * time.Second) // The mount registers a file that has been open for 1 s.

	require.NoError(f, paused.command.Process.Signal(syscall.SIGSTOP))
	err := os.Remove(f.onB("document"))
	time.Sleep(25 * time.Second) // This outlasts the session and the grace period of an unlinked file.
	require.NoError(f, errors.Join(err, paused.command.Process.Signal(syscall.SIGCONT)))

	contents := make([]byte, 2)
	_, err = document.Read(contents)
	require.NoError(f, err)
	require.Equal(f, "v1", string(contents))
	require.NoError(f, setLock(a, unix.F_SETLK, unix.F_WRLCK, 120, 1))
	f.writeString(a, "data")
	require.ErrorIs(f, setLock(b, unix.F_SETLK, unix.F_RDLCK, 128, 1), syscall.EAGAIN)
}
