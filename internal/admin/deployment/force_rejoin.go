package deployment

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// ForceRejoin makes the metadata servers at addresses continue without lostMembers. It first lets each of them check the
// request and reserve a recovery number, which lostStorageServers need not record. Only lostShards may restart empty.
// It calls recordEffect before the first request that can change a server.
func ForceRejoin(ctx context.Context, pool *rpc.Pool, recordEffect func(), addresses, lostMembers, lostStorageServers []string, lostShards ...uint32) error {
	request := &wire.ForceRejoinRequest{LostMembers: lostMembers, LostStorageServers: lostStorageServers, LostShards: lostShards, PrepareOnly: true}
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
