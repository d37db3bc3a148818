package meta_test

import (
	"fmt"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// The first three servers lead the cluster group and the two shards. With seven, some follow the cluster group without a
// vote, so they never campaign and keep their leader however long it is silent.
func TestOneBrokenLinkFailsNoCall(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, layout := range []struct {
		serverCount, replicaCount int
		links                     [][2]int
	}{
		{3, 3, [][2]int{{0, 1}, {0, 2}, {1, 2}}},
		{5, 5, [][2]int{{0, 1}, {1, 2}}},
		{7, 3, [][2]int{{0, 3}}},
	} {
		for _, link := range layout.links {
			t.Run(fmt.Sprint(layout.serverCount, link), func(t *testing.T) {
				t.Parallel()
				options := simcluster.Options{MetaCount: layout.serverCount, StorageCount: 3, ConfigureMeta: func(config *meta.Config) {
					config.ShardCount, config.ReplicaCount = uint32(max(2, link[1])), uint32(layout.replicaCount)
				}}
				simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
					checkBrokenLink(t, cluster, link, uint32(max(2, link[1])))
				})
			})
		}
	}
}

func checkBrokenLink(t *testing.T, cluster *simcluster.Cluster, link [2]int, shardCount uint32) {
	const fileCount, limitBlocks = 24, 1000
	o, holder, f := newOperator(t, cluster), cluster.OpenVolume("holder"), newQuotaFixture(t, cluster, limitBlocks)
	files := createNumberedFiles(t, f.Volume, fileCount, shardCount)
	require.Len(t, files, int(shardCount))
	wholeFile := lock.Lock{Owner: 1, Mode: lock.Exclusive, Last: lock.MaxOffset}
	for _, file := range files {
		conflict, err := holder.SetLock(t.Context(), file, wholeFile)
		require.NoError(t, err)
		require.Nil(t, conflict)
	}
	o.waitForStatus((*wire.ClusterStatus).GetHealthy)
	time.Sleep(10 * time.Second) // The preferred leaders take over.

	cluster.Net.Partition([]string{cluster.Meta[link[0]].Name}, []string{cluster.Meta[link[1]].Name})
	cluster.Net.Isolate("holder")
	const maxCallDuration = 8 * time.Second
	for start, round := time.Now(), 0; time.Since(start) < 25*time.Second; round++ {
		for _, file := range files {
			callStart := time.Now()
			require.NoError(t, f.Truncate(t.Context(), file, int64(round)))
			_, err := f.SetAttributes(t.Context(), file, namespace.AttributeChange{Mode: new(fs.FileMode(0o600 + round%2))})
			require.NoError(t, err)
			require.Less(t, time.Since(callStart), maxCallDuration)
		}
		time.Sleep(time.Second)
	}

	for shard, file := range files {
		conflict, err := f.TestLock(t.Context(), file, wholeFile)
		require.NoError(t, err)
		require.Nil(t, conflict, "the lock of the isolated client in shard %d", shard)
	}
	for shard, file := range files {
		require.NoError(t, f.Truncate(t.Context(), file, (limitBlocks-fileCount)*format.BlockSize))
		time.Sleep(2 * time.Second)
		require.ErrorIs(t, f.Truncate(t.Context(), files[shard%shardCount+1], 10*format.BlockSize), errcode.NoSpace)
		require.NoError(t, f.Truncate(t.Context(), file, 0))
		time.Sleep(2 * time.Second)
	}
	require.NoError(t, o.RotateKey(t.Context(), simcluster.VolumeName), "every shard must apply the new key epoch")
}
