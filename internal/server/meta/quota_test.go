package meta_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

type quotaFixture struct {
	*client.Volume
	t    *testing.T
	meta *metaclient.Client
	id   uint64
}

func newQuotaFixture(t *testing.T, cluster *simcluster.Cluster, limitBlocks uint64) *quotaFixture {
	f := &quotaFixture{Volume: cluster.OpenVolume("writer"), t: t, meta: cluster.Dial("operator", nil).Meta()}
	volume, err := metaclient.Call(t.Context(), f.meta, format.ClusterGroup, wire.GetVolume, &wire.GetVolumeRequest{Name: simcluster.VolumeName})
	require.NoError(t, err)
	f.id = volume.Id
	f.setLimit(limitBlocks)
	return f
}

func (f *quotaFixture) setLimit(limitBlocks uint64) {
	_, err := metaclient.Call(f.t.Context(), f.meta, format.ClusterGroup, wire.SetQuota, &wire.Quota{Volume: f.id, LimitBlocks: limitBlocks})
	require.NoError(f.t, err)
	time.Sleep(time.Second)
}

func (f *quotaFixture) getUsedBlocks() uint64 {
	quota, err := metaclient.Call(f.t.Context(), f.meta, format.ClusterGroup, wire.GetQuota, &wire.Quota{Volume: f.id})
	require.NoError(f.t, err)
	return quota.UsedBlocks
}

func (f *quotaFixture) createFiles(count int) (files []format.FileID) {
	for index := range count {
		info, err := f.Create(f.t.Context(), format.RootID, fmt.Sprint(index), namespace.NewInode{})
		require.NoError(f.t, err)
		files = append(files, info.ID)
	}
	return files
}

func TestQuotaRefusesOnlyGrowth(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, checkQuotaRefusesOnlyGrowth)
}

func checkQuotaRefusesOnlyGrowth(t *testing.T, cluster *simcluster.Cluster) {
	ctx, f := t.Context(), newQuotaFixture(t, cluster, 20)
	files := f.createFiles(10)
	time.Sleep(time.Second)
	require.ErrorIs(t, f.Truncate(ctx, files[0], 11*format.BlockSize), errcode.NoSpace)
	require.NoError(t, f.Truncate(ctx, files[0], 10*format.BlockSize))
	require.EqualValues(t, 20, f.getUsedBlocks())
	time.Sleep(time.Second)
	for _, file := range files {
		_, err := f.Append(ctx, file, make([]byte, format.BlockSize))
		require.ErrorIs(t, err, errcode.NoSpace)
	}
	_, err := f.Create(ctx, format.RootID, "new", namespace.NewInode{})
	require.ErrorIs(t, err, errcode.NoSpace)

	f.setLimit(1)
	require.NoError(t, f.WriteAt(ctx, files[0], make([]byte, 5000), 100))
	_, err = f.Append(ctx, files[1], []byte("within the edge block"))
	require.NoError(t, err)
	require.NoError(t, f.Truncate(ctx, files[0], 4*format.BlockSize))
	require.EqualValues(t, 14, f.getUsedBlocks())
	for index := range files {
		require.NoError(t, f.Unlink(ctx, format.RootID, fmt.Sprint(index)))
	}
	time.Sleep(20 * time.Second)
	require.Zero(t, f.getUsedBlocks())

	f.setLimit(0)
	require.NoError(t, f.Truncate(ctx, f.createFiles(1)[0], 1<<40))
}

func TestConcurrentAppendsFillQuotaExactly(t *testing.T) {
	const limit, writerCount = 200, 8
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		f := newQuotaFixture(t, cluster, limit)
		cluster.Net.SetFaults(simnet.Faults{MinDelay: time.Millisecond, MaxDelay: 2 * time.Millisecond})
		var writers sync.WaitGroup
		var appendCount atomic.Uint64
		for _, file := range f.createFiles(writerCount) {
			writers.Go(func() {
				for range limit {
					if _, err := f.Append(t.Context(), file, make([]byte, format.BlockSize)); err != nil {
						assert.ErrorIs(t, err, errcode.NoSpace)
						return
					}
					appendCount.Add(1)
				}
			})
		}
		writers.Wait()
		used := f.getUsedBlocks()
		require.Equal(t, writerCount+appendCount.Load(), used)
		require.EqualValues(t, limit, used)
	})
}

// A combined commit that grows the file is refused as a whole, which must neither fail nor starve a truncate in it.
func TestTruncateSucceedsAmongRefusedAppends(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, f := t.Context(), newQuotaFixture(t, cluster, 0)
		file := f.createFiles(1)[0]
		require.NoError(t, f.Truncate(ctx, file, 20*format.BlockSize))
		f.setLimit(1)
		cluster.Net.SetFaults(simnet.Faults{MinDelay: time.Millisecond, MaxDelay: 2 * time.Millisecond})
		var appenders sync.WaitGroup
		var isDone atomic.Bool
		defer appenders.Wait()
		defer isDone.Store(true)
		for index := range 4 {
			volume := cluster.OpenVolume(fmt.Sprint("appender", index))
			appenders.Go(func() {
				for !isDone.Load() {
					if _, err := volume.Append(ctx, file, make([]byte, 2*format.BlockSize)); err != nil {
						assert.ErrorIs(t, err, errcode.NoSpace)
					}
				}
			})
		}
		for blockCount := int64(19); blockCount > 10; blockCount-- {
			start := time.Now()
			require.NoError(t, f.Truncate(ctx, file, blockCount*format.BlockSize))
			require.Less(t, time.Since(start), 2*time.Second)
		}
	})
}

func TestConcurrentExtensionsStayWithinQuota(t *testing.T) {
	checkConcurrentExtensions(t, simcluster.Options{}, func(t *testing.T, extendedCount int64) { require.EqualValues(t, 1, extendedCount) })
}

// checkConcurrentExtensions passes the number of extensions that succeeded, of which only one fits the quota, to check.
func checkConcurrentExtensions(t *testing.T, options simcluster.Options, check func(t *testing.T, extendedCount int64)) {
	options.ConfigureMeta = func(config *meta.Config) { config.ShardCount = 4 }
	runSnapshotTest(t, options, func(t *testing.T, f snapshotFixture) {
		const limitBlocks, fileCount = 1000, 32
		_, err := session.CallCluster(t.Context(), f.administrator.Client, wire.SetQuota, &wire.Quota{Volume: f.volumeID, LimitBlocks: limitBlocks})
		require.NoError(t, err)
		for _, node := range f.Meta {
			node.SetSyncDelay(10 * time.Millisecond)
		}
		var extendedCount atomic.Int64
		var writers sync.WaitGroup
		startTime := time.Now().Add(10 * time.Second)
		for index := range fileCount {
			file, err := f.volume.Create(t.Context(), format.RootID, fmt.Sprint(index), namespace.NewInode{})
			require.NoError(t, err)
			writers.Go(func() {
				time.Sleep(time.Until(startTime))
				if err := f.volume.Truncate(t.Context(), file.ID, 900*format.BlockSize); err == nil {
					extendedCount.Add(1)
				} else {
					assert.ErrorIs(t, err, errcode.NoSpace)
				}
			})
		}
		writers.Wait()
		check(t, extendedCount.Load())
	})
}

func TestQuotaIsExactAcrossLeaderChanges(t *testing.T) {
	const limit, writerCount = 400, 8
	simcluster.Run(t, simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.ShardCount = 4 }}, func(t *testing.T, cluster *simcluster.Cluster) {
		f := newQuotaFixture(t, cluster, limit)
		var writers sync.WaitGroup
		for _, file := range f.createFiles(writerCount) {
			writers.Go(func() {
				var err error
				for ; err == nil; time.Sleep(200 * time.Millisecond) {
					_, err = f.Append(t.Context(), file, make([]byte, format.BlockSize))
				}
				assert.ErrorIs(t, err, errcode.NoSpace)
			})
		}
		for index := range 6 {
			cluster.Net.Isolate(cluster.Meta[index%len(cluster.Meta)].Name)
			time.Sleep(3 * time.Second)
			cluster.Net.Heal()
			time.Sleep(time.Second)
		}
		writers.Wait()
		require.EqualValues(t, limit, f.getUsedBlocks())
	})
}

func TestShardWithoutQuorumWithholdsOnlyItsShare(t *testing.T) {
	const fileCount, limit, downShard, otherShard = 150, 1000, 4, 8
	simcluster.Run(t, spreadOptions, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, f := t.Context(), newQuotaFixture(t, cluster, 0)
		file, other := createNumberedFiles(t, f.Volume, fileCount, 8)[otherShard], cluster.OpenVolume("other")
		f.setLimit(limit)
		require.NoError(t, f.Truncate(ctx, file, format.BlockSize))
		for _, node := range newOperator(t, cluster).listGroupServers(cluster, downShard)[:2] {
			cluster.Net.Isolate(node.Name)
		}
		time.Sleep(5 * time.Second)
		require.NoError(t, f.Truncate(ctx, file, 700*format.BlockSize))

		extended := make(chan error, 1)
		go func() { extended <- f.Truncate(ctx, file, (limit-fileCount)*format.BlockSize) }()
		time.Sleep(2 * time.Second)
		require.NoError(t, other.Truncate(ctx, file, 600*format.BlockSize))
		require.NoError(t, other.WriteAt(ctx, file, []byte("overwrite"), 0))
		require.Empty(t, extended)
		cluster.Net.Heal()
		require.NoError(t, <-extended)
		require.EqualValues(t, limit, f.getUsedBlocks())
	})
}
