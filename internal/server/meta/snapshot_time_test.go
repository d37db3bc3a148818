package meta_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// The shard has no quorum for outageDuration. With one shard, no freeze ends before its cut.
func TestSnapshotTimeIsNearCutAfterShardOutage(t *testing.T) {
	const outageDuration = 24 * time.Second
	options := simcluster.Options{MetaCount: 4, ConfigureMeta: func(config *meta.Config) { config.ShardCount, config.ReplicaCount = 1, 3 }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		volume, err := cluster.Dial("creator", func(config *client.Config) { config.Timeout = 2 * time.Minute }).OpenVolume(t.Context(), simcluster.VolumeName)
		require.NoError(t, err)
		for index := range 4 { // The end of an outage can itself fail the attempt.
			time.Sleep(10 * time.Second) // The preferred leaders take over.
			cluster.Net.Isolate("meta3")
			cluster.Net.Isolate("meta4")
			time.Sleep(3 * time.Second)
			recoveryTime := time.Now().Add(outageDuration)
			time.AfterFunc(outageDuration, cluster.Net.Heal)
			info, err := volume.CreateSnapshot(t.Context(), fmt.Sprint("snapshot", index))
			require.NoError(t, err)
			require.LessOrEqual(t, recoveryTime.Sub(time.Unix(0, info.TimeNs)), 11*time.Second)
		}
	})
}
