// Package devclustertest starts clusters of real processes for tests.
//
//	func TestMain(m *testing.M) { os.Exit(devclustertest.Run(m)) }
//
//	func TestRestart(t *testing.T) {
//		cluster := devclustertest.Start(t, devcluster.Options{})
//		volume := devclustertest.OpenVolume(t, cluster)
//		require.NoError(t, cluster.Kill("meta-1"))
//	}
package devclustertest

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/config"
)

const (
	logTailSize = 4 << 10
	// executableVariable names a binary to use instead of building one, on a machine without Go.
	executableVariable = "BLINDFS_TEST_EXECUTABLE"
)

// buildDirectory holds the binary while Run is active.
var buildDirectory string

var buildOnce = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(executableVariable); path != "" {
		return path, nil
	}
	if buildDirectory == "" {
		return "", errors.New("TestMain must call devclustertest.Run")
	}
	path := filepath.Join(buildDirectory, "blindfs")
	command := exec.Command("go", "build", "-buildvcs=false", "-o", path, "github.com/blindfs/blindfs/cmd/blindfs")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
})

// Run runs the tests, deletes the binary that they built and returns the exit code.
func Run(m *testing.M) int {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "blindfs-test-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer os.RemoveAll(buildDirectory)
	return m.Run()
}

// GetExecutable returns the path of the blindfs binary, which is built on first use.
func GetExecutable(t testing.TB) string {
	t.Helper()
	path, err := buildOnce()
	require.NoError(t, err)
	return path
}

// Start starts a cluster in a temporary directory, by default with three storage nodes. Its nodes
// are killed when the test or the test process ends; a failed test logs the end of their output.
func Start(t testing.TB, options devcluster.Options) *devcluster.Cluster {
	t.Helper()
	options.Directory, options.Attached = cmp.Or(options.Directory, t.TempDir()), true
	options.StorageCount = cmp.Or(options.StorageCount, 3)
	if options.Executable == "" {
		options.Executable = GetExecutable(t)
	}
	cluster, err := devcluster.Up(t.Context(), options)
	if cluster != nil {
		t.Cleanup(func() {
			if t.Failed() {
				logOutput(t, cluster)
			}
			require.NoError(t, cluster.KillAll())
		})
	}
	require.NoError(t, err)
	return cluster
}

func logOutput(t testing.TB, cluster *devcluster.Cluster) {
	for _, node := range cluster.Nodes() {
		output, _ := os.ReadFile(cluster.GetLogPath(node.ID))
		t.Logf("end of the output of %s:\n%s", node.ID, output[max(0, len(output)-logTailSize):])
	}
}

// Dial returns a new administrator's client, which is closed when the test ends.
func Dial(t testing.TB, cluster *devcluster.Cluster) *client.Client {
	t.Helper()
	file, err := config.Load(cluster.ConfigPath())
	require.NoError(t, err)
	clientConfig, err := file.ClientConfig()
	require.NoError(t, err)
	connection, err := client.Dial(t.Context(), clientConfig)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

// OpenVolume opens the default volume through a new client.
func OpenVolume(t testing.TB, cluster *devcluster.Cluster) *client.Volume {
	t.Helper()
	volume, err := Dial(t, cluster).OpenVolume(t.Context(), config.DefaultVolume)
	require.NoError(t, err)
	return volume
}
