//go:build unix

package devcluster_test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestMain(m *testing.M) { os.Exit(devclustertest.Run(m)) }

func newSmallOptions(metaCount int) devcluster.Options {
	return devcluster.Options{MetaCount: metaCount, Layout: deployment.Layout{ShardCount: 1, PlacementGroupCount: 4}}
}

func TestRestartOnOlderDataDirectory(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	ctx, cluster := t.Context(), devclustertest.Start(t, newSmallOptions(3))
	nodes := []devcluster.Node{cluster.MetaNodes()[0], cluster.StorageNodes()[0]}
	copies := t.TempDir()
	for _, node := range nodes {
		require.NoError(t, cluster.Stop(node.ID))
		require.NoError(t, os.CopyFS(filepath.Join(copies, node.ID), os.DirFS(node.DataDirectory)))
		require.NoError(t, cluster.Restart(ctx, node.ID))
	}
	file, err := devclustertest.OpenVolume(t, cluster).Create(ctx, format.RootID, "file", namespace.NewInode{Data: []byte("newer")})
	require.NoError(t, err)

	for _, node := range nodes {
		require.NoError(t, cluster.Pause(node.ID))
		require.True(t, cluster.IsRunning(node.ID))
		require.NoError(t, cluster.Kill(node.ID))
		require.False(t, cluster.IsRunning(node.ID))
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, os.Rename(filepath.Join(copies, node.ID), node.DataDirectory))
		require.NoError(t, cluster.Restart(ctx, node.ID))
	}
	buffer := make([]byte, 10)
	byteCount, err := devclustertest.OpenVolume(t, cluster).ReadAt(ctx, file.ID, buffer, 0)
	require.NoError(t, err)
	require.Equal(t, "newer", string(buffer[:byteCount]))

	reopened, err := devcluster.Open(devcluster.Options{Directory: cluster.Directory()})
	require.NoError(t, err)
	require.Equal(t, cluster.Nodes(), reopened.Nodes())
	require.NotEqual(t, nodes[0].PID, reopened.Nodes()[0].PID)
}

func TestReusedPIDIsNotSignalled(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := devclustertest.Start(t, newSmallOptions(1))
	node := cluster.StorageNodes()[0]
	require.NoError(t, cluster.Kill(node.ID))

	unrelated := exec.Command("cat")
	input, err := unrelated.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, unrelated.Start())
	path := filepath.Join(cluster.Directory(), "cluster.json")
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	edited := strings.Replace(string(text), fmt.Sprintf(`"pid": %d,`, node.PID), fmt.Sprintf(`"pid": %d,`, unrelated.Process.Pid), 1)
	require.NotEqual(t, string(text), edited)
	require.NoError(t, os.WriteFile(path, []byte(edited), 0o644))

	require.NoError(t, cluster.Down())
	require.Zero(t, cluster.Nodes()[0].PID)
	require.NoError(t, input.Close())
	require.NoError(t, unrelated.Wait())
}

func TestStartFailureNamesItsCause(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := devclustertest.Start(t, newSmallOptions(1))
	require.NoError(t, cluster.Down())
	require.NoError(t, os.Remove(filepath.Join(deployment.GetNodeDirectory(cluster.Directory(), "meta-1"), "key.pem")))
	_, err := devcluster.Up(t.Context(), devcluster.Options{Directory: cluster.Directory(), Executable: devclustertest.GetExecutable(t), Attached: true})
	require.ErrorContains(t, err, "node meta-1 exited")
	require.ErrorContains(t, err, "key.pem")
	for _, node := range cluster.Nodes() {
		require.False(t, cluster.IsRunning(node.ID), node.ID)
	}
}

// The demo attaches its nodes, as tests do.
func TestAttachedNodesEndWithTheirParent(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	directory := t.TempDir()
	parent := exec.CommandContext(t.Context(), devclustertest.GetExecutable(t), "demo")
	parent.Env = append(os.Environ(), "TMPDIR="+directory)
	output, err := parent.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, parent.Start())
	for lines := bufio.NewScanner(output); !strings.HasPrefix(lines.Text(), "2."); {
		require.True(t, lines.Scan())
	}
	clusterDirectories, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	cluster, err := devcluster.Open(devcluster.Options{Directory: clusterDirectories[0]})
	require.NoError(t, err)
	require.True(t, cluster.IsRunning("meta-1"))

	require.NoError(t, parent.Process.Signal(syscall.SIGKILL))
	require.Error(t, parent.Wait())
	for _, node := range cluster.Nodes() {
		require.Eventually(t, func() bool { return !cluster.IsRunning(node.ID) }, time.Minute, 10*time.Millisecond, node.ID)
	}
}
