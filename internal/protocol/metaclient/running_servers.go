package metaclient

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// RunningServer is a metadata server that has reported its own state.
type RunningServer struct {
	*wire.ConsensusStatus
	// Address is where it has answered: the address that its peers use, if it has answered there too.
	Address string
}

// FindRunningServers returns, by name, the metadata servers that answer at seedAddresses, and those that they reveal as members
// or as unknown peers. The callers of a server without a cluster ID may belong to an earlier cluster, so they count only if no other
// server has one. It needs no quorum. timeout applies to each call.
func FindRunningServers(ctx context.Context, pool *rpc.Pool, seedAddresses []string, timeout time.Duration) map[string]*RunningServer {
	servers, isQueried := map[string]*RunningServer{}, map[string]bool{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	var startQuery func(address string) // requires mutex
	startQuery = func(address string) {
		if isQueried[address] || address == "" {
			return
		}
		isQueried[address] = true
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			status, err := wire.GetConsensusStatus.Call(ctx, pool, address, &wire.Empty{})
			if err != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			members := status.Members
			if status.ClusterId != 0 {
				members = slices.Concat(members, status.UnknownPeers)
			}
			for _, member := range members {
				if startQuery(member.Address); servers[status.Name] == nil || member.Name == status.Name && member.Address == address {
					servers[status.Name] = &RunningServer{status, address}
				}
			}
		})
	}
	queryAll := func(addresses []string) {
		mutex.Lock()
		for _, address := range addresses {
			startQuery(address)
		}
		mutex.Unlock()
		calls.Wait()
	}
	queryAll(seedAddresses)
	var callerAddresses []string
	for _, server := range servers {
		if server.ClusterId != 0 || !server.Empty {
			return servers
		}
		for _, peer := range server.UnknownPeers {
			callerAddresses = append(callerAddresses, peer.Address)
		}
	}
	queryAll(callerAddresses)
	return servers
}

// CheckSameCluster fails if servers have different cluster IDs. Their topologies are then not comparable.
func CheckSameCluster(servers map[string]*RunningServer) error {
	var first *RunningServer
	for _, name := range slices.Sorted(maps.Keys(servers)) {
		switch server := servers[name]; {
		case server.ClusterId == 0:
		case first == nil:
			first = server
		case first.ClusterId != server.ClusterId:
			return errcode.New(errcode.Unavailable, "metadata server %s belongs to cluster %d, but %s belongs to cluster %d: stop the servers of the cluster that is no longer in use",
				first.Name, first.ClusterId, name, server.ClusterId)
		}
	}
	return nil
}

// FindNewestServer returns the server with the newest topology, or nil if servers is empty. An earlier release reports no
// version, so the applied index of the cluster group, from which versions are drawn, stands for it.
func FindNewestServer(servers map[string]*RunningServer) *RunningServer {
	if len(servers) == 0 {
		return nil
	}
	getVersion := func(server *RunningServer) uint64 {
		if len(server.Groups) == 0 {
			return server.TopologyVersion
		}
		return max(server.TopologyVersion, server.Groups[format.ClusterGroup].AppliedIndex)
	}
	return slices.MaxFunc(slices.Collect(maps.Values(servers)), func(a, b *RunningServer) int {
		return cmp.Or(cmp.Compare(getVersion(a), getVersion(b)), cmp.Compare(b.Name, a.Name))
	})
}
