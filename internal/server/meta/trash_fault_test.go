package meta_test

import (
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// The name survives, and the contents' shard returns to the state in which they were trashed.
func TestRecoveryLeavesRestoredFileWritable(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		ctx, id := s.Context(), s.createInOtherShard(simcluster.VolumeName, "file", []byte("old"))
		require.NoError(s, s.volume.Unlink(ctx, format.RootID, "file"))
		time.Sleep(time.Minute)
		records, err := s.volume.ListTrash(ctx, 0, math.MaxUint64)
		require.NoError(s, err)
		s.isolateReplica()
		require.NoError(s, s.volume.RestoreTrashRecord(ctx, records[len(records)-1], format.RootID, "file"))
		s.loseMajority()
		time.Sleep(time.Minute)

		require.NoError(s, s.volume.WriteAt(ctx, id, []byte("new"), 0))
		s.requireFiles(s.volume, map[string][]byte{"file": []byte("new")})
	})
}

func TestTrashRestoresSurviveMetadataCrashes(t *testing.T) {
	const fileCount = 40
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, f := t.Context(), newQuotaFixture(t, cluster, fileCount)
		files := f.createFiles(fileCount)
		for _, node := range cluster.Meta {
			node.SetSyncDelay(2 * time.Millisecond)
		}
		for _, node := range cluster.Meta {
			for index := range files {
				require.NoError(t, f.Unlink(ctx, format.RootID, fmt.Sprint(index)))
			}
			time.Sleep(time.Minute)
			require.Zero(t, f.getUsedBlocks())
			records, err := f.ListTrash(ctx, 0, math.MaxUint64)
			require.NoError(t, err)
			var restores sync.WaitGroup
			for _, record := range records { // The crash finds them at different steps.
				restores.Go(func() { assert.NoError(t, f.RestoreTrashRecord(ctx, record, record.Parent, record.Name)) })
				time.Sleep(time.Millisecond)
			}
			node.Crash()
			restores.Wait()
			node.Start()

			require.EqualValues(t, fileCount, f.getUsedBlocks())
			summary, err := f.GetTrashSummary(ctx)
			require.NoError(t, err)
			require.Zero(t, summary.RecordCount+summary.BlockCount)
			for _, file := range files {
				require.NoError(t, f.WriteAt(ctx, file, []byte("data"), 0))
			}
		}
	})
}
