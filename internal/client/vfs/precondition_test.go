package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// createPreconditions returns the highest number of conditions, on absent files in /sources.
func createPreconditions(t *testing.T, volume *vfs.Volume) vfs.Preconditions {
	require.NoError(t, volume.Mkdir(t.Context(), "/sources", 0o755))
	require.NoError(t, volume.WriteFile(t.Context(), "/sources/present", nil, 0o644))
	expected := vfs.Preconditions{"/sources/present": requireStat(t, volume, "/sources/present")}
	for len(expected) < wire.MaxEntryConditions {
		expected[fmt.Sprint("/sources/", len(expected))] = nil
	}
	return expected
}

func TestEveryPreconditionKeepsItsAncestors(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, near, distant := t.Context(), openSimulatedVolume(t, cluster, "near"), openDistantVolume(t, cluster)
		expected := createPreconditions(t, near)
		require.NoError(t, near.WriteFile(ctx, "/staged", nil, 0o644))
		require.NoError(t, distant.RenameIfUnchanged(ctx, "/staged", "/published", expected))
		startTime := time.Now()
		require.NoError(t, distant.RenameIfUnchanged(ctx, "/published", "/staged", expected))
		duration := time.Since(startTime)

		result := startCall(func() error { return distant.RenameIfUnchanged(ctx, "/staged", "/published", expected) })
		time.Sleep(duration - 55*time.Millisecond) // The paths are resolved, and the rename is not sent.
		require.NoError(t, near.Rename(ctx, "/sources", "/withdrawn"))
		requireStat(t, near, "/staged")
		require.ErrorIs(t, <-result, errcode.Conflict)
	})
}

func TestPreconditionsWithoutRoomForAncestorsAreRefused(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, FeatureLevel: format.FeatureLevel3}, func(t *testing.T, cluster *simcluster.Cluster) {
		volume := openSimulatedVolume(t, cluster, "near")
		require.ErrorIs(t, volume.RemoveIfUnchanged(t.Context(), "/sources/present", createPreconditions(t, volume)), errcode.UnsupportedVersion)
		requireStat(t, volume, "/sources/present")
	})
}
