package meta_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestQuotaIsDividedOverSlowLinks(t *testing.T) {
	const fileCount, limit = 4, 1000
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.ShardCount = 4 }}
	runWithSlowRoundTrips(t, options, func(t *testing.T, cluster *simcluster.Cluster, roundTrip time.Duration) {
		ctx, f := t.Context(), newQuotaFixture(t, cluster, 0)
		files := f.createFiles(fileCount)
		time.Sleep(30 * time.Second) // The leaders spread over the servers.
		setRoundTrip(cluster, cluster.Meta[2], roundTrip)
		time.Sleep(10 * time.Second)
		f.setLimit(limit)
		time.Sleep(5 * time.Second)
		require.NoError(t, f.Truncate(ctx, files[0], format.BlockSize))
		require.NoError(t, f.Truncate(ctx, files[1], (limit-fileCount-1)*format.BlockSize))
		require.ErrorIs(t, f.Truncate(ctx, files[2], format.BlockSize), errcode.NoSpace)
	})
}

func TestGrowthNearQuotaDoesNotStarve(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const writerCount, limit = 150, 1 << 21
	simcluster.Run(t, simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.ShardCount = 16 }}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, f := t.Context(), newQuotaFixture(t, cluster, limit)
		files := f.createFiles(writerCount)
		cluster.Net.SetFaults(simnet.Faults{MinDelay: 2 * time.Millisecond, MaxDelay: 10 * time.Millisecond})
		var writers sync.WaitGroup
		var refusalCount atomic.Int64
		deadline := time.Now().Add(8 * time.Second)
		for index, file := range files {
			writers.Go(func() {
				random := rand.New(rand.NewPCG(1, uint64(index)))
				for blockCount := int64(0); time.Now().Before(deadline); time.Sleep(time.Duration(random.Int64N(int64(time.Second)))) {
					nextCount := []int64{blockCount + 1, blockCount + 2, blockCount + random.Int64N(limit/4>>random.IntN(6)), random.Int64N(blockCount + 1)}[random.IntN(4)]
					startTime := time.Now()
					if err := f.Truncate(ctx, file, nextCount*format.BlockSize); errors.Is(err, errcode.NoSpace) {
						refusalCount.Add(1)
					} else if blockCount = nextCount; !assert.NoError(t, err) {
						return
					}
					assert.Less(t, time.Since(startTime), 3*time.Second)
				}
			})
		}
		writers.Wait()
		require.Positive(t, refusalCount.Load())
		require.LessOrEqual(t, f.getUsedBlocks(), uint64(limit))
	})
}

// startAppenders appends one block after another to a file, from each of count clients, until stop is called.
func startAppenders(t *testing.T, cluster *simcluster.Cluster, file format.FileID, count int, observe func(offset int64, err error)) (stop func()) {
	var appenders sync.WaitGroup
	var isStopped atomic.Bool
	for index := range count {
		volume := cluster.OpenVolume(fmt.Sprint("appender", index))
		appenders.Go(func() {
			for !isStopped.Load() {
				observe(volume.Append(t.Context(), file, make([]byte, format.BlockSize)))
			}
		})
	}
	return func() {
		isStopped.Store(true)
		appenders.Wait()
	}
}

func TestTruncateOvertakesAppendsThatWaitForShare(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const fileCount, limit, downShard, otherShard = 150, 1000, 4, 8
	for _, appenderCount := range []int{2, 8} {
		t.Run(fmt.Sprint(appenderCount, " appenders"), func(t *testing.T) {
			simcluster.Run(t, spreadOptions, func(t *testing.T, cluster *simcluster.Cluster) {
				ctx, f := t.Context(), newQuotaFixture(t, cluster, 0)
				file := createNumberedFiles(t, f.Volume, fileCount, 8)[otherShard]
				f.setLimit(limit)
				require.NoError(t, f.Truncate(ctx, file, format.BlockSize))
				for _, node := range newOperator(t, cluster).listGroupServers(cluster, downShard)[:2] {
					cluster.Net.Isolate(node.Name)
				}
				cluster.Net.SetFaults(simnet.Faults{MinDelay: time.Millisecond, MaxDelay: 2 * time.Millisecond})
				time.Sleep(5 * time.Second)
				require.NoError(t, f.Truncate(ctx, file, 700*format.BlockSize))
				var appendCount atomic.Int64
				defer startAppenders(t, cluster, file, appenderCount, func(_ int64, err error) {
					if assert.NoError(t, err) {
						appendCount.Add(1)
					}
				})()
				stalledCount := int64(-1)
				for ; stalledCount != appendCount.Load(); time.Sleep(4 * time.Second) {
					stalledCount = appendCount.Load()
				}
				startTime := time.Now()
				require.NoError(t, f.Truncate(ctx, file, 0))
				require.Less(t, time.Since(startTime), 6*time.Second)
				require.Eventually(t, func() bool { return appendCount.Load() > stalledCount+int64(appenderCount) }, 3*time.Second, 10*time.Millisecond)
			})
		})
	}
}

// Only the final length of a combined commit is checked, so no operation in it may see a larger one.
func TestAppendsThatRaceTruncatesStayWithinQuota(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const limit = 6
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		f := newQuotaFixture(t, cluster, limit)
		file := f.createFiles(1)[0]
		cluster.Net.SetFaults(simnet.Faults{MinDelay: time.Millisecond, MaxDelay: 2 * time.Millisecond})
		var appendCount atomic.Int64
		stop := startAppenders(t, cluster, file, 12, func(offset int64, err error) {
			if err == nil {
				appendCount.Add(1)
				assert.LessOrEqual(t, format.GetBlockCount(offset+format.BlockSize), uint64(limit))
			}
		})
		defer stop()
		for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); {
			require.NoError(t, f.Truncate(t.Context(), file, 0))
		}
		require.Greater(t, appendCount.Load(), int64(limit))
	})
}
