package smb_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestOverwriteKeepsOldContentsInTrash(t *testing.T) {
	t.Parallel()
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		alice, bob := startLaptop(t, cluster, "alice"), startLaptop(t, cluster, "bob")
		time.Sleep(10 * time.Second) // The cluster reaches its feature level.
		alice.writeFile("brief", "old")
		file, err := bob.Open(winfs.OpenRequest{Path: "brief", Access: readWrite, Disposition: winfs.OverwriteIf})
		require.NoError(t, err)
		require.NoError(t, file.Close())
		require.Empty(t, alice.readFile("brief"))

		volume := openVolume(t, dialWithoutTimeout(cluster, "restorer"))
		entries, err := volume.ListTrash(t.Context())
		require.NoError(t, err)
		require.Len(t, entries, 1)
		require.Equal(t, "/brief", entries[0].Path)
		_, err = volume.RestoreTrash(t.Context(), entries[0].ID, "/restored")
		require.NoError(t, err)
		require.Equal(t, "old", alice.readFile("restored"))
	})
}

func TestOverwriteSucceedsAtFullQuota(t *testing.T) {
	t.Parallel()
	options := simcluster.Options{ConfigureStorage: func(config *storage.Config) { config.CapacityBytes = 512 << 20 }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		alice, bob := startLaptop(t, cluster, "alice"), startLaptop(t, cluster, "bob")
		contents, administrator := strings.Repeat("x", 60*format.BlockSize), cluster.Dial("administrator", nil)
		alice.writeFile("brief", contents)
		volume, err := administrator.Client.OpenVolume(t.Context(), simcluster.VolumeName)
		require.NoError(t, err)
		time.Sleep(10 * time.Second) // The cluster reaches its feature level.
		quota, err := session.CallCluster(t.Context(), administrator.Client, wire.GetQuota, &wire.Quota{Volume: uint64(volume.ID)})
		require.NoError(t, err)
		_, err = session.CallCluster(t.Context(), administrator.Client, wire.SetQuota, &wire.Quota{Volume: uint64(volume.ID), LimitBlocks: quota.UsedBlocks})
		require.NoError(t, err)
		file, err := bob.Open(winfs.OpenRequest{Path: "brief", Access: readWrite, Disposition: winfs.OverwriteIf})
		require.NoError(t, err)
		edited := strings.ToUpper(contents)
		require.NoError(t, file.Write(0, []byte(edited)))
		require.NoError(t, file.Close())
		require.Equal(t, edited, alice.readFile("brief"))
		entries, err := openVolume(t, dialWithoutTimeout(cluster, "reader")).ListTrash(t.Context())
		require.NoError(t, err)
		require.Len(t, entries, 1)
	})
}

// The cluster has no room for both versions, and no other trash.
func TestOverwriteEvictsItsOldVersionForSpace(t *testing.T) {
	t.Parallel()
	longtest.SkipUnlessEnabled(t)
	options := simcluster.Options{MetaCount: 1, StorageCount: 3, ConfigureStorage: func(config *storage.Config) { config.CapacityBytes = 32 << 20 }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		const chunkCount, chunkSize = 18, 1 << 20
		alice := startLaptop(t, cluster, "alice")
		for _, letter := range []string{"o", "n"} {
			time.Sleep(20 * time.Second) // The storage servers learn that the trash is empty.
			file, err := alice.Open(winfs.OpenRequest{Path: "brief", Access: readWrite, Disposition: winfs.OverwriteIf})
			require.NoError(t, err)
			for index := range uint64(chunkCount) {
				require.NoError(t, file.Write(index*chunkSize, []byte(strings.Repeat(letter, chunkSize))))
			}
			require.NoError(t, file.Close())
		}
		volume := openVolume(t, dialWithoutTimeout(cluster, "reader"))
		contents, err := volume.ReadFile(t.Context(), "/brief")
		require.NoError(t, err)
		require.Equal(t, chunkCount*chunkSize, strings.Count(string(contents), "n"))
		entries, err := volume.ListTrash(t.Context())
		require.NoError(t, err)
		require.Empty(t, entries)
	})
}
