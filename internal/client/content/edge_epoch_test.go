package content_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// With a wrong key epoch in the predicted state, every replica's copy would seem corrupt.
func TestEvictedEdgeOfNewFileIsFetchedOnce(t *testing.T) {
	var getCount atomic.Int64
	countGets := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if _, ok := request.(*wire.GetRequest); ok {
			getCount.Add(1)
		}
	}
	simcluster.Run(t, simcluster.Options{Observe: countGets}, func(t *testing.T, cluster *simcluster.Cluster) {
		volume := cluster.OpenVolume("client")
		id := clienttest.CreateFile(t, volume, []byte("data"))
		for range session.IdleCacheEntries / 16 {
			clienttest.CreateFile(t, volume, clienttest.NewRandomBytes(1, 30*format.BlockSize))
		}
		volume.TrimCaches()
		getCount.Store(0)
		require.NoError(t, volume.WriteAt(t.Context(), id, []byte("D"), 0))
		require.EqualValues(t, 1, getCount.Load())
	})
}
