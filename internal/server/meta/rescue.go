package meta

// The disk of a server in a forced rejoin may be old or empty, and the rejoin can lose revocations. So its gate first
// adopts those that the other servers have stored, and the next leader of the cluster group commits them again.

import (
	"context"
	"slices"
	"sync"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func (s *Server) handleListRevokedAdministrators(context.Context, rpc.Peer, *wire.Empty) (*wire.RevokedAdministrators, error) {
	return &wire.RevokedAdministrators{Names: s.gate.ListRevokedAdministrators()}, nil
}

// collectRevocations is access.Gate.CollectRevocations. A server that does not answer may be lost. The rejoin itself
// fails unless a majority of the storage servers answer.
func (s *Server) collectRevocations(ctx context.Context, request *wire.ForceRejoinRequest) ([]string, error) {
	storageServers, err := s.listStorageServers(request.LostStorageServers)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryNumberTimeout)
	defer cancel()
	members := s.node.GetMembers()
	namesByServer := make([][]string, len(members)+len(storageServers))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			response, _ := wire.ListRevokedAdministrators.Call(ctx, s.pool, member.Address, &wire.Empty{})
			namesByServer[index] = response.GetNames()
		})
	}
	for index, server := range storageServers {
		calls.Go(func() {
			response, _ := wire.RaiseRecoveryNumber.Call(ctx, s.pool, server.Address, &wire.RecoveryNumber{})
			namesByServer[len(members)+index] = response.GetRevokedAdministrators()
		})
	}
	calls.Wait()
	return slices.Concat(namesByServer...), nil
}
