package content_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// An honest server counts the commits of a log, and sees the block count after each.
func TestEqualRecordsDoNotRevealTheLength(t *testing.T) {
	const recordSize, recordCount = 137, 600
	var mutex sync.Mutex
	var blockCounts []uint64
	options := simcluster.Options{MetaCount: 1, StorageCount: 3, Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if commit, ok := request.(*wire.CommitRequest); ok && commit.Edge != nil {
			mutex.Lock()
			defer mutex.Unlock()
			blockCounts = append(blockCounts, commit.Edge.BlockCount)
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		volume := cluster.OpenVolume("writer")
		file := clienttest.CreateFile(t, volume, nil)
		for range recordCount {
			_, err := volume.Append(t.Context(), file, make([]byte, recordSize))
			require.NoError(t, err)
		}
	})
	require.GreaterOrEqual(t, len(blockCounts), recordCount)
	var possibleSizes []int
	for size := range format.BlockSize {
		isPossible := true
		for index, blockCount := range blockCounts[len(blockCounts)-recordCount:] {
			isPossible = isPossible && format.GetBlockCount(int64((index+1)*size)) == blockCount
		}
		if isPossible {
			possibleSizes = append(possibleSizes, size)
		}
	}
	knownbug.ExpectFailure(t, "known2", func(t require.TestingT) { require.NotEqual(t, []int{recordSize}, possibleSizes) })
}

// A modified server bisects as in TestRefusedCommitsDoNotRevealTheRecordSize, while the application repeats its failed append once.
func TestRepeatedAppendDoesNotRevealTheRecordSize(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *simcluster.Cluster) {
		const recordSize = 1371
		server, other := startModifiedServer(t, cluster), cluster.OpenVolume("other")
		file := clienttest.CreateFile(t, other, nil)
		minSize, maxSize := 0, format.BlockSize-1
		getProbe := func() int { return (minSize + maxSize + 1) / 2 }
		server.handleSubmit = func(ctx context.Context, request *wire.SubmitRequest) (*wire.SubmitResponse, error) {
			assert.NoError(t, other.Truncate(ctx, file, int64(format.BlockSize-getProbe())))
			return server.forwardSubmit(ctx, request)
		}
		server.handleCommit = func(ctx context.Context, request *wire.CommitRequest) (*wire.CommitResponse, error) {
			if request.Edge.BlockCount > 1 {
				minSize = getProbe()
			} else {
				maxSize = getProbe() - 1
			}
			return server.refuseCommit(ctx, request)
		}

		writer := server.openVolume(t, "writer")
		for range 2 {
			_, err := writer.Append(t.Context(), file, make([]byte, recordSize))
			require.Error(t, err)
		}
		server.mutex.Lock()
		defer server.mutex.Unlock()
		// An append that commits shows whether it adds a block, which is one bit.
		knownbug.ExpectFailure(t, "known2", func(t require.TestingT) {
			isFound := minSize <= recordSize && recordSize <= maxSize && maxSize-minSize+1 < format.BlockSize/4
			require.False(t, isFound, "the server knows that the size is in [%d, %d]", minSize, maxSize)
		})
	})
}

// The storage servers withhold the edge block, and the metadata server sees whether an append commits.
func TestAppendWithoutEdgeBlockDoesNotRevealAlignment(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		creator := cluster.OpenVolume("creator")
		aligned := clienttest.CreateFile(t, creator, clienttest.NewRandomBytes(1, format.BlockSize))
		unaligned := clienttest.CreateFile(t, creator, clienttest.NewRandomBytes(2, format.BlockSize+1))
		for _, node := range cluster.Storage {
			node.Crash()
			node.Disk = vfs.NewCrashableMem()
		}
		for _, node := range cluster.Storage {
			node.Start()
		}
		time.Sleep(10 * time.Second)

		writer := cluster.OpenVolume("writer")
		_, alignedErr := writer.Append(t.Context(), aligned, []byte("record"))
		_, unalignedErr := writer.Append(t.Context(), unaligned, []byte("record"))
		require.Error(t, unalignedErr)
		require.Error(t, alignedErr)
	})
}
