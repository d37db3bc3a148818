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
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestOverwriteKeepsOldContentsInTrash(t *testing.T) {
	t.Parallel()
	// A simulated disk has no size, and a trash copy needs known space.
	options := simcluster.Options{ConfigureStorage: func(config *storage.Config) { config.CapacityBytes = 512 << 20 }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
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
	})
}
