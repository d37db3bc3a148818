package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/access"
)

// isRetired reports whether a storage server is down and holds no group. Such a server gets no access
// lease until a heartbeat marks it up, so once its last lease has expired, revocations need not wait
// for it.
func isRetired(placementMap *wire.PlacementMap, index uint32) bool {
	isHolder := func(group *wire.PlacementGroup) bool {
		return slices.Contains(group.Servers, index) || slices.Contains(group.PreviousServers, index)
	}
	return placementMap.Servers[index].Down && !slices.ContainsFunc(placementMap.Groups, isHolder)
}

// mayHoldLease reports whether a storage server can still be serving members from its cache of roles.
func mayHoldLease(placementMap *wire.PlacementMap, index uint32) bool {
	return !placementMap.Servers[index].LeaseExpired || !isRetired(placementMap, index)
}

// isRemoved reports whether a storage server is left out of the status.
func isRemoved(server *wire.StorageServer) bool {
	return server.Removed && server.Down && server.Draining
}

// trackRetirements updates the lease_expired and removed flags. It must see each committed map before
// the tick changes it: the wait then starts after the last lease was granted, and restarts after any return.
func (current *leader) trackRetirements(placementMap *wire.PlacementMap) (changed bool) {
	for index, server := range placementMap.Servers {
		isExpired := false
		switch start, isTracked := current.retirementTimes[index]; {
		case !isRetired(placementMap, uint32(index)):
			delete(current.retirementTimes, index)
		case server.LeaseExpired:
			isExpired = true
		case isTracked:
			isExpired = time.Since(start) > access.LeaseTimeout+leaseMargin
		default:
			current.retirementTimes[index] = time.Now()
		}
		changed = changed || server.LeaseExpired != isExpired || server.Removed != isRemoved(server)
		server.LeaseExpired, server.Removed = isExpired, isRemoved(server)
	}
	return changed
}

func (s *service) handleRemoveServer(ctx context.Context, origin *rpc.Mutation, _ rpc.Peer, request *wire.RemoveServerRequest) (*wire.Empty, error) {
	if err := validateName("server name", request.Name); err != nil {
		return nil, err
	}
	if isMeta, err := s.isMetaServer(ctx, request.Name); err != nil {
		return nil, err
	} else if isMeta {
		return &wire.Empty{}, s.removeMetaServer(ctx, origin, request.Name)
	}
	return &wire.Empty{}, s.updatePlacement(ctx, origin, func(next *wire.PlacementMap) (bool, error) {
		index, found := placement.FindServer(next, request.Name)
		if !found {
			return false, errcode.New(errcode.NotFound, "storage server %q", request.Name)
		}
		server := next.Servers[index]
		if !server.Draining || !isRetired(next, index) {
			return false, errcode.New(errcode.InvalidArgument, "storage server %q is in use; let 'blindfs drain' finish, stop the server, and wait %v", request.Name, s.config.DownTimeout)
		}
		changed := !server.Removed
		server.Removed = true
		return changed, nil
	})
}
