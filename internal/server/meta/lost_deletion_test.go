package meta_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestRecoveryCancelsDelayedDeletions(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const deletionDelay = 2 * time.Minute // It outlasts the recovery.
	options := simcluster.Options{MetaCount: 3, StorageCount: 3, ConfigureStorage: func(config *storage.Config) { config.DeletionDelay = deletionDelay }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		s := newRecoveryScenario(t, cluster, 0)
		s.connect()
		s.writeFile("file")
		oldFiles := maps.Clone(s.files)
		time.Sleep(10 * time.Second)
		cluster.Meta[0].Crash()
		s.writeFile("file")
		time.Sleep(10 * time.Second)
		cluster.Meta[1].Crash()
		cluster.Meta[2].Crash()
		s.forceRejoin(cluster.Meta[1:])
		time.Sleep(2 * deletionDelay)
		report := s.runFsck()
		require.Zero(t, report.UnreadableBlockCount+report.UnderReplicatedBlockCount)
		s.requireFiles(s.volume, oldFiles)
	})
}
