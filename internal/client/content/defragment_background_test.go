package content_test

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

const pageSize = 64 * format.BlockSize

// commitCounts counts the commit requests that reach the metadata server.
type commitCounts struct{ writes, merges atomic.Int64 }

func runCountingCommits(t *testing.T, test func(*testing.T, *simcluster.Cluster, *commitCounts)) {
	var counts commitCounts
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if commit, ok := request.(*wire.CommitRequest); ok && commit.Reseal {
			counts.merges.Add(1)
		} else if ok {
			counts.writes.Add(1)
		}
	}
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3, Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
		test(t, cluster, &counts)
	})
}

// writeOddBlocks adds two extents with each of writeCount writes, and returns the new model.
func writeOddBlocks(t *testing.T, volume *client.Volume, file format.FileID, model []byte, writeCount int) []byte {
	for index := range writeCount {
		data, offset := clienttest.NewRandomBytes(uint64(index), 10), (2*index+1)*format.BlockSize
		require.NoError(t, volume.WriteAt(t.Context(), file, data, int64(offset)))
		model = clienttest.WriteModel(model, data, offset)
	}
	return model
}

func TestLastWriterMergesEachPageOfALogOnce(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runCountingCommits(t, func(t *testing.T, cluster *simcluster.Cluster, counts *commitCounts) {
		const pageCount = 3
		volumes := make([]*client.Volume, 40)
		for index := range volumes {
			volumes[index] = cluster.OpenVolume(fmt.Sprint("appender", index))
		}
		file, model := clienttest.CreateFile(t, volumes[0], nil), clienttest.NewRandomBytes(1, pageCount*pageSize+100)
		for index := 0; index*3000 < len(model); index++ {
			_, err := volumes[index%len(volumes)].Append(t.Context(), file, model[index*3000:min((index+1)*3000, len(model))])
			require.NoError(t, err)
			time.Sleep(2 * time.Second) // The first writers of a page become due while it is still being filled.
		}
		before, err := volumes[0].Stat(t.Context(), file)
		require.NoError(t, err)
		time.Sleep(2 * time.Minute)

		require.EqualValues(t, pageCount, counts.merges.Load())
		reader := cluster.OpenVolume("reader")
		after, err := reader.Stat(t.Context(), file)
		require.NoError(t, err)
		require.Equal(t, before.Generation+1, after.Generation, "the merge of the last page")
		after.Generation = before.Generation
		require.Equal(t, before, after)
		require.True(t, bytes.Equal(model, clienttest.ReadFile(t, reader, file)))
		removedCount, err := reader.Defragment(t.Context(), file)
		require.NoError(t, err)
		require.Zero(t, removedCount)
	})
}

func TestOnlyColdFragmentedPagesAreMerged(t *testing.T) {
	runCountingCommits(t, func(t *testing.T, cluster *simcluster.Cluster, counts *commitCounts) {
		volume, model := cluster.OpenVolume("writer"), clienttest.NewRandomBytes(1, pageSize)
		file := clienttest.CreateFile(t, volume, model)
		model = writeOddBlocks(t, volume, file, model, 7)
		time.Sleep(2 * time.Minute)
		require.Zero(t, counts.merges.Load(), "15 extents")

		disabled, err := cluster.Dial("disabled", func(config *client.Config) { config.DefragmentDelay = -1 }).OpenVolume(t.Context(), simcluster.VolumeName)
		require.NoError(t, err)
		model = writeOddBlocks(t, volume, file, model, 8)
		model = writeOddBlocks(t, disabled, file, model, 1)
		time.Sleep(2 * time.Minute)
		require.Zero(t, counts.merges.Load(), "the last writer does not merge")

		for range 3 {
			model = writeOddBlocks(t, volume, file, model, 1)
			time.Sleep(50 * time.Second)
		}
		require.Zero(t, counts.merges.Load(), "the page is in use")
		time.Sleep(20 * time.Second)
		require.EqualValues(t, 1, counts.merges.Load())

		counts.writes.Store(0)
		model = writeOddBlocks(t, volume, file, model, 1)
		require.EqualValues(t, 1, counts.writes.Load(), "a cached block must not conflict after the merge")
		require.True(t, bytes.Equal(model, clienttest.ReadFile(t, disabled, file)))
	})
}

func TestMergesStayWithinTheBandwidthLimit(t *testing.T) {
	runCountingCommits(t, func(t *testing.T, cluster *simcluster.Cluster, counts *commitCounts) {
		const pageCount, pagesPerSecond = 24, 16
		volume := cluster.OpenVolume("writer")
		file, start := clienttest.CreateFile(t, volume, make([]byte, pageCount*pageSize)), time.Now()
		for page := range int64(pageCount) {
			var batch content.Batch
			for index := range int64(8) {
				batch = append(batch, content.NewWrite([]byte{1}, page*pageSize+(2*index+1)*format.BlockSize))
			}
			require.NoError(t, volume.Commit(t.Context(), file, batch))
		}
		time.Sleep(time.Until(start.Add(time.Minute + time.Second)))
		require.LessOrEqual(t, counts.merges.Load(), int64(pagesPerSecond+1))
		time.Sleep(time.Minute)
		require.EqualValues(t, pageCount, counts.merges.Load())
	})
}

func TestMergeIsRetriedAfterAnOutage(t *testing.T) {
	runCountingCommits(t, func(t *testing.T, cluster *simcluster.Cluster, counts *commitCounts) {
		volume, model := cluster.OpenVolume("writer"), clienttest.NewRandomBytes(1, pageSize)
		file := clienttest.CreateFile(t, volume, model)
		model = writeOddBlocks(t, volume, file, model, 8)
		cluster.Net.Pause(cluster.Meta[0].Name)
		time.Sleep(100 * time.Second)
		cluster.Net.Resume(cluster.Meta[0].Name)
		require.Zero(t, counts.merges.Load())
		time.Sleep(5 * time.Minute)
		require.EqualValues(t, 1, counts.merges.Load())
		require.True(t, bytes.Equal(model, clienttest.ReadFile(t, volume, file)))
	})
}
