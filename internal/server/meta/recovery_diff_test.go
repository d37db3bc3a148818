package meta_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
)

func TestDiffNamesIncompleteFile(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		require.NoError(s, s.openSDKVolume().WriteFile(s.Context(), "unchanged", []byte("data"), 0o644))
		s.createSnapshot(s.volume, "old")
		s.rotateLog([]byte("first"), 5)
		s.loseMajority()
		s.requireDamaged(s.volume, "log.1")
		volume := s.openSDKVolume()
		require.NoError(s, volume.WriteFile(s.Context(), "new", nil, 0o644))
		snapshot, err := volume.OpenSnapshot(s.Context(), "old")
		require.NoError(s, err)
		var paths []string
		require.NoError(s, snapshot.Diff(s.Context(), volume, "/", func(difference blindfs.Difference) error {
			paths = append(paths, difference.Path)
			return nil
		}))
		require.Equal(s, []string{"/log.1", "/new"}, paths)
	})
}
