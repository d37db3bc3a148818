package acceptance

import (
	"context"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	metacontent "github.com/blindfs/blindfs/internal/server/meta/content"
)

var hugeExtentCount = flag.Uint64("huge-extents", 10_000_000, "the number of extents in the file of BenchmarkHugeTruncate")

const (
	hugeFileSize    = 1 << 40
	smallFileSize   = 4 * format.BlockSize
	truncatedLength = 100
)

// BenchmarkHugeTruncate times one truncate of a 1 TiB file against those of small files in its shard, and
// then another client's writes to that shard during and after the sweep. Run it with -benchtime 1x -v.
func BenchmarkHugeTruncate(b *testing.B) {
	ctx, cluster := b.Context(), devclustertest.Start(b, devcluster.Options{Layout: deployment.Layout{ShardCount: 1}})
	loader, volume := devclustertest.OpenVolume(b, cluster), devclustertest.OpenVolume(b, cluster)
	createFile := func() format.FileID {
		info, err := loader.Create(ctx, format.RootID, format.NewFileID().String(), namespace.NewInode{Mode: 0o600, Data: make([]byte, smallFileSize)})
		require.NoError(b, err)
		return info.ID
	}
	timeTruncate := func(file format.FileID) time.Duration {
		start := time.Now()
		require.NoError(b, volume.Truncate(ctx, file, truncatedLength))
		return time.Since(start)
	}
	getStoredCount := func(file format.FileID) uint64 {
		info, err := loader.StatContent(ctx, file)
		require.NoError(b, err)
		return info.StoredBlockCount
	}
	written := createFile()
	// timeWrites logs the latency of small writes, which it repeats until isDone, checked every 100 ms.
	timeWrites := func(phase string, isDone func(elapsed time.Duration) bool) {
		var durations []time.Duration
		phaseStart := time.Now()
		for !isDone(time.Since(phaseStart)) {
			for deadline := time.Now().Add(100 * time.Millisecond); time.Now().Before(deadline); {
				start := time.Now()
				require.NoError(b, loader.WriteAt(ctx, written, []byte("data"), 1))
				durations = append(durations, time.Since(start))
			}
		}
		b.Logf("writes %s, for %v:", phase, time.Since(phaseStart))
		logPercentiles(b, durations)
	}
	hasRunEnough := func(elapsed time.Duration) bool { return elapsed > 5*time.Second }

	huge := createFile()
	require.NoError(b, loader.Truncate(ctx, huge, hugeFileSize))
	loadExtents(b, devclustertest.Dial(b, cluster), huge)
	require.Greater(b, getStoredCount(huge), *hugeExtentCount)
	timeWrites("before the truncate", hasRunEnough)
	var smallDurations []time.Duration
	for range 51 {
		smallDurations = append(smallDurations, timeTruncate(createFile()))
	}
	hugeDuration := timeTruncate(huge)
	b.Logf("truncate of the huge file: %v, and of small files:", hugeDuration)
	logPercentiles(b, smallDurations)
	timeWrites("during the sweep", func(time.Duration) bool { return getStoredCount(huge) == 1 })
	timeWrites("after the sweep", hasRunEnough)

	require.NoError(b, volume.Truncate(ctx, huge, hugeFileSize))
	_, err := volume.Seek(ctx, huge, format.BlockSize, content.SeekData)
	require.ErrorIs(b, err, errcode.NotFound)
}

func logPercentiles(b *testing.B, durations []time.Duration) {
	slices.Sort(durations)
	if count := len(durations); count > 0 {
		b.Logf("  count %d, p50 %v, p99 %v, maximum %v", count, durations[count/2], durations[count*99/100], durations[count-1])
	}
}

// loadExtents commits evenly spaced extents of one block. It does not store their blocks, which would
// take 128 GB, so the storage servers search for them in vain.
func loadExtents(b *testing.B, connection *client.Client, file format.FileID) {
	volume, err := connection.FetchVolume(b.Context(), config.DefaultVolume)
	require.NoError(b, err)
	cluster, err := connection.Meta().RefreshCluster(b.Context())
	require.NoError(b, err)
	shard, stride := format.GetFileShard(file, 1), hugeFileSize/format.BlockSize/(*hugeExtentCount+1)
	for first, count := range format.SplitRange(1, *hugeExtentCount, metacontent.MaxCommitEntries) {
		request := &wire.CommitRequest{Volume: volume.Id, File: file[:]}
		for index := first; index < first+count; index++ {
			writeID := format.NewWriteID()
			request.Extents = append(request.Extents, &wire.Extent{
				FirstBlock: index * stride, BlockCount: 1, WriteId: writeID[:], KeyEpoch: volume.KeyEpoch, PlacementEpoch: cluster.Placement.Epoch,
			})
		}
		_, err := connection.RunOperation(b.Context(), shard, session.AcceptAnySession, func(ctx context.Context, operation *wire.OperationID) error {
			request.Operation = operation
			_, err := metaclient.Call(ctx, connection.Meta(), shard, wire.Commit, request)
			return err
		})
		require.NoError(b, err)
	}
}
