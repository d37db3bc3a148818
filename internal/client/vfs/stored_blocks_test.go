package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestStoredBlockCountOmitsBlocksOfSnapshots(t *testing.T) {
	runWithSimulatedVolume(t, func(t *testing.T, _ *simcluster.Cluster, volume *vfs.Volume) {
		require.NoError(t, volume.WriteFile(t.Context(), "/log", make([]byte, 1<<20), 0o644))
		createSnapshot(t, volume)
		require.NoError(t, volume.Truncate(t.Context(), "/log", 2*4096))
		requireBlockCount := func() {
			time.Sleep(5 * time.Second) // The sweep applies the truncate, or releases the snapshot's blocks.
			require.EqualValues(t, 3, requireStat(t, volume, "/log").Sys().(*vfs.Attributes).StoredBlockCount)
		}
		requireBlockCount()
		snapshots, err := volume.ListSnapshots(t.Context())
		require.NoError(t, err)
		require.NoError(t, volume.DeleteSnapshot(t.Context(), snapshots[0].Name))
		requireBlockCount()
	})
}
