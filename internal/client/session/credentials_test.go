package session_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func newCredentialStore(t *testing.T) *pki.Store {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.Issue(rpc.Peer{Role: rpc.RoleClient, Name: "administrator"})
	require.NoError(t, err)
	directory := t.TempDir()
	files := pki.Files{AuthorityPath: filepath.Join(directory, "authority"), CertificatePath: filepath.Join(directory, "certificate"), KeyPath: filepath.Join(directory, "key")}
	require.NoError(t, credentials.Save(files.AuthorityPath, files.CertificatePath, files.KeyPath))
	store, err := pki.OpenStore(files)
	require.NoError(t, err)
	return store
}

func TestDialDoesNotWaitForUnreachableMajority(t *testing.T) {
	options := simcluster.Options{StorageCount: 3, ConfigureMeta: func(config *meta.Config) { config.Credentials = newCredentialStore(t) }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		cluster.Net.Partition([]string{"laptop"}, []string{"meta2", "meta3"})
		start := time.Now()
		cluster.Dial("laptop", func(config *client.Config) { config.Credentials = newCredentialStore(t) })
		require.Less(t, time.Since(start), 3*time.Second)
	})
}
