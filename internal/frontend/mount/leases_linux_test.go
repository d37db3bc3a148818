package mount_test

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestReadLeases(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := startCluster(t)
	holder := startMount(t, cluster, "--leases", "on")
	f := &fixture{T: t, cluster: cluster, rootA: startMount(t, cluster, "--leases", "off").path, rootB: holder.path}
	require.NoError(f, os.MkdirAll(f.onA("a/b/c"), 0o755))
	f.writeFile(f.onA("a/b/c/file"), "old")
	require.NoError(f, unix.Setxattr(f.onA("a/b/c/file"), "user.name", []byte("old"), 0))
	readTree := func() string {
		output, err := exec.Command("sh", "-ec", `ls -lR "$0" > /dev/null; cat "$0"/b/c/file; test ! -e "$0"/b/later || printf +`, f.onB("a")).CombinedOutput()
		require.NoError(f, err, "%s", output)
		value := make([]byte, 3)
		_, err = unix.Getxattr(f.onB("a/b/c/file"), "user.name", value)
		require.NoError(f, err)
		return string(output) + string(value)
	}
	waitUntil(t, "repeated reads send no request", func() bool {
		before := countMetadataReads(f)
		require.Equal(f, "oldold", readTree())
		return countMetadataReads(f) == before
	})

	require.NoError(f, holder.command.Process.Signal(syscall.SIGSTOP))
	err := errors.Join(
		os.WriteFile(f.onA("a/b/c/file"), []byte("new"), 0),
		os.Mkdir(f.onA("a/b/later"), 0o755),
		unix.Setxattr(f.onA("a/b/c/file"), "user.name", []byte("new"), 0),
	)
	require.NoError(f, errors.Join(err, holder.command.Process.Signal(syscall.SIGCONT)))
	for range 2 { // The first pass may precede the renewal.
		require.Equal(f, "new+new", readTree())
	}
}
