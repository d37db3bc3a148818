package deployment_test

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/server/process"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

const revokedName = "storage-1"

func pairSites(t *testing.T, primary, standby *devcluster.Cluster) {
	command := exec.CommandContext(t.Context(), devclustertest.GetExecutable(t), "--config", primary.ConfigPath(), "mirror", "run", "--standby", standby.ConfigPath())
	require.NoError(t, command.Start())
	client, standbyClient := devclustertest.Dial(t, primary), devclustertest.Dial(t, standby)
	require.Eventually(t, func() bool {
		site, err := mirror.GetSite(t.Context(), client)
		standbySite, standbyErr := mirror.GetSite(t.Context(), standbyClient)
		return err == nil && site.PeerId != 0 && standbyErr == nil && standbySite.HasWholeCatalog()
	}, waitTimeout, pollInterval)
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
}

func openServerStore(t *testing.T, cluster *devcluster.Cluster, name string) *pki.Store {
	server, err := process.LoadConfig(filepath.Join(deployment.GetNodeDirectory(cluster.Directory(), name), deployment.ServerConfigName))
	require.NoError(t, err)
	store, err := server.OpenCredentials()
	require.NoError(t, err)
	return store
}

func TestRevocationCoversOneServerInBothSites(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	primary := devclustertest.Start(t, devcluster.Options{MetaCount: 1})
	standby := devclustertest.Start(t, devcluster.Options{MetaCount: 1, PrimaryDirectory: primary.Directory()})
	pairSites(t, primary, standby)
	runCommand(t, primary, "", "cluster", "revoke-server", "--dir", primary.Directory(), revokedName)

	standbyStore := openServerStore(t, standby, standby.MetaNodes()[0].ID)
	require.ErrorContains(t, standbyStore.CheckRevocation(openServerStore(t, primary, revokedName).GetCredentials().GetCertificate()), "is revoked")
	for _, node := range standby.Nodes() {
		require.NoError(t, standbyStore.CheckRevocation(openServerStore(t, standby, node.ID).GetCredentials().GetCertificate()))
	}
}

// startStandbyWithPrimaryNames starts a standby whose servers have no site suffix, as earlier releases created it.
func startStandbyWithPrimaryNames(t *testing.T, primary *devcluster.Cluster) *devcluster.Cluster {
	directory := t.TempDir()
	standby, err := devcluster.Up(t.Context(), devcluster.Options{Directory: directory, MetaCount: len(primary.MetaNodes()), StorageCount: 3, PrimaryDirectory: primary.Directory(), Executable: filepath.Join(directory, "absent")})
	require.ErrorIs(t, err, os.ErrNotExist)
	suffix := strings.TrimPrefix(standby.MetaNodes()[0].ID, "meta-1")
	removeSuffix := func(path string) {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(text), suffix, "")), 0o600))
	}
	removeSuffix(filepath.Join(directory, "cluster.json"))
	for _, node := range standby.Nodes() {
		name := strings.TrimSuffix(node.ID, suffix)
		nodeDirectory := deployment.GetNodeDirectory(directory, name)
		require.NoError(t, os.Rename(deployment.GetNodeDirectory(directory, node.ID), nodeDirectory))
		require.NoError(t, os.RemoveAll(filepath.Join(nodeDirectory, deployment.DataDirectoryName)))
		removeSuffix(filepath.Join(nodeDirectory, deployment.ServerConfigName))
		if server := replaceServerKey(t, directory, name); server.Role == process.RoleMeta {
			require.NoError(t, server.InitializeMeta())
		}
	}
	return devclustertest.Start(t, devcluster.Options{Directory: directory, PrimaryDirectory: primary.Directory()})
}

func replaceServerKey(t *testing.T, directory, name string) *process.Config {
	bundle, err := deployment.IssueBundle(directory, name)
	require.NoError(t, err)
	server, err := deployment.Join(deployment.GetNodeDirectory(directory, name), strings.NewReader(string(bundle)), process.Config{})
	require.NoError(t, err)
	return server
}

func TestRevocationReportsServerOfSameNameInOtherSite(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	primary := devclustertest.Start(t, devcluster.Options{MetaCount: 1})
	standby := startStandbyWithPrimaryNames(t, primary)
	pairSites(t, primary, standby)
	store := openStore(t, primary.ConfigPath())
	issuer, err := deployment.OpenIssuer(primary.Directory(), store, []string{primary.MetaNodes()[0].Address})
	require.NoError(t, err)
	defer issuer.Close()
	_, err = issuer.RevokeServer(t.Context(), revokedName)
	require.ErrorIs(t, err, errcode.Conflict)
	require.ErrorContains(t, err, "cluster renew --dir OTHER_SITE")
	require.Empty(t, openServerStore(t, standby, "meta-1").ListRevocations())

	// These are the steps that the error names.
	otherIssuer, err := deployment.OpenIssuer(standby.Directory(), store, []string{primary.MetaNodes()[0].Address})
	require.NoError(t, err)
	defer otherIssuer.Close()
	_, err = otherIssuer.RenewCertificates(t.Context())
	require.NoError(t, err)
	replaceServerKey(t, standby.Directory(), revokedName)
	require.NoError(t, store.CheckRevocation(openServerStore(t, standby, revokedName).GetCredentials().GetCertificate()))
	require.ErrorContains(t, store.CheckRevocation(openServerStore(t, primary, revokedName).GetCredentials().GetCertificate()), "is revoked")
}

// replaceMetaServers moves cluster to new metadata servers, which it returns, and revokes the old ones.
func replaceMetaServers(t *testing.T, cluster *devcluster.Cluster) (added []devcluster.Node) {
	retired := cluster.MetaNodes()
	runCommand(t, cluster, "", "cluster", "resize", "--replicas", "3")
	clientConfig, err := os.ReadFile(cluster.ConfigPath())
	require.NoError(t, err)
	for _, old := range retired {
		node, err := cluster.AddMeta(t.Context())
		require.NoError(t, err)
		added, clientConfig = append(added, node), bytes.ReplaceAll(clientConfig, []byte(old.Address), []byte(node.Address))
	}
	require.NoError(t, os.WriteFile(cluster.ConfigPath(), clientConfig, 0o600))
	retireMetaServers(t, cluster, retired, added[0].Address)
	return added
}

// retireMetaServers removes and revokes servers whose names the other site can have too.
func retireMetaServers(t *testing.T, cluster *devcluster.Cluster, retired []devcluster.Node, remainingAddress string) {
	issuer, err := deployment.OpenIssuer(cluster.Directory(), openStore(t, cluster.ConfigPath()), []string{remainingAddress})
	require.NoError(t, err)
	defer issuer.Close()
	for _, node := range retired {
		runCommand(t, cluster, "", "drain", node.ID)
		require.NoError(t, cluster.Stop(node.ID))
		runCommand(t, cluster, "", "cluster", "remove-meta", node.ID)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second) // After the last revocation, no server of the other site is accepted.
		_, err = issuer.RevokeServer(ctx, node.ID)
		cancel()
		require.ErrorContains(t, err, "the other site")
	}
}

func TestRevocationOfSharedNameDoesNotPreventFence(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, isRevokedInPrimary := range map[string]bool{"revoked in the primary": true, "revoked in the standby": false} {
		t.Run(name, func(t *testing.T) {
			primary := devclustertest.Start(t, devcluster.Options{MetaCount: 3})
			standby := startStandbyWithPrimaryNames(t, primary)
			pairSites(t, primary, standby)
			primaryServers := primary.MetaNodes()
			if isRevokedInPrimary {
				primaryServers = replaceMetaServers(t, primary)
			} else {
				replaceMetaServers(t, standby)
			}
			requireFencedAfterPromotion(t, primary, standby, primaryServers)
		})
	}
}

// requireFencedAfterPromotion promotes standby while primaryServers are stopped.
func requireFencedAfterPromotion(t *testing.T, primary, standby *devcluster.Cluster, primaryServers []devcluster.Node) {
	for _, node := range primaryServers {
		require.NoError(t, primary.Stop(node.ID))
	}
	runCommand(t, standby, "", "mirror", "promote", "--yes")
	for _, node := range primaryServers {
		require.NoError(t, primary.Restart(t.Context(), node.ID))
	}
	output, err := exec.CommandContext(t.Context(), devclustertest.GetExecutable(t), "--config", primary.ConfigPath(), "mkdir", "/stale").CombinedOutput()
	require.Error(t, err, "the old primary has acknowledged a change")
	require.Contains(t, string(output), "this cluster is fenced")
}

// The primary ends with meta-4 to meta-6, which the standby has added and revoked while it kept its first three.
func TestMutualRevocationOfSharedNamesDoesNotPreventFence(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	primary := devclustertest.Start(t, devcluster.Options{MetaCount: 3})
	standby := startStandbyWithPrimaryNames(t, primary)
	pairSites(t, primary, standby)
	primaryServers := replaceMetaServers(t, primary)
	runCommand(t, standby, "", "cluster", "resize", "--replicas", "3")
	for range primaryServers {
		node, err := standby.AddMeta(t.Context())
		require.NoError(t, err)
		retireMetaServers(t, standby, []devcluster.Node{node}, standby.MetaNodes()[0].Address)
	}
	requireFencedAfterPromotion(t, primary, standby, primaryServers)
}
