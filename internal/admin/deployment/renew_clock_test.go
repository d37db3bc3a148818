package deployment_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestRenewalWithFutureClockKeepsOwnCertificate(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	cluster := devclustertest.Start(t, devcluster.Options{})
	file, err := config.Load(cluster.ConfigPath())
	require.NoError(t, err)
	wrongTime := time.Now().Add(year)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(wrongTime))
		clientConfig, err := file.ClientConfig()
		require.NoError(t, err)
		issuer, err := deployment.OpenIssuer(cluster.Directory(), clientConfig.Credentials, clientConfig.MetaAddresses)
		require.NoError(t, err)
		defer issuer.Close()
		outcomes, err := issuer.RenewCertificates(t.Context())
		require.NoError(t, err)
		require.Error(t, outcomes[0].Err)
	})
	runCommand(t, cluster, "", "ls", "/")
}

func TestRenewalReportsCertificatesThatServersKeep(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	cluster := devclustertest.Start(t, devcluster.Options{})
	file, err := config.Load(cluster.ConfigPath())
	require.NoError(t, err)
	wrongTime := time.Now().Add(-30 * time.Minute)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(wrongTime))
		clientConfig, err := file.ClientConfig()
		require.NoError(t, err)
		issuer, err := deployment.OpenIssuer(cluster.Directory(), clientConfig.Credentials, clientConfig.MetaAddresses)
		require.NoError(t, err)
		defer issuer.Close()
		outcomes, err := issuer.RenewCertificates(t.Context())
		require.NoError(t, err)
		require.NotEmpty(t, outcomes)
		for _, outcome := range outcomes {
			require.ErrorContains(t, outcome.Err, "was not replaced", outcome.ServerName)
		}
	})
}

func TestRenewalReportsExpiringAuthority(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	directory := createDeploymentAt(t, time.Now().Add(-20*year+30*24*time.Hour))
	authority, err := pki.LoadAuthority(filepath.Join(directory, "admin", "authority.pem"), filepath.Join(directory, "authority", "key.pem"))
	require.NoError(t, err)
	nodeDirectories, err := filepath.Glob(deployment.GetNodeDirectory(directory, "*"))
	require.NoError(t, err)
	// The first certificates have expired.
	for _, nodeDirectory := range append(nodeDirectories, filepath.Join(directory, "admin")) {
		certificatePath, keyPath := filepath.Join(nodeDirectory, "certificate.pem"), filepath.Join(nodeDirectory, "key.pem")
		holder, err := pki.ReadHolder(certificatePath)
		require.NoError(t, err)
		credentials, err := authority.Issue(holder)
		require.NoError(t, err)
		require.NoError(t, os.Remove(keyPath))
		require.NoError(t, os.Remove(certificatePath))
		require.NoError(t, credentials.Save(filepath.Join(nodeDirectory, "authority.pem"), certificatePath, keyPath))
	}
	cluster := devclustertest.Start(t, devcluster.Options{Directory: directory})

	output, err := exec.CommandContext(t.Context(), devclustertest.GetExecutable(t), "cluster", "renew", "--dir", directory, "--config", cluster.ConfigPath()).CombinedOutput()
	require.Error(t, err, "%s", output)
	require.Contains(t, string(output), "no renewal extends")
	runCommand(t, cluster, "", "ls", "/")
}
