package meta

import (
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
)

// queryConfirmedMembers is consensus.Config.QueryConfirmedMembers.
func (s *Server) queryConfirmedMembers(ctx context.Context, clusterGroup *consensus.Group, callers []consensus.Member) (reports []*wire.MetaIdentityReport) {
	confirmedNames := s.listConfirmedMembers(ctx, clusterGroup)
	// The server's own pool expects the name of a removed member at an address that was reused.
	pool := rpc.NewPool(s.config.Network)
	defer pool.Close()
	for _, caller := range callers {
		if !slices.Contains(confirmedNames, caller.Name) {
			continue
		}
		pool.ExpectServerNames(rpc.RoleMeta, 0, map[string]string{caller.Address: caller.Name})
		callContext, cancel := context.WithTimeout(ctx, timing.FailoverTimeout)
		report, err := wire.GetMetaIdentity.Call(callContext, pool, caller.Address, &wire.Empty{})
		if cancel(); err == nil {
			reports = append(reports, report)
		}
	}
	return reports
}

// listConfirmedMembers returns the names that two storage servers have recorded, so that a compromised one
// admits no server. A majority would be too many, because clusterGroup may list mostly servers that were replaced since.
func (s *Server) listConfirmedMembers(ctx context.Context, clusterGroup *consensus.Group) (names []string) {
	servers, _ := listStorageServersOf(clusterGroup, nil) // The caller asks again after a failure.
	responses, _ := s.sendRecoveryNumber(ctx, servers, &wire.RecoveryNumber{})
	countsByName := map[string]int{}
	for _, response := range responses {
		for _, name := range slices.Compact(slices.Sorted(slices.Values(response.GetMetaNames()))) {
			if countsByName[name]++; countsByName[name] == min(2, len(servers)) {
				names = append(names, name)
			}
		}
	}
	return names
}
