package mount_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// Many programs rename a file after close(2), without fsync.
func TestCloseReportsWriteThatRecoveryHasLost(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	f := newFixture(t)
	runsWithoutError := func(arguments ...string) bool {
		return exec.Command(devclustertest.GetExecutable(t), append([]string{"--config", f.cluster.ConfigPath()}, arguments...)...).Run() == nil
	}
	file, nodes := f.openFile(f.onA("temporary"), os.O_WRONLY|os.O_CREATE), f.cluster.MetaNodes()
	f.writeFile(f.onA("report"), "old contents")
	f.writeString(file, "first")
	require.True(t, runsWithoutError("status", "--wait"))
	require.NoError(t, f.cluster.Kill(nodes[0].ID))
	f.writeString(file, " second")
	truncated := f.openFile(f.onA("report"), os.O_WRONLY|os.O_TRUNC)
	for _, node := range nodes[1:] {
		require.NoError(t, f.cluster.Kill(node.ID))
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	}
	for _, node := range nodes {
		require.NoError(t, f.cluster.Restart(t.Context(), node.ID))
	}
	waitUntil(t, "force-rejoin succeeds", func() bool {
		return runsWithoutError("cluster", "force-rejoin", "--yes", "--lost", nodes[1].ID+","+nodes[2].ID, nodes[0].Address, nodes[1].Address, nodes[2].Address)
	})
	waitUntil(t, "the volume is confirmed", func() bool { return runsWithoutError("backup", "confirm", "default", "--yes") })
	waitUntil(t, "the mount has a new session", func() bool { return os.WriteFile(f.onA("probe"), []byte("x"), 0o644) == nil })
	require.ErrorIs(t, file.Close(), unix.EIO)
	require.ErrorIs(t, os.Rename(f.onA("temporary"), f.onA("target")), unix.EIO) // A shell ignores the error of close.
	_, err := truncated.WriteString("new")
	require.ErrorIs(t, err, unix.EIO, "the recovery has lost the descriptor's O_TRUNC")
	require.ErrorIs(t, truncated.Close(), unix.EIO)
	f.writeFile(f.onA("report"), "new")
	f.requireContents("report", "new")
}
