package meta_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// runWithSlowVoter crashes a minority, so that every quorum includes the one server with syncDelay. changeFiles commits
// in each shard, with the clients' default timeout.
func runWithSlowVoter(t *testing.T, serverCount int, syncDelay time.Duration, test func(t *testing.T, changeFiles func(require.TestingT))) {
	const shardCount = 2
	options := simcluster.Options{MetaCount: serverCount, ConfigureMeta: func(config *meta.Config) { config.ShardCount, config.ReplicaCount = shardCount, uint32(serverCount) }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		volume := cluster.OpenVolume("client")
		files := createNumberedFiles(t, volume, 32, shardCount)
		newOperator(t, cluster).waitForStatus((*wire.ClusterStatus).GetHealthy)
		time.Sleep(10 * time.Second) // The preferred leaders take over.
		cluster.Meta[serverCount/2].SetSyncDelay(syncDelay)
		time.Sleep(2 * time.Second)
		for _, node := range cluster.Meta[:serverCount/2] {
			node.Crash()
		}
		size := int64(100)
		test(t, func(checker require.TestingT) {
			size++
			for shard, file := range files {
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				err := volume.Truncate(ctx, file, size)
				cancel()
				require.NoError(checker, err, "shard %d", shard)
			}
		})
	})
}

func TestElectionWaitsForVoterWithSlowDisk(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, testCase := range []struct {
		serverCount int
		syncDelay   time.Duration
	}{
		{3, 700 * time.Millisecond}, {3, 1500 * time.Millisecond}, {3, 3 * time.Second}, {3, 4 * time.Second},
		{5, 700 * time.Millisecond}, {5, time.Second}, {5, 3 * time.Second}, {5, 4 * time.Second},
	} {
		t.Run(fmt.Sprint(testCase.serverCount, "/", testCase.syncDelay), func(t *testing.T) {
			t.Parallel()
			runWithSlowVoter(t, testCase.serverCount, testCase.syncDelay, func(t *testing.T, changeFiles func(require.TestingT)) {
				for range 10 {
					changeFiles(t)
				}
			})
		})
	}
}

// The vote, the term's first entry and the commit each wait for up to two syncs.
func TestElectionWaitsForVoterWithVerySlowDisk(t *testing.T) {
	runWithSlowVoter(t, 5, 12*time.Second, func(t *testing.T, changeFiles func(require.TestingT)) {
		knownbug.ExpectFailure(t, "order3", changeFiles)
	})
}
