package meta_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// The target trusts the caller's name in a forwarded request, so a proxy could name any member or administrator.
func TestOnlyCurrentMetadataServerCanForwardCall(t *testing.T) {
	simcluster.Run(t, simcluster.Options{StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		cluster.OpenVolume("writer")
		const foreignAddress = "standby:1"
		network := cluster.Net.NewHost("standby", rpc.Peer{Role: rpc.RoleMeta, Name: "standby"})
		foreignProxy, proxyPool := rpc.NewServer(nil), rpc.NewPool(network)
		defer proxyPool.Close()
		defer foreignProxy.Close()
		foreignProxy.EnableForwarding(proxyPool, func(string) bool { return true })
		listener, err := network.Listen(foreignAddress)
		require.NoError(t, err)
		go foreignProxy.Serve(listener) //nolint:errcheck // Close ends it.

		pool := rpc.NewPool(cluster.NewClientConfig("caller").Network)
		defer pool.Close()
		forwardCall := func(proxyAddress string) error {
			result := make(chan error, 1)
			wire.GetConsensusStatus.StartForwarded(pool, proxyAddress, cluster.Meta[0].GetAddress(), &wire.Empty{}, rpc.Timeout{Duration: 5 * time.Second},
				func(_ *wire.ConsensusStatus, err error) { result <- err })
			return <-result
		}
		require.NoError(t, forwardCall(cluster.Meta[1].GetAddress()))
		err = forwardCall(foreignAddress)
		require.ErrorIs(t, err, errcode.Unavailable)
		require.ErrorContains(t, err, `"standby" is not known as a metadata server`)
	})
}
