package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestStoredBlockCountOmitsBlocksOfSnapshots(t *testing.T) {
	runWithSimulatedVolume(t, func(t *testing.T, _ *simcluster.Cluster, volume *vfs.Volume) {
		require.NoError(t, volume.WriteFile(t.Context(), "/log", make([]byte, 1<<20), 0o644))
		createSnapshot(t, volume)
		require.NoError(t, volume.Truncate(t.Context(), "/log", 1))
		time.Sleep(5 * time.Second) // The sweep applies the truncate.
		blockCount := requireStat(t, volume, "/log").Sys().(*vfs.Attributes).StoredBlockCount
		knownbug.ExpectFailure(t, "big1", func(t require.TestingT) { require.EqualValues(t, 1, blockCount) })
	})
}
