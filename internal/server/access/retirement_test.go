package access_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/access"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// Time is simulated, so the duration of a key rotation shows exactly whether it waited out a lease.
func TestRetiredServerDelaysNoRevocation(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, node := t.Context(), cluster.AddStorage()
		administrator := cluster.Dial("first", nil)
		measureRotation := func() time.Duration {
			start := time.Now()
			require.NoError(t, administrator.RotateKey(ctx, volumeName))
			return time.Since(start)
		}
		removeServer := func() error {
			_, err := metaclient.Call(ctx, administrator.Meta(), format.ClusterGroup, wire.RemoveServer, &wire.RemoveServerRequest{Name: node.Name})
			return err
		}
		isListed := func() bool {
			status, err := metaclient.Call(ctx, administrator.Meta(), format.ClusterGroup, wire.GetStatus, &wire.Empty{})
			require.NoError(t, err)
			require.Empty(t, status.Problems)
			return slices.ContainsFunc(status.Nodes, func(listed *wire.NodeStatus) bool { return listed.Name == node.Name })
		}
		pool := rpc.NewPool(cluster.Net.NewHost("without-heartbeats", rpc.Peer{Role: rpc.RoleStorage, Name: node.Name}))
		defer pool.Close()
		isLeaseGranted := func() bool {
			return slices.ContainsFunc(cluster.GetMetaAddresses(), func(address string) bool {
				_, err := wire.ReadAccess.Call(ctx, pool, address, &wire.ReadAccessRequest{})
				return err == nil
			})
		}

		time.Sleep(20 * time.Second)
		node.Stop()
		time.Sleep(20 * time.Second)
		require.Greater(t, measureRotation(), access.LeaseTimeout, "a server that holds groups may hold a lease")
		require.ErrorIs(t, removeServer(), errcode.InvalidArgument)
		node.Start()
		_, err := metaclient.Call(ctx, administrator.Meta(), format.ClusterGroup, wire.DrainServer, &wire.DrainServerRequest{Name: node.Name})
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		require.ErrorIs(t, removeServer(), errcode.InvalidArgument)

		for range 2 {
			require.True(t, isLeaseGranted())
			node.Stop()
			for deadline := time.Now().Add(time.Minute); isLeaseGranted(); time.Sleep(100 * time.Millisecond) {
				require.True(t, time.Now().Before(deadline), "a retired server is granted leases")
			}
			require.Greater(t, measureRotation(), access.LeaseTimeout, "the last lease has not expired")
			time.Sleep(time.Second)
			cluster.CrashAll()
			for _, other := range cluster.GetNodes() {
				if other != node {
					other.Start()
				}
			}
			_, err := administrator.FetchVolume(ctx, volumeName)
			require.NoError(t, err)
			require.Less(t, measureRotation(), access.LeaseTimeout)

			time.Sleep(20 * time.Second)
			require.NoError(t, removeServer())
			require.False(t, isListed())
			node.Start()
			time.Sleep(20 * time.Second)
			require.True(t, isListed())
		}
	})
}
