package meta_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// The holder's record survives with its earlier lease, but the recovery loses the later one.
func TestRecoveryEndsReadLeases(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		early := s.createInOtherShard(simcluster.VolumeName, "early", []byte("old"))
		late := s.createInOtherShard(simcluster.VolumeName, "late", []byte("old"))
		require.Equal(s, format.GetFileShard(early, laggingShardCount), format.GetFileShard(late, laggingShardCount))
		holder, err := s.cluster.Dial("holder", nil).OpenVolume(s.Context(), simcluster.VolumeName)
		require.NoError(s, err)
		clienttest.EnableReadLeases(holder)
		requireContents := func(id format.FileID, expected string) {
			for range 5 {
				buffer := make([]byte, len(expected))
				_, err := holder.ReadAt(s.Context(), id, buffer, 0)
				require.NoError(s, err)
				require.Equal(s, expected, string(buffer))
				time.Sleep(time.Second)
			}
		}
		time.Sleep(time.Minute)
		requireContents(early, "old")
		s.isolateReplica()
		requireContents(late, "old")
		s.loseMajority()
		time.Sleep(time.Minute)

		require.NoError(s, s.openVolume(simcluster.VolumeName).WriteAt(s.Context(), late, []byte("new"), 0))
		requireContents(early, "old")
		requireContents(late, "new")
	})
}
