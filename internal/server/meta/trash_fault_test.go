package meta_test

import (
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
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

// The survivor has missed a restore and an append, after which the storage servers have deleted the entry's block.
func TestTrashListMarksBlocksThatRecoveryLost(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 3, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, s := t.Context(), newRecoveryScenario(t, cluster, 0)
		s.connect()
		for _, name := range []string{"appended", "purged", "intact"} {
			_, err := s.volume.Create(ctx, format.RootID, name, namespace.NewInode{Data: []byte(name)})
			require.NoError(t, err)
			require.NoError(t, s.volume.Unlink(ctx, format.RootID, name))
		}
		time.Sleep(time.Minute)
		cluster.Meta[0].Crash()
		records, err := s.volume.ListTrash(ctx, 0, math.MaxUint64)
		require.NoError(t, err)
		require.NoError(t, s.volume.RestoreTrashRecord(ctx, records[0], format.RootID, "appended"))
		_, err = s.volume.Append(ctx, records[0].Info.ID, []byte("more"))
		require.NoError(t, err)
		require.NoError(t, s.volume.PurgeTrashRecords(ctx, []uint64{records[1].ID}))
		time.Sleep(time.Minute)
		cluster.Meta[1].Crash()
		cluster.Meta[2].Crash()
		s.forceRejoin(cluster.Meta[1:])
		time.Sleep(time.Minute)

		volume, err := vfs.NewClient(s.admin, simcluster.VolumeName).Volume(ctx, simcluster.VolumeName)
		require.NoError(t, err)
		listMarks := func(getMark func(vfs.TrashEntry) bool) map[string]bool {
			entries, err := volume.ListTrash(ctx)
			require.NoError(t, err)
			marks := map[string]bool{}
			for _, entry := range entries {
				marks[entry.Path] = getMark(entry)
			}
			return marks
		}
		isUnchecked := func(entry vfs.TrashEntry) bool { return entry.AreContentsUnchecked }
		require.Equal(t, map[string]bool{"/appended": true, "/purged": true, "/intact": false}, listMarks(func(entry vfs.TrashEntry) bool { return entry.AreContentsLost }))
		require.Equal(t, map[string]bool{"/appended": false, "/purged": false, "/intact": false}, listMarks(isUnchecked))
		for _, node := range cluster.Storage {
			node.Crash()
		}
		require.Equal(t, map[string]bool{"/appended": true, "/purged": true, "/intact": true}, listMarks(isUnchecked))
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
