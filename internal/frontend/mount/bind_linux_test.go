package mount_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestSignalEndsMountThatHasABindMount(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("a bind mount needs root")
	}
	cluster, bindPath := startCluster(t), t.TempDir()
	bound := startMount(t, cluster, "--write-back")
	require.NoError(t, unix.Mount(bound.path, bindPath, "", unix.MS_BIND, ""))
	defer func() { require.NoError(t, unix.Unmount(bindPath, unix.MNT_DETACH)) }()
	file, err := os.Create(filepath.Join(bindPath, "file"))
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteString("buffered")
	require.NoError(t, err)

	require.NoError(t, bound.command.Process.Signal(unix.SIGTERM))
	select {
	case <-bound.exited:
	case <-time.After(hangTimeout):
		t.Fatalf("the mount is running %v after SIGTERM", hangTimeout)
	}
	require.Equal(t, "buffered", readFile(t, filepath.Join(startMount(t, cluster).path, "file")))
}
