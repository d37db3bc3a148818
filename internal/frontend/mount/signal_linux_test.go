package mount_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHangupCommitsBufferedWrites(t *testing.T) {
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
