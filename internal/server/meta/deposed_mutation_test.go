package meta_test

import (
	"context"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// dialFilter refuses connections to every address but allowedAddress, while that is not nil.
type dialFilter struct {
	rpc.Network
	allowedAddress *atomic.Pointer[string]
}

func (n dialFilter) Dial(ctx context.Context, address string) (rpc.Conn, error) {
	if allowed := n.allowedAddress.Load(); allowed != nil && *allowed != address {
		return nil, syscall.ECONNREFUSED
	}
	return n.Network.Dial(ctx, address)
}

// callDeposedLeader returns the error of a mutation whose leader replicates one entry, gets no acknowledgement and steps down.
// Its successor commits that entry. The caller reaches no other server until intervene has returned.
func callDeposedLeader[Request, Response any](o operator, cluster *simcluster.Cluster, method *rpc.Method[Request, Response], request *Request, intervene func()) error {
	time.Sleep(30 * time.Second) // The preferred leader takes over.
	nodes := callCluster(o, wire.GetStatus, &wire.Empty{}).Nodes
	leader := nodes[slices.IndexFunc(nodes, func(node *wire.NodeStatus) bool { return slices.Contains(node.LedGroups, format.ClusterGroup) })]
	var allowedAddress atomic.Pointer[string]
	allowedAddress.Store(&leader.Address)
	caller := cluster.Dial("caller", func(config *client.Config) {
		config.Network = dialFilter{cluster.Net.NewHost("caller", rpc.Peer{Role: rpc.RoleClient, Name: "caller"}), &allowedAddress}
	})
	var followerNames []string
	for _, node := range cluster.Meta {
		node.SetSyncDelay(200 * time.Millisecond)
		if node.GetAddress() != leader.Address {
			followerNames = append(followerNames, node.Name)
		}
	}

	var mutation errgroup.Group
	mutation.Go(func() error {
		ctx, cancel := context.WithTimeout(o.Context(), 2*time.Minute)
		defer cancel()
		_, err := metaclient.Call(ctx, caller.Meta(), format.ClusterGroup, method, request)
		return err
	})
	time.Sleep(100 * time.Millisecond) // The followers are syncing the entry.
	cluster.Net.Partition(followerNames, []string{leader.Name})
	for _, node := range cluster.Meta {
		node.SetSyncDelay(0)
	}
	time.Sleep(1300 * time.Millisecond) // The leader has stepped down, and holds the next copy.
	intervene()
	cluster.Net.Heal()
	time.Sleep(time.Second) // The held copy is answered. While it is in flight, every error is OutcomeUnknown.
	allowedAddress.Store(nil)
	return mutation.Wait()
}

// drainAtDeposedLeader drains the first storage server, and calls intervene once that has applied.
func drainAtDeposedLeader(o operator, cluster *simcluster.Cluster, intervene func()) error {
	return callDeposedLeader(o, cluster, wire.DrainServer, &wire.DrainServerRequest{Name: cluster.Storage[0].Name}, func() {
		info, err := o.Meta().RefreshCluster(o.Context())
		require.NoError(o, err)
		require.True(o, slices.ContainsFunc(info.Placement.Servers, (*wire.StorageServer).GetDraining))
		intervene()
	})
}

func TestRefusalAfterProposalOfDeposedLeaderIsOutcomeUnknown(t *testing.T) {
	simcluster.Run(t, simcluster.Options{StorageCount: 4}, func(t *testing.T, cluster *simcluster.Cluster) {
		o := newOperator(t, cluster)
		err := drainAtDeposedLeader(o, cluster, func() { // The next copy would leave only two servers.
			callCluster(o, wire.DrainServer, &wire.DrainServerRequest{Name: cluster.Storage[0].Name, Cancel: true})
			callCluster(o, wire.DrainServer, &wire.DrainServerRequest{Name: cluster.Storage[1].Name})
		})
		require.ErrorIs(t, err, errcode.OutcomeUnknown)
	})
}

func TestRetryAfterProposalOfDeposedLeaderSucceeds(t *testing.T) {
	simcluster.Run(t, simcluster.Options{StorageCount: 4}, func(t *testing.T, cluster *simcluster.Cluster) {
		require.NoError(t, drainAtDeposedLeader(newOperator(t, cluster), cluster, func() {}))
	})
}

// The first entry of a snapshot's creation only reserves an ID.
func TestRefusalAfterPreparationOfDeposedLeaderIsDefinite(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		o := newOperator(t, cluster)
		volume := callCluster(o, wire.GetVolume, &wire.GetVolumeRequest{Name: simcluster.VolumeName}).Id
		err := callDeposedLeader(o, cluster, wire.CreateSnapshot, &wire.CreateSnapshotRequest{Volume: volume, Name: "daily", Token: 1}, func() {
			callCluster(o, wire.CreateSnapshot, &wire.CreateSnapshotRequest{Volume: volume, Name: "daily", Token: 2})
		})
		require.ErrorIs(t, err, errcode.Exists)
	})
}
