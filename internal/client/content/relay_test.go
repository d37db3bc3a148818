package content_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// Overload lengthens round trips. If clients then counted as distant, the relay would add to it.
func TestSlowRepliesDoNotMakeAClientDistant(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Run("connected before the overload", func(t *testing.T) { requireDirectCommits(t, 0) })
	t.Run("connected during the overload", func(t *testing.T) { requireDirectCommits(t, 15*time.Millisecond) })
}

// requireDirectCommits checks a client whose one-way delay is initialDelay when it connects, then 4 ms for
// one call, and then 100 ms.
func requireDirectCommits(t *testing.T, initialDelay time.Duration) {
	var distantCount, directCount atomic.Int64
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) {
		config.Network = rpc.ObserveRequests(config.Network, func(_ rpc.Peer, _ string, request rpc.Message) {
			if commit, ok := request.(*wire.CommitRequest); ok && commit.Relay == wire.RelayMode_RELAY_BLOCKS {
				distantCount.Add(1)
			} else if ok && commit.Relay == wire.RelayMode_RELAY_NONE {
				directCount.Add(1)
			}
		})
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		cluster.Net.SetHostFaults("nearby", simnet.Faults{MinDelay: initialDelay, MaxDelay: initialDelay})
		volume := cluster.OpenVolume("nearby")
		cluster.Net.SetHostFaults("nearby", simnet.Faults{MinDelay: 4 * time.Millisecond, MaxDelay: 4 * time.Millisecond})
		_, _, err := volume.ReadDirectory(t.Context(), format.RootID, nil)
		require.NoError(t, err)
		file := clienttest.CreateFile(t, volume, nil)
		cluster.Net.SetHostFaults("nearby", simnet.Faults{MinDelay: 100 * time.Millisecond, MaxDelay: 100 * time.Millisecond})
		for range 300 {
			require.NoError(t, volume.WriteAt(t.Context(), file, []byte("data"), 0))
		}
	})
	require.Zero(t, distantCount.Load())
	require.Greater(t, directCount.Load(), int64(200))
}

func TestBatchesOfNearbyClientsAreNotRelayed(t *testing.T) {
	var relayedCount, directCount atomic.Int64
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) {
		config.Network = rpc.ObserveRequests(config.Network, func(_ rpc.Peer, _ string, request rpc.Message) {
			if commit, _ := request.(*wire.CommitRequest); len(commit.GetCombined()) > 0 && commit.Relay == wire.RelayMode_RELAY_NONE {
				directCount.Add(1)
			} else if len(commit.GetCombined()) > 0 {
				relayedCount.Add(1)
			}
		})
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		file := clienttest.CreateFile(t, cluster.OpenVolume("creator"), nil)
		var writers errgroup.Group
		for index := range 8 {
			name := fmt.Sprint("writer-", index)
			cluster.Net.SetHostFaults(name, simnet.Faults{MinDelay: time.Millisecond, MaxDelay: time.Millisecond})
			volume := cluster.OpenVolume(name)
			writers.Go(func() (err error) {
				for count := 0; count < 40 && err == nil; count++ {
					_, err = volume.Append(t.Context(), file, []byte("record"))
				}
				return err
			})
		}
		require.NoError(t, writers.Wait())
	})
	require.Zero(t, relayedCount.Load())
	require.Positive(t, directCount.Load())
}
