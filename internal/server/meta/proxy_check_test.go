package meta_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// forwardThroughForeignServer sends a call to cluster.Meta[0] through a metadata server that has the certificate name
// serverName, but is not part of cluster.
func forwardThroughForeignServer(t *testing.T, cluster *simcluster.Cluster, serverName string) error {
	const foreignAddress = "standby:1"
	network := cluster.Net.NewHost("standby", rpc.Peer{Role: rpc.RoleMeta, Name: serverName})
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
	return forwardCall(foreignAddress)
}

// The target trusts the caller's name in a forwarded request, so a proxy could name any member or administrator.
func TestOnlyCurrentMetadataServerCanForwardCall(t *testing.T) {
	simcluster.Run(t, simcluster.Options{StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		cluster.OpenVolume("writer")
		err := forwardThroughForeignServer(t, cluster, "standby")
		require.ErrorIs(t, err, errcode.Unavailable)
		require.ErrorContains(t, err, `"standby" is not known as a metadata server`)
	})
}

// The fourth release gave a standby's servers the names of the primary's, under the same certificate authority.
func TestServerOfSameNameInOtherSiteCannotForwardCall(t *testing.T) {
	simcluster.Run(t, simcluster.Options{StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		cluster.OpenVolume("writer")
		err := forwardThroughForeignServer(t, cluster, cluster.Meta[1].Name)
		knownbug.ExpectFailure(t, "names1", func(t require.TestingT) { require.Error(t, err) })
	})
}
