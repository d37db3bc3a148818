package mount_test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestOpenFilesOutlastTheGracePeriod(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	cluster := startCluster(t)
	paused := startMount(t, cluster)
	f := &fixture{T: t, cluster: cluster, rootA: paused.path, rootB: startMount(t, cluster).path}
	require.NoError(f, unix.Mkfifo(f.onB("fifo"), 0o644))
	f.writeFile(f.onB("file"), "contents")
	f.writeFile(f.onB("last"), "")
	fifo, last := f.openFile(f.onB("fifo"), os.O_RDWR), f.openFile(f.onB("last"), unix.O_PATH)
	// os.File would register the descriptor with epoll, which sends a request.
	file, err := unix.Open(f.onA("file"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	require.NoError(f, err)
	defer unix.Close(file)
	created, err := unix.Open(f.onA("created"), unix.O_RDONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o644)
	require.NoError(f, err)
	defer unix.Close(created)
	require.NoError(f, paused.command.Process.Signal(unix.SIGSTOP))
	func() {
		defer func() { require.NoError(f, paused.command.Process.Signal(unix.SIGCONT)) }()
		require.NoError(f, errors.Join(os.Remove(f.onB("fifo")), os.Remove(f.onB("file")), os.Remove(f.onB("created")), os.Remove(f.onB("last"))))
		waitUntil(t, "the last file, which has no hold, is reclaimed", func() bool { _, err := last.Stat(); return errors.Is(err, unix.ESTALE) })
	}()

	var stat unix.Stat_t
	require.NoError(f, unix.Fstat(int(fifo.Fd()), &stat))
	require.EqualValues(f, unix.S_IFIFO, stat.Mode&unix.S_IFMT)
	require.Zero(f, stat.Nlink)
	require.NoError(f, unix.Fstat(file, &stat))
	require.NoError(f, unix.Fstat(created, &stat))
}
