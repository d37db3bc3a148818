package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestFsckNamesDamagedTrashEntry(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, host, volume := t.Context(), simulatedHost{cluster: cluster, name: "operator", directory: t.TempDir()}, cluster.OpenVolume("writer")
		clienttest.CreateInode(t, volume, format.RootID, "file", namespace.NewInode{Data: []byte("data")})
		require.NoError(t, volume.Unlink(ctx, format.RootID, "file"))
		time.Sleep(20 * time.Second)
		emptyStorageServers(cluster)
		output, err := host.runCommand(ctx, "fsck")
		require.ErrorIs(t, err, errcode.Corrupt)
		require.Contains(t, output, "damaged trash entry: default:1 ")
		require.NotContains(t, output, "have no name")

		require.NoError(t, volume.PurgeTrashRecords(ctx, []uint64{1}))
		time.Sleep(20 * time.Second)
		output, err = host.runCommand(ctx, "fsck")
		require.NoError(t, err, output)
	})
}
