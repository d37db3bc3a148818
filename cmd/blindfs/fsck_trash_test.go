package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/content"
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

func TestFsckNamesDamagedTrashVersionAndNotItsFile(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, host, volume := t.Context(), simulatedHost{cluster: cluster, name: "operator", directory: t.TempDir()}, cluster.OpenVolume("owner")
		info, err := volume.Create(ctx, format.RootID, "brief", namespace.NewInode{Data: []byte("lost")})
		require.NoError(t, err)
		emptyStorageServers(cluster)
		for _, contents := range []string{"second", "third!"} {
			_, err := volume.AddTrashVersion(ctx, format.RootID, "brief", info.ID)
			require.NoError(t, err)
			require.NoError(t, volume.Commit(ctx, info.ID, content.Batch{content.NewTruncate(0), content.NewWrite([]byte(contents), 0)}))
		}
		output, err := host.runCommand(ctx, "fsck")
		require.ErrorIs(t, err, errcode.Corrupt)
		require.Contains(t, output, "damaged trash entry: default:1 ")
		require.NotContains(t, output, "default:2")
		require.NotContains(t, output, "/brief")

		require.NoError(t, volume.PurgeTrashRecords(ctx, []uint64{1}))
		time.Sleep(time.Minute)
		output, err = host.runCommand(ctx, "fsck")
		require.NoError(t, err, output)
	})
}
