package deployment_test

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func createUnusedDeployment(t *testing.T) string {
	directory := filepath.Join(t.TempDir(), "cluster")
	_, err := deployment.Create(directory, deployment.Plan{
		Meta:    []deployment.NodePlan{{Address: "a.invalid:1"}, {Address: "b.invalid:1"}, {Address: "c.invalid:1"}},
		Storage: []deployment.NodePlan{{Address: "a.invalid:2"}, {Address: "b.invalid:2"}, {Address: "c.invalid:2"}},
	})
	require.NoError(t, err)
	return directory
}

func TestAddMetaChecksDirectoryAndSkipsUsedNames(t *testing.T) {
	simcluster.Run(t, simcluster.Options{StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		directory, otherDirectory := createUnusedDeployment(t), createUnusedDeployment(t)
		credentials, client := openStore(t, deployment.GetClientConfigPath(directory)), cluster.Dial("operator", nil).Meta()
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		addMeta := func(directory, address string) (string, error) {
			server, err := deployment.AddMeta(ctx, client, credentials, directory, deployment.NodePlan{Address: address})
			if err != nil {
				return "", err
			}
			return server.Name, nil
		}
		requireAdded := func(address, expectedName string) {
			name, err := addMeta(directory, address)
			require.NoError(t, err)
			require.Equal(t, expectedName, name)
		}
		admitServer := func(name, address string) {
			_, err := metaclient.Call(ctx, client, format.ClusterGroup, wire.AddMetaServer, &wire.MetaMember{Name: name, Address: address})
			require.NoError(t, err)
		}

		_, err := addMeta(otherDirectory, "d.invalid:1")
		require.ErrorContains(t, err, "not issued by the authority")
		admitServer("meta-4", "d.invalid:1")
		requireAdded("e.invalid:1", "meta-5")
		admitServer("meta-6", "f.invalid:1")
		admitServer("meta-7", "g.invalid:1") // As by a call that failed before it wrote the directory.
		requireAdded("g.invalid:1", "meta-7")
		requireAdded("h.invalid:1", "meta-8")
		_, err = addMeta(directory, "e.invalid:1")
		require.ErrorIs(t, err, errcode.Exists)
	})
}
