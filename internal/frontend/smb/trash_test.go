package smb_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestOverwriteKeepsOldContentsInTrash(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, alice, bob *laptop) {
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
