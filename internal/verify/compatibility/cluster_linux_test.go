package compatibility

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/config"
)

// Each member's configuration is NAME.toml in the cluster's directory.
const (
	administrator = "client"
	reader        = "reader"
	revokedMember = "revoked"
)

const backupName = "matter.backup"

func TestMain(m *testing.M) { os.Exit(devclustertest.Run(m)) }

type testCluster struct {
	*devcluster.Cluster
	t *testing.T
}

func startCluster(t *testing.T, directory string) testCluster {
	return testCluster{devclustertest.Start(t, devcluster.Options{Directory: directory}), t}
}

func createCluster(t *testing.T, directory string) testCluster {
	layout := deployment.Layout{ShardCount: initialShardCount, DriveCount: driveCount}
	return testCluster{devclustertest.Start(t, devcluster.Options{Directory: directory, Layout: layout}), t}
}

func (c testCluster) getConfigPath(member string) string {
	return filepath.Join(c.Directory(), member+".toml")
}

func (c testCluster) newCommand(member string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(c.t.Context(), devclustertest.GetExecutable(c.t), append(arguments, "--config", c.getConfigPath(member))...)
	command.Dir = c.Directory()
	return command
}

// run runs a command that must succeed, and returns its standard output.
func (c testCluster) run(member, input string, arguments ...string) string {
	var errorOutput bytes.Buffer
	command := c.newCommand(member, arguments...)
	command.Stdin, command.Stderr = strings.NewReader(input), &errorOutput
	output, err := command.Output()
	require.NoError(c.t, err, "%v: %s%s", arguments, output, &errorOutput)
	return string(output)
}

// runFailing runs a command that must fail, and returns its output.
func (c testCluster) runFailing(member string, arguments ...string) string {
	output, err := c.newCommand(member, arguments...).CombinedOutput()
	require.Error(c.t, err, "%v: %s", arguments, output)
	return string(output)
}

func (c testCluster) requireDenied(member, path string) {
	const permissionDeniedExitCode = 4
	command := c.newCommand(member, "cat", path)
	output, err := command.CombinedOutput()
	require.Error(c.t, err)
	require.Equal(c.t, permissionDeniedExitCode, command.ProcessState.ExitCode(), "%s reads %s: %s", member, path, output)
}

func (c testCluster) addReader(member, volume string) {
	invitation := c.run(administrator, "", "member", "invite", member, "--volume", volume, "--role", "reader")
	words := strings.Fields(c.run(member, invitation, "join", "--device", "laptop"))
	c.run(administrator, "", "member", "approve", member, "--volume", volume, "--fingerprint", words[len(words)-1])
}

func (c testCluster) withVolume(member string, use func(*blindfs.Volume)) {
	c.withNamedVolume(member, volumeName, use)
}

func (c testCluster) withNamedVolume(member, name string, use func(*blindfs.Volume)) {
	connected, err := blindfs.Connect(c.t.Context(), c.getConfigPath(member))
	require.NoError(c.t, err)
	defer connected.Close()
	volume, err := connected.Volume(c.t.Context(), name)
	require.NoError(c.t, err)
	use(volume)
}

// connectInternalClient returns a client that outlasts the cluster, so it never releases its leases, locks or reservations.
func (c testCluster) connectInternalClient() *client.Client {
	file, err := config.Load(c.getConfigPath(administrator))
	require.NoError(c.t, err)
	clientConfig, err := file.ClientConfig()
	require.NoError(c.t, err)
	connected, err := client.Dial(c.t.Context(), clientConfig)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { connected.Close() })
	return connected
}

func (c testCluster) openInternalVolume(name string) *client.Volume {
	volume, err := c.connectInternalClient().OpenVolume(c.t.Context(), name)
	require.NoError(c.t, err)
	return volume
}
