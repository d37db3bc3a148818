package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/meta"
	"github.com/blindfs/blindfs/internal/rpc"
	"github.com/blindfs/blindfs/internal/simcluster"
	"github.com/blindfs/blindfs/internal/simnet"
	"github.com/blindfs/blindfs/internal/wire"
)

// Overload lengthens round trips. If clients then counted as distant, the relay would never be shed.
func TestSlowRepliesDoNotExemptAClientFromTheRelayBudget(t *testing.T) {
	var distantCount, directCount atomic.Int64
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) {
		config.RelayRate = 1
		config.Network = rpc.ObserveRequests(config.Network, func(_ rpc.Peer, _ string, request rpc.Message) {
			if commit, ok := request.(*wire.CommitRequest); ok && commit.Relay == wire.RelayMode_RELAY_DISTANT {
				distantCount.Add(1)
			} else if ok && commit.Relay == wire.RelayMode_RELAY_NONE {
				directCount.Add(1)
			}
		})
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		volume := cluster.OpenVolume("nearby")
		file := createFile(t, volume, nil)
		cluster.Net.SetHostFaults("nearby", simnet.Faults{MinDelay: 100 * time.Millisecond, MaxDelay: 100 * time.Millisecond})
		for range 300 {
			require.NoError(t, volume.WriteAt(t.Context(), file, []byte("data"), 0))
		}
	})
	require.Zero(t, distantCount.Load())
	require.Greater(t, directCount.Load(), int64(200))
}
