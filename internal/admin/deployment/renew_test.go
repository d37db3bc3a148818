package deployment_test

import (
	"context"
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 50 * time.Millisecond
	year         = 365 * 24 * time.Hour
)

func TestMain(m *testing.M) { os.Exit(devclustertest.Run(m)) }

// runCommand runs blindfs as the administrator, unless arguments name another configuration.
func runCommand(t *testing.T, cluster *devcluster.Cluster, input string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), devclustertest.GetExecutable(t), arguments...)
	var errorOutput strings.Builder
	command.Env, command.Stdin, command.Stderr = append(os.Environ(), config.EnvironmentVariable+"="+cluster.ConfigPath()), strings.NewReader(input), &errorOutput
	output, err := command.Output()
	require.NoError(t, err, "%v: %s", arguments, &errorOutput)
	return string(output)
}

func openStore(t *testing.T, configPath string) *pki.Store {
	file, err := config.Load(configPath)
	require.NoError(t, err)
	clientConfig, err := file.ClientConfig()
	require.NoError(t, err)
	return clientConfig.Credentials
}

// startLoad overwrites and reads files until the test ends, and fails it on any error or wrong answer. The
// result returns once further operations have completed.
func startLoad(t *testing.T, configPath string) (waitForProgress func()) {
	var operationCount atomic.Int64
	var isStopped atomic.Bool
	var workers errgroup.Group
	for range 2 {
		client, err := blindfs.Connect(t.Context(), configPath)
		require.NoError(t, err)
		volume, err := client.Volume(t.Context(), "")
		require.NoError(t, err)
		workers.Go(func() error {
			defer client.Close()
			for path := "/" + rand.Text(); !isStopped.Load(); operationCount.Add(1) {
				expected := strings.Repeat(rand.Text(), 4000)
				if err := volume.WriteFile(context.Background(), path, []byte(expected), 0o600); err != nil {
					return err
				}
				if actual, err := volume.ReadFile(context.Background(), path); err != nil {
					return err
				} else if string(actual) != expected {
					return errcode.New(errcode.Corrupt, "%s differs from the last write", path)
				}
			}
			return nil
		})
	}
	t.Cleanup(func() {
		isStopped.Store(true)
		require.NoError(t, workers.Wait())
	})
	return func() {
		expected := operationCount.Load() + 10
		require.Eventually(t, func() bool { return operationCount.Load() >= expected }, waitTimeout, pollInterval)
	}
}

// createAgedDeployment creates the files of a stopped cluster whose certificates expire in a month.
func createAgedDeployment(t *testing.T) (directory string) {
	return createDeploymentAt(t, time.Now().Add(-10*year+30*24*time.Hour))
}

func createDeploymentAt(t *testing.T, issueTime time.Time) (directory string) {
	directory = t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(issueTime))
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := devcluster.Up(ctx, devcluster.Options{Directory: directory, StorageCount: 3, Executable: filepath.Join(directory, "absent")})
		require.ErrorIs(t, err, os.ErrNotExist)
	})
	return directory
}

func TestAdministratorAdoptsCertificateRenewedByAnotherProcess(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	directory := createAgedDeployment(t)
	cluster := devclustertest.Start(t, devcluster.Options{Directory: directory})
	file, err := config.Load(cluster.ConfigPath())
	require.NoError(t, err)
	clientConfig, err := file.ClientConfig()
	require.NoError(t, err)
	runCommand(t, cluster, "", "cluster", "renew", "--dir", directory)
	require.Less(t, time.Until(clientConfig.Credentials.GetCredentials().GetExpiry()), year)

	// Dial runs the first of the periodic updates.
	administrator, err := client.Dial(t.Context(), clientConfig)
	require.NoError(t, err)
	defer administrator.Close()
	require.Greater(t, time.Until(clientConfig.Credentials.GetCredentials().GetExpiry()), 9*year)
}

func TestRenewalUnderLoad(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	directory := createAgedDeployment(t)
	cluster := devclustertest.Start(t, devcluster.Options{Directory: directory})
	memberPath := filepath.Join(t.TempDir(), "alice.toml")
	invitation := runCommand(t, cluster, "", "member", "invite", "alice", "--volume", "default", "--role", "writer")
	words := strings.Fields(runCommand(t, cluster, invitation, "join", "--config", memberPath))
	runCommand(t, cluster, "", "member", "approve", "alice", "--volume", "default", "--fingerprint", words[len(words)-1])
	waitForProgress := startLoad(t, memberPath)
	waitForProgress()
	require.Equal(t, 7, strings.Count(runCommand(t, cluster, "", "status"), "Warning: the certificate of "), "6 servers and the client")
	require.Less(t, time.Until(openStore(t, memberPath).GetCredentials().GetExpiry()), year)

	require.Contains(t, runCommand(t, cluster, "", "cluster", "renew", "--dir", directory), "6 of 6")
	waitForProgress()
	runCommand(t, cluster, "", "--config", memberPath, "ls", "/")
	require.Greater(t, time.Until(openStore(t, memberPath).GetCredentials().GetExpiry()), 9*year)

	require.NoError(t, cluster.Restart(t.Context(), "storage-1"))
	require.NotContains(t, runCommand(t, cluster, "", "status", "--wait"), "Warning")
	runCommand(t, cluster, "", "--config", memberPath, "ls", "/")
	waitForProgress()
}

func TestRevocationUnderLoad(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, name := range []string{"meta-1", "storage-1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			cluster := devclustertest.Start(t, devcluster.Options{Directory: directory, StorageCount: 4})
			runCommand(t, cluster, "", "cluster", "add-operator", "--dir", directory, "olga", filepath.Join(directory, "olga"))
			nodeDirectory := deployment.GetNodeDirectory(directory, name)
			copied, err := pki.LoadCredentials(filepath.Join(nodeDirectory, "authority.pem"), filepath.Join(nodeDirectory, "certificate.pem"), filepath.Join(nodeDirectory, "key.pem"))
			require.NoError(t, err)
			pool := rpc.NewPool(rpc.NewTLSNetwork(copied.TLSConfig()))
			defer pool.Close()
			other, err := cluster.GetNode("meta-2")
			require.NoError(t, err)
			callWithCopiedKey := func() error {
				_, err := wire.SyncMetaCredentials.Call(t.Context(), pool, other.Address, &wire.ServerCredentials{})
				return err
			}
			require.NoError(t, callWithCopiedKey())
			waitForProgress := startLoad(t, cluster.ConfigPath())
			waitForProgress()

			require.Contains(t, runCommand(t, cluster, "", "cluster", "revoke-server", "--dir", directory, name), "6 of 6")
			require.Error(t, callWithCopiedKey(), "the open connection")
			waitForProgress()
			operatorPath := deployment.GetClientConfigPath(filepath.Join(directory, "olga"))
			require.Contains(t, runCommand(t, cluster, "", "--config", operatorPath, "status"), `server "`+name+`" is revoked`)
			require.Error(t, openStore(t, operatorPath).CheckRevocation(copied.GetCertificate()), "a client saves the revocation")

			runCommand(t, cluster, runCommand(t, cluster, "", "cluster", "issue", "--dir", directory, name), "cluster", "join", "--dir", nodeDirectory)
			runCommand(t, cluster, "", "status", "--wait")
			require.NoError(t, cluster.Restart(t.Context(), "meta-2"))
			runCommand(t, cluster, "", "status", "--wait")
			require.Error(t, callWithCopiedKey(), "a new connection, after a restart")
			waitForProgress()
		})
	}
}

func TestServerThatWasDownLearnsOfRevocation(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	directory := t.TempDir()
	cluster := devclustertest.Start(t, devcluster.Options{Directory: directory, MetaCount: 1})
	require.NoError(t, cluster.Stop("storage-2"))
	node, err := cluster.GetNode("meta-1")
	require.NoError(t, err)
	issuer, err := deployment.OpenIssuer(directory, openStore(t, cluster.ConfigPath()), []string{node.Address})
	require.NoError(t, err)
	defer issuer.Close()
	outcomes, err := issuer.RevokeServer(t.Context(), "storage-1")
	require.NoError(t, err)
	failures := slices.DeleteFunc(outcomes, func(outcome deployment.Outcome) bool { return outcome.Err == nil })
	require.Len(t, failures, 1)
	require.Equal(t, "storage-2", failures[0].ServerName)

	require.NoError(t, cluster.Restart(t.Context(), "storage-2"))
	require.Eventually(t, func() bool {
		revocations, _ := pki.ReadRevocations(filepath.Join(deployment.GetNodeDirectory(directory, "storage-2"), "authority.pem"))
		return len(revocations) == 1
	}, waitTimeout, pollInterval)
}

func TestRevocationWithoutQuorumNamesTheMissedServers(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	cluster := devclustertest.Start(t, devcluster.Options{})
	require.NoError(t, cluster.Kill("meta-2"))
	require.NoError(t, cluster.Kill("meta-3"))
	output, err := exec.CommandContext(t.Context(), devclustertest.GetExecutable(t), "--config", cluster.ConfigPath(),
		"cluster", "revoke-server", "--dir", cluster.Directory(), "storage-1").CombinedOutput()
	require.Error(t, err)
	for _, expected := range []string{"in force on 3 of 5", "server meta-2:", "server meta-3:"} {
		require.Contains(t, string(output), expected)
	}
}
