package deployment_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/client/config"
)

func TestRenewalWithFutureClockKeepsOwnCertificate(t *testing.T) {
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
