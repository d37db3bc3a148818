package session_test

import (
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func newAuthority(t *testing.T) *pki.Authority {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	return authority
}

func newCredentialStore(t *testing.T, authority *pki.Authority) *pki.Store {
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
	options := simcluster.Options{StorageCount: 3, ConfigureMeta: func(config *meta.Config) { config.Credentials = newCredentialStore(t, newAuthority(t)) }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		cluster.Net.Partition([]string{"laptop"}, []string{"meta2", "meta3"})
		start := time.Now()
		cluster.Dial("laptop", func(config *client.Config) { config.Credentials = newCredentialStore(t, newAuthority(t)) })
		require.Less(t, time.Since(start), 3*time.Second)
	})
}

// meta1 renews the session. Only meta7 has a store, so the others withhold every revocation, and meta3 is unreachable.
func TestIdleClientLearnsOfRevocationWithinMinute(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	getAuthority := sync.OnceValue(func() *pki.Authority { return newAuthority(t) })
	getServerStore := sync.OnceValue(func() *pki.Store { return newCredentialStore(t, getAuthority()) })
	options := simcluster.Options{MetaCount: 7, StorageCount: 3, ConfigureMeta: func(config *meta.Config) {
		if config.ShardCount = 1; config.Name == "meta7" {
			config.Credentials = getServerStore()
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		store := newCredentialStore(t, getAuthority())
		laptop := cluster.Dial("laptop", func(config *client.Config) { config.Credentials = store })
		_, err := laptop.GetSessionID(t.Context())
		require.NoError(t, err)
		time.Sleep(190 * time.Second) // The connections of its first minute have closed, and so have those of two idle minutes.
		require.EqualValues(t, 1, cluster.Net.GetTraffic("laptop").ConnectionCount)

		cluster.Net.Partition([]string{"laptop"}, []string{"meta3"})
		for index := range 6 { // A client that asks a random subset would pass one round by chance.
			require.NoError(t, getServerStore().AddRevocations([]*wire.Revocation{getAuthority().Revoke(fmt.Sprint("retired", index))}))
			time.Sleep(time.Minute)
			require.Len(t, store.ListRevocations(), index+1)
		}
	})
}
