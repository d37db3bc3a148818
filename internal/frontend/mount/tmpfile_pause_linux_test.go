package mount_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestFirstTmpfileOutlastsItsSession(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const sessionTimeout = 6 * time.Second
	cluster := startClusterWithOptions(t, devcluster.Options{StorageCount: 3, Layout: deployment.Layout{SessionTimeout: sessionTimeout}})
	paused := startMount(t, cluster)
	f := &fixture{T: t, cluster: cluster, rootA: paused.path, rootB: startMount(t, cluster).path}
	// os.File would register the descriptor with epoll, which sends a request.
	descriptor, err := unix.Open(f.rootA, unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, 0o644)
	require.NoError(f, err)
	defer unix.Close(descriptor)
	_, err = unix.Write(descriptor, []byte("contents"))
	require.NoError(f, err)
	require.NoError(f, paused.command.Process.Signal(unix.SIGSTOP))
	func() {
		defer func() { require.NoError(f, paused.command.Process.Signal(unix.SIGCONT)) }()
		time.Sleep(2 * sessionTimeout)
		f.writeFile(f.onB("later"), "")
		later := f.openFile(f.onB("later"), unix.O_PATH)
		require.NoError(f, os.Remove(f.onB("later")))
		waitUntil(t, "a later file without a hold is reclaimed", func() bool { _, err := later.Stat(); return errors.Is(err, unix.ESTALE) })
	}()

	buffer := make([]byte, 100)
	count, err := unix.Pread(descriptor, buffer, 0)
	require.NoError(f, err)
	require.Equal(f, "contents", string(buffer[:count]))
}
