package simulation

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// A writer that exits after its append ends its term as the combiner, which costs each waiting append one of its
// bounded attempts. Enough must remain for a failover.
func TestShortLivedAppendersSurviveFailovers(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const writerCount, failoverCount, record = 24, 6, "record"
	simcluster.Run(t, simcluster.Options{MetaCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, volume := t.Context(), cluster.OpenVolume("creator")
		file := createFile(t, volume, "log", nil)
		cluster.Net.SetFaults(baseNetwork)
		var (
			writers     sync.WaitGroup
			isEnding    atomic.Bool
			recordCount atomic.Int64
		)
		appendOnce := func(host string) error {
			connection := cluster.Dial(host, nil)
			defer connection.Close()
			volume, err := connection.OpenVolume(ctx, simcluster.VolumeName)
			if err != nil {
				return err
			}
			return getError(volume.Append(ctx, file, []byte(record)))
		}
		for index := range writerCount {
			writers.Go(func() {
				for run := 0; !isEnding.Load(); run++ {
					if assert.NoError(t, appendOnce(fmt.Sprint("writer", index, "-", run))) {
						recordCount.Add(1)
					}
				}
			})
		}
		for index := range failoverCount {
			time.Sleep(time.Second)
			node := cluster.Meta[index%len(cluster.Meta)]
			node.Crash()
			time.Sleep(2 * time.Second)
			node.Start()
		}
		isEnding.Store(true)
		writers.Wait()
		info, err := volume.StatContent(ctx, file)
		require.NoError(t, err)
		require.Equal(t, recordCount.Load()*int64(len(record)), info.Size)
	})
}
