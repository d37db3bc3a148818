package meta_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// Each creation takes about 16 s. With one shard, no freeze ends before its cut.
func TestConcurrentSnapshotsNeedOneAttemptDespiteSlowSyncs(t *testing.T) {
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.ShardCount = 1 }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		volume, err := cluster.Dial("client", func(config *client.Config) { config.Timeout = 2 * time.Minute }).OpenVolume(t.Context(), simcluster.VolumeName)
		require.NoError(t, err)
		time.Sleep(10 * time.Second) // The preferred leaders take over.
		for _, node := range cluster.Meta {
			node.SetSyncDelay(2700 * time.Millisecond)
			defer node.SetSyncDelay(0)
		}
		ids := make([]uint64, 2)
		var creations errgroup.Group
		for index := range ids {
			creations.Go(func() error {
				info, err := volume.CreateSnapshot(t.Context(), fmt.Sprint("snapshot", index))
				ids[index] = info.GetId()
				return err
			})
		}
		require.NoError(t, creations.Wait())
		require.ElementsMatch(t, []uint64{1, 2}, ids, "each attempt takes an ID")
	})
}
