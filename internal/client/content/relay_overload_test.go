package content_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// Unlike in TestSlowRepliesDoNotMakeAClientDistant, the client connects during an overload and never has a fast call.
func TestClientWithoutAFastCallIsNotDistant(t *testing.T) {
	var distantCount, directCount atomic.Int64
	options := simcluster.Options{Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if commit, ok := request.(*wire.CommitRequest); ok && commit.Relay == wire.RelayMode_RELAY_BLOCKS {
			distantCount.Add(1)
		} else if ok && commit.Relay == wire.RelayMode_RELAY_NONE {
			directCount.Add(1)
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		cluster.Net.SetHostFaults("nearby", simnet.Faults{MinDelay: 7 * time.Millisecond, MaxDelay: 7 * time.Millisecond})
		volume := cluster.OpenVolume("nearby")
		file := clienttest.CreateFile(t, volume, nil)
		cluster.Net.SetHostFaults("nearby", simnet.Faults{MinDelay: 100 * time.Millisecond, MaxDelay: 100 * time.Millisecond})
		for range 300 {
			require.NoError(t, volume.WriteAt(t.Context(), file, []byte("data"), 0))
		}
	})
	knownbug.ExpectFailure(t, "strict1", func(t require.TestingT) {
		require.Zero(t, distantCount.Load())
		require.Greater(t, directCount.Load(), int64(200))
	})
}
