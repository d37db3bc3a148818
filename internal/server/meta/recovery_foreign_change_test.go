package meta_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestLossOfOwnCommitIsAForeignChange(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		ctx, id := s.Context(), s.createInOtherShard(simcluster.VolumeName, "file", nil)
		batch := content.Batch{content.NewTruncate(0), content.NewWrite([]byte("data"), 0)} // It needs no block that the lost commit supersedes.
		require.NoError(s, s.volume.Commit(ctx, id, batch))
		s.isolateReplica()
		require.NoError(s, s.volume.Commit(ctx, id, batch))
		lost, err := s.volume.StatContent(ctx, id)
		require.NoError(s, err)
		s.loseMajority()
		time.Sleep(time.Minute)
		surviving, err := s.volume.StatContent(ctx, id)
		require.NoError(s, err)
		for range 3 { // The accepted commits take the file past the lost generation.
			require.ErrorIs(s, s.volume.CommitIfPrivate(ctx, id, batch, lost.Generation), content.ErrForeignChange)
			require.NoError(s, s.volume.CommitIfPrivate(ctx, id, batch, surviving.Generation))
		}
	})
}
