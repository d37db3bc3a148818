package meta_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// addShardWithFile makes the added shard the one that lags.
func (s *laggingShardScenario) addShardWithFile() {
	s.waitForStatus("the cluster is healthy", (*wire.ClusterStatus).GetHealthy)
	_, err := session.CallCluster(s.Context(), s.admin.Client, wire.ResizeMetadata, &wire.ResizeMetadataRequest{ShardCount: laggingShardCount + 1})
	require.NoError(s, err)
	time.Sleep(time.Minute)
	s.connect()
	for index := 0; s.contentShard.Load() <= laggingShardCount; index++ {
		s.writeFile(fmt.Sprint("file", index))
	}
}

func (s *laggingShardScenario) listDifferences(snapshotName string) (paths []string, err error) {
	volume, err := (*blindfs.Client)(vfs.NewClient(s.admin, simcluster.VolumeName)).Volume(s.Context(), "")
	require.NoError(s, err)
	snapshot, err := volume.OpenSnapshot(s.Context(), snapshotName)
	require.NoError(s, err)
	err = snapshot.Diff(s.Context(), volume, "/", func(difference blindfs.Difference) error {
		paths = append(paths, difference.Path)
		return nil
	})
	return paths, err
}

func (s *laggingShardScenario) writeBackup(baseName, snapshotName string) error {
	_, err := backup.Write(s.Context(), s.admin, backup.Source{VolumeName: simcluster.VolumeName, SnapshotName: snapshotName, BaseName: baseName}, io.Discard)
	return err
}

func TestSnapshotThatAShardHasLostIsReported(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, isShardAdded := range []bool{false, true} {
		t.Run(fmt.Sprint("added ", isShardAdded), func(t *testing.T) {
			runWithLaggingShard(t, func(s *laggingShardScenario) {
				s.createSnapshot(s.volume, "old")
				if isShardAdded {
					s.addShardWithFile()
				} else {
					s.createInOtherShard(simcluster.VolumeName, "file", []byte("data"))
				}
				s.isolateReplica()
				s.createSnapshot(s.volume, "lost")
				s.loseMajority()
				s.createSnapshot(s.volume, "new")

				require.ErrorIs(s, s.writeBackup("", "lost"), errcode.DataMissing)
				require.Error(s, s.writeBackup("old", "lost"))
				require.Error(s, s.writeBackup("lost", "new"))
				_, err := s.listDifferences("lost")
				require.Error(s, err)
				names, err := s.volume.ListIncompleteSnapshots(s.Context())
				require.NoError(s, err)
				require.Equal(s, []string{"lost"}, names)
			})
		})
	}
}

func TestSnapshotThatPredatesARecoveredShardIsIntact(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		s.createSnapshot(s.volume, "old")
		s.addShardWithFile()
		s.loseMajority()
		s.createSnapshot(s.volume, "new")
		paths, err := s.listDifferences("old")
		require.NoError(s, err)
		require.Len(s, paths, len(s.files))
		require.NoError(s, s.writeBackup("old", "new"))
	})
}

// A snapshot of feature level 1 has no shard count, so the added shard may have lost it.
func TestDiffOfSnapshotWithoutShardCountComparesTrees(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		require.NoError(s, findClusterLeader(s, s.cluster).CreateFirstSnapshotAtLevel1(s.Context(), s.fetchVolumeID(), "old"))
		info, err := s.admin.GetSnapshot(s.Context(), s.fetchVolumeID(), "old")
		require.NoError(s, err)
		require.Zero(s, info.ShardCount)
		s.addShardWithFile()
		s.loseMajority()
		paths, err := s.listDifferences("old")
		require.NoError(s, err)
		require.Len(s, paths, len(s.files))
	})
}
