package meta_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// The quorum of another shard is lost for a minute, while one client keeps overwriting the file's last block.
func TestGrowthWaitsForShareDuringOverwrites(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const fileCount, limit, downShard, otherShard = 150, 1000, 4, 8
	const growthBytes, timeout = (limit - fileCount - 10) * format.BlockSize, 10 * time.Second
	for _, scenario := range []struct {
		name        string
		clientCount int
		isAppend    bool
		timeout     time.Duration
	}{
		{"an append without a timeout", 1, true, -1},
		{"an extending write", 1, false, timeout},
		{"many appends", 12, true, timeout},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			simcluster.Run(t, spreadOptions, func(t *testing.T, cluster *simcluster.Cluster) {
				ctx, f := t.Context(), newQuotaFixture(t, cluster, 0)
				file := createNumberedFiles(t, f.Volume, fileCount, 8)[otherShard]
				f.setLimit(limit)
				require.NoError(t, f.Truncate(ctx, file, format.BlockSize+100))
				var volumes []*client.Volume
				for index := range scenario.clientCount {
					volume, err := cluster.Dial(fmt.Sprint("client", index), func(config *client.Config) { config.Timeout = scenario.timeout }).OpenVolume(ctx, simcluster.VolumeName)
					require.NoError(t, err)
					volumes = append(volumes, volume)
				}
				for _, node := range newOperator(t, cluster).listGroupServers(cluster, downShard)[:2] {
					cluster.Net.Isolate(node.Name)
				}
				time.Sleep(5 * time.Second)
				results := make(chan error, len(volumes))
				for _, volume := range volumes {
					go func() {
						if !scenario.isAppend {
							results <- volume.WriteAt(ctx, file, make([]byte, growthBytes), format.BlockSize+1)
							return
						}
						_, err := volume.Append(ctx, file, make([]byte, growthBytes))
						results <- err
					}()
				}
				overwriteFor := func(duration time.Duration) {
					for start := time.Now(); time.Since(start) < duration && len(results) < len(volumes); time.Sleep(200 * time.Millisecond) {
						require.NoError(t, f.WriteAt(ctx, file, []byte("x"), format.BlockSize))
					}
				}
				if scenario.timeout > 0 {
					overwriteFor(3 * timeout)
					require.Len(t, results, len(volumes))
					for range volumes {
						require.Error(t, <-results)
					}
					return
				}
				overwriteFor(time.Minute)
				require.Empty(t, results)
				cluster.Net.Heal()
				overwriteFor(10 * time.Second)
				require.Len(t, results, 1)
				require.NoError(t, <-results)
			})
		})
	}
}
