package meta_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestGrowthWithinQuotaNeedsOnlyItsShard(t *testing.T) {
	const fileCount, limit, downShard, otherShard = 150, 1000, 4, 8
	for name, scenario := range map[string]struct {
		isDivided  bool
		blockCount int64
	}{
		"first growth":  {blockCount: 2},
		"other's share": {isDivided: true, blockCount: limit - fileCount},
	} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, spreadOptions, func(t *testing.T, cluster *simcluster.Cluster) {
				ctx, f := t.Context(), newQuotaFixture(t, cluster, 0)
				file := createNumberedFiles(t, f.Volume, fileCount, 8)[otherShard]
				if f.setLimit(limit); scenario.isDivided {
					require.NoError(t, f.Truncate(ctx, file, format.BlockSize))
				}
				for _, node := range newOperator(t, cluster).listGroupServers(cluster, downShard)[:2] {
					cluster.Net.Isolate(node.Name)
				}
				require.NoError(t, f.WriteAt(ctx, file, []byte("no growth"), 0))
				extended := make(chan error, 1)
				go func() { extended <- f.Truncate(ctx, file, scenario.blockCount*format.BlockSize) }()
				time.Sleep(4 * time.Second)
				knownbug.ExpectFailure(t, "known41-quorum", func(t require.TestingT) { require.NotEmpty(t, extended) })
				cluster.Net.Heal()
				require.NoError(t, <-extended)
			})
		})
	}
}

func TestAppendThatWaitsForShareTimesOutDespiteOverwrites(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const fileCount, limit, downShard, otherShard = 150, 1000, 4, 8
	const timeout = 10 * time.Second
	for _, hasOverwrites := range []bool{false, true} {
		simcluster.Run(t, spreadOptions, func(t *testing.T, cluster *simcluster.Cluster) {
			ctx, f := t.Context(), newQuotaFixture(t, cluster, 0)
			file := createNumberedFiles(t, f.Volume, fileCount, 8)[otherShard]
			f.setLimit(limit)
			require.NoError(t, f.Truncate(ctx, file, format.BlockSize+100))
			appender, err := cluster.Dial("appender", func(config *client.Config) { config.Timeout = timeout }).OpenVolume(ctx, simcluster.VolumeName)
			require.NoError(t, err)
			for _, node := range newOperator(t, cluster).listGroupServers(cluster, downShard)[:2] {
				cluster.Net.Isolate(node.Name)
			}
			time.Sleep(5 * time.Second)
			startTime, appended := time.Now(), make(chan error, 1)
			go func() {
				_, err := appender.Append(ctx, file, make([]byte, (limit-fileCount-10)*format.BlockSize))
				appended <- err
			}()
			for len(appended) == 0 {
				if time.Sleep(200 * time.Millisecond); hasOverwrites {
					require.NoError(t, f.WriteAt(ctx, file, []byte("x"), format.BlockSize))
				}
			}
			require.Error(t, <-appended)
			require.Less(t, time.Since(startTime), 2*timeout)
		})
	}
}
