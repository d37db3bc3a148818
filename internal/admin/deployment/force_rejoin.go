package deployment

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// ForceRejoin makes the metadata servers at addresses continue without lostMembers. It first lets each of them check the
// request and reserve a recovery number, which lostStorageServers need not record. Only lostShards may restart empty.
// It calls recordEffect before the first request that can change a server.
func ForceRejoin(ctx context.Context, pool *rpc.Pool, recordEffect func(), addresses, lostMembers, lostStorageServers []string, lostShards ...uint32) error {
	request := &wire.ForceRejoinRequest{LostMembers: lostMembers, LostStorageServers: lostStorageServers, LostShards: lostShards, PrepareOnly: true}
	hasUnknownPeers := false
	for _, address := range addresses {
		status, err := wire.GetConsensusStatus.Call(ctx, pool, address, &wire.Empty{})
		if err != nil {
			return fmt.Errorf("server %s: %w", address, err)
		}
		// The operator may reach a server at another address than its peers do.
		member := &wire.MetaMember{Name: status.Name, Address: address}
		if index := slices.IndexFunc(status.Members, func(other *wire.MetaMember) bool { return other.Name == status.Name }); index >= 0 {
			member = status.Members[index]
		}
		request.RunningMembers = append(request.RunningMembers, member)
		hasUnknownPeers = hasUnknownPeers || len(status.UnknownPeers) > 0
	}
	if hasUnknownPeers {
		if err := checkRunningMembersAreKnown(ctx, pool, addresses, request); err != nil {
			return err
		}
	}
	number, err := sendForceRejoin(ctx, pool, addresses, request)
	if err != nil {
		return err
	}
	request.PrepareOnly, request.RecoveryNumber = false, number
	recordEffect()
	_, err = sendForceRejoin(ctx, pool, addresses, request)
	return err
}

// checkRunningMembersAreKnown fails if request omits a running member of the newest topology, and none of its servers knows that
// member. No survey would ask it, so the recovery would discard its commits.
func checkRunningMembersAreKnown(ctx context.Context, pool *rpc.Pool, seedAddresses []string, request *wire.ForceRejoinRequest) error {
	servers := metaclient.FindRunningServers(ctx, pool, seedAddresses, discoveryTimeout)
	newest := metaclient.FindNewestServer(servers)
	if err := metaclient.CheckSameCluster(servers); err != nil || newest == nil {
		return err
	}
	for _, member := range newest.Members {
		isKnown := slices.ContainsFunc(request.RunningMembers, func(given *wire.MetaMember) bool {
			server := servers[given.Name]
			return server != nil && slices.ContainsFunc(server.Members, func(other *wire.MetaMember) bool { return other.Name == member.Name })
		})
		if server := servers[member.Name]; server != nil && !isKnown {
			return errcode.New(errcode.Conflict, "metadata server %s runs at %s, and none of the given servers knows it: add its address, or stop it if it is from before a restore of the cluster", member.Name, server.Address)
		}
	}
	return nil
}

// sendForceRejoin returns the highest recovery number among the responses.
func sendForceRejoin(ctx context.Context, pool *rpc.Pool, addresses []string, request *wire.ForceRejoinRequest) (number uint32, err error) {
	calls, ctx := errgroup.WithContext(ctx)
	if !request.PrepareOnly { // Each preparation can wait 4 s for a silent storage server.
		calls.SetLimit(1)
	}
	numbers := make([]uint32, len(addresses))
	for index, address := range addresses {
		calls.Go(func() error {
			response, err := wire.ForceRejoin.Call(ctx, pool, address, request)
			if err != nil {
				return fmt.Errorf("server %s: %w", address, err)
			}
			numbers[index] = response.RecoveryNumber
			return nil
		})
	}
	err = calls.Wait()
	return slices.Max(numbers), err
}
