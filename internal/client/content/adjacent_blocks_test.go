package content_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// A write goes through the file's queue after a conflict.
func TestWritesToAdjacentBlocksDoNotConflict(t *testing.T) {
	const writerCount, writeCount = 8, 25
	var submissionCount atomic.Int64
	observe := func(_ *simcluster.Node, caller rpc.Peer, request rpc.Message) {
		if _, isSubmission := request.(*wire.SubmitRequest); isSubmission && caller.Role == rpc.RoleClient {
			submissionCount.Add(1)
		}
	}
	simcluster.Run(t, simcluster.Options{MetaCount: 1, Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
		file := clienttest.CreateFile(t, cluster.OpenVolume("creator"), make([]byte, 2*writerCount*format.BlockSize))
		var writers sync.WaitGroup
		for index := range int64(writerCount) {
			host := fmt.Sprint("writer", index)
			volume := cluster.OpenVolume(host)
			_, err := volume.StatContent(t.Context(), file) // Without a length, a write includes the block of its end.
			require.NoError(t, err)
			cluster.Net.SetHostFaults(host, newRoundTrip(20*time.Millisecond))
			writers.Go(func() {
				for range writeCount {
					assert.NoError(t, volume.WriteAt(t.Context(), file, make([]byte, format.BlockSize), index*format.BlockSize))
				}
			})
		}
		writers.Wait()
	})
	require.Zero(t, submissionCount.Load())
}
