package metaclient

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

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
// or as unknown peers. It needs no quorum. timeout applies to each call.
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
			for _, member := range slices.Concat(status.Members, status.UnknownPeers) {
				if startQuery(member.Address); servers[status.Name] == nil || member.Name == status.Name && member.Address == address {
					servers[status.Name] = &RunningServer{status, address}
				}
			}
		})
	}
	mutex.Lock()
	for _, address := range seedAddresses {
		startQuery(address)
	}
	mutex.Unlock()
	calls.Wait()
	return servers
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
