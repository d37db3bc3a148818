package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// simulatedHost runs commands against a simulated cluster.
type simulatedHost struct {
	cluster *simcluster.Cluster
	name    string
	// directory has a client.toml, for the commands that read it themselves, and replaces DIR in a command line.
	directory    string
	afterConnect func()
	// credentials are for the commands that compare them with the authority in directory.
	credentials *pki.Store
}

func (h simulatedHost) connect(ctx context.Context) (c *connection, err error) {
	c = &connection{config: h.cluster.NewClientConfig(h.name), defaultVolume: simcluster.VolumeName}
	c.config.Timeout = 3 * time.Second
	if c.Client, err = client.Dial(ctx, c.config); err == nil && h.afterConnect != nil {
		h.afterConnect()
	}
	c.config.Credentials = h.credentials
	return c, err
}

func (h simulatedHost) runCommand(ctx context.Context, line string) (string, error) {
	return h.runCommandWithErrorOutput(ctx, line, io.Discard)
}

func (h simulatedHost) runCommandWithErrorOutput(ctx context.Context, line string, errorOutput io.Writer) (string, error) {
	var output strings.Builder
	root := buildCommandTree(&application{connector: h})
	root.SetArgs(strings.Fields(strings.ReplaceAll("--config DIR/client.toml "+line, "DIR", h.directory)))
	root.SetIn(strings.NewReader("input"))
	root.SetOut(&output)
	root.SetErr(errorOutput)
	for _, command := range root.Commands() {
		command.PreRun = nil // limitInterruptDelay would end the process with ctx.
	}
	err := root.ExecuteContext(ctx)
	return output.String(), err
}

// describeState returns everything that the commands under test change.
func (h simulatedHost) describeState(t *testing.T) (state []string) {
	for _, line := range []string{"audit", "volume undelete", "member list", "snapshot list", "hold list", "quota default", "ls -lR /", "cat /file"} {
		output, err := h.runCommand(t.Context(), line)
		if err != nil {
			require.Equal(t, exitNotFound, getExitCode(err), "%s: %v", line, err)
		}
		if _, limit, isQuota := strings.Cut(output, " used, "); isQuota {
			output = limit // An upload without a name counts as used until its session ends.
		}
		state = append(state, output)
	}
	c, err := h.connect(t.Context())
	require.NoError(t, err)
	defer c.Close()
	status, err := callCluster(t.Context(), c, wire.GetStatus, &wire.Empty{})
	require.NoError(t, err)
	for _, node := range status.Nodes {
		state = append(state, fmt.Sprint(node.Name, node.Address, node.Draining, node.HeldGroups))
	}
	return state
}

// createDeployment returns the directory of a cluster that never runs.
func createDeployment(t *testing.T) string {
	directory := t.TempDir()
	_, err := deployment.Create(directory, deployment.Plan{
		Meta:    []deployment.NodePlan{{Address: "a.invalid:1"}},
		Storage: []deployment.NodePlan{{Address: "a.invalid:2"}, {Address: "a.invalid:3"}, {Address: "a.invalid:4"}},
	})
	require.NoError(t, err)
	return directory
}

const oneWayDelay = 20 * time.Millisecond

// interruptAtEachStep runs test with ever longer delays, until its command is no longer interrupted.
func interruptAtEachStep(t *testing.T, options simcluster.Options, test func(t *testing.T, cluster *simcluster.Cluster, delay time.Duration) (isInterrupted bool)) {
	for delay, isInterrupted := oneWayDelay/2, true; isInterrupted && !t.Failed(); delay += max(oneWayDelay, delay-20*oneWayDelay) {
		simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
			time.Sleep(10 * time.Second) // The cluster reaches its feature level.
			isInterrupted = test(t, cluster, delay)
		})
	}
}

// isolateCaller slows the link of the host "caller", and cuts it after delay.
func isolateCaller(t *testing.T, cluster *simcluster.Cluster, delay time.Duration) {
	cluster.Net.SetHostFaults("caller", simnet.Faults{MinDelay: oneWayDelay, MaxDelay: oneWayDelay})
	timer := time.AfterFunc(delay, func() { cluster.Net.Isolate("caller") })
	t.Cleanup(func() { timer.Stop() })
}

// checkInterruptedCommand runs line with a link that fails after delay, and compares its exit code with its effect.
func (h simulatedHost) checkInterruptedCommand(t *testing.T, line string, delay time.Duration) (isInterrupted bool) {
	time.Sleep(3 * time.Second)
	before := h.describeState(t)
	caller := simulatedHost{h.cluster, "caller", h.directory, func() { isolateCaller(t, h.cluster, delay) }, h.credentials}
	_, err := caller.runCommand(t.Context(), line)
	time.Sleep(3 * time.Second)
	if err == nil {
		require.NotEqual(t, before, h.describeState(t), "the state omits the command's effect")
	} else if getExitCode(err) != exitOutcomeUnknown {
		require.Equal(t, exitUnavailable, getExitCode(err), "after %v: %v", delay, err)
		require.Equal(t, before, h.describeState(t), "after %v: %v", delay, err)
	}
	return err != nil
}

// The link of each command fails for good after every half round trip of the command in turn. The lines before the last
// of a case prepare the cluster.
func TestExitCode5MeansNoEffect(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	directory := createDeployment(t)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "local"), []byte("local file"), 0o600))
	for _, lines := range [][]string{
		{"append /file"},
		{"write --offset 3 /file"},
		{"truncate --size 1 /file"},
		{"put - /new"},
		{"put DIR/local /file"},
		{"mkdir /directory"},
		{"mv /file /moved"},
		{"rm /file"},
		{"volume create other"},
		{"volume delete default --yes"},
		{"snapshot create monday", "volume delete default --yes", "volume undelete default"},
		{"snapshot create monday", "volume delete default --yes", "volume purge default --yes"},
		{"volume rekey default --rotate"},
		{"quota default --limit 1GiB"},
		{"snapshot create monday"},
		{"snapshot schedule --every 1h --keep 1"},
		{"snapshot create monday", "snapshot delete monday --yes"},
		{"snapshot create monday", "snapshot restore @monday/file /copy"},
		{"snapshot create monday", "hold place monday --reason case"},
		{"snapshot create monday", "hold place monday --reason case", "hold release monday"},
		{"member invite carol --volume default --role writer"},
		{"member approve bob --volume default --fingerprint FINGERPRINT"},
		{"member set-role alice --volume default --role reader"},
		{"member revoke bob --volume default"},
		{"member revoke alice --all-volumes"},
		{"cluster revoke-admin other"},
		{"drain storage4"},
		{"drain storage4", "drain --cancel storage4"},
		{"cluster resize --shards 3"},
	} {
		line := lines[len(lines)-1]
		t.Run(line, func(t *testing.T) {
			t.Parallel()
			interruptAtEachStep(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *simcluster.Cluster, delay time.Duration) bool {
				ctx, administrator := t.Context(), cluster.Dial("setup", nil)
				observer := simulatedHost{cluster: cluster, name: "observer", directory: directory}
				cluster.AddMember(administrator, simcluster.VolumeName, "alice", wire.Role_ADMIN)
				invitation, err := administrator.Invite(ctx, simcluster.VolumeName, "bob", wire.Role_WRITER, time.Hour)
				require.NoError(t, err)
				applicant, err := cluster.Join("bob", invitation)
				require.NoError(t, err)
				for _, setupLine := range append([]string{"append /file"}, lines[:len(lines)-1]...) {
					_, err := observer.runCommand(ctx, setupLine)
					require.NoError(t, err)
				}
				return observer.checkInterruptedCommand(t, strings.ReplaceAll(line, "FINGERPRINT", applicant.Identity.Fingerprint().String()), delay)
			})
		})
	}
}

func TestFailedBackupExitsWith5(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *simcluster.Cluster) {
		host := simulatedHost{cluster: cluster, name: "operator", directory: t.TempDir()}
		time.Sleep(10 * time.Second) // The cluster reaches its feature level.
		_, err := host.runCommand(t.Context(), "append /file")
		require.NoError(t, err)
		for _, node := range cluster.Storage {
			node.Crash()
		}
		_, err = host.runCommand(t.Context(), "backup create default DIR/backup")
		require.Equal(t, exitUnavailable, getExitCode(err), err)
	})
}
