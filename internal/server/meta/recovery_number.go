package meta

// The counters of a recovered group continue from its recovery number, so no two recoveries may have the same. The
// surviving metadata servers may have missed the last one, so a majority of the storage servers record each number.

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
)

// recoveryNumberTimeout bounds one round of calls to the storage servers.
const recoveryNumberTimeout = 2 * timing.QueryTimeout

// reserveRecoveryNumber is consensus.Config.ReserveRecoveryNumber.
func (s *Server) reserveRecoveryNumber(ctx context.Context, minimum uint32, lostNames []string) (*wire.RecoveryNumber, error) {
	servers, err := s.listStorageServers(lostNames)
	if err != nil {
		return nil, err
	}
	recorded, err := s.raiseRecoveryNumber(ctx, servers, &wire.RecoveryNumber{})
	if err == nil {
		recorded.Number = max(minimum, recorded.Number+1)
		_, err = s.raiseRecoveryNumber(ctx, servers, &wire.RecoveryNumber{Number: recorded.Number})
	}
	if err != nil {
		return nil, errcode.New(errcode.Unavailable, "record the number of this recovery: %v: start them, or name them in --lost-storage", err)
	}
	return recorded, nil
}

// recordMetaName is cluster.Config.RecordMetaName.
func (s *Server) recordMetaName(ctx context.Context, name string) error {
	servers, err := s.listStorageServers(nil)
	if err != nil {
		return err
	}
	if _, err := s.raiseRecoveryNumber(ctx, servers, &wire.RecoveryNumber{MetaNames: []string{name}}); err != nil {
		return errcode.New(errcode.Unavailable, "record the added metadata server %q: %v: start them, and repeat the command", name, err)
	}
	return nil
}

func (s *Server) listStorageServers(lostNames []string) ([]*wire.StorageServer, error) {
	return listStorageServersOf(s.node.Group(format.ClusterGroup), lostNames)
}

func listStorageServersOf(clusterGroup *consensus.Group, lostNames []string) ([]*wire.StorageServer, error) {
	placementMap, err := cluster.FindLastPlacement(clusterGroup)
	return slices.DeleteFunc(slices.Clone(placementMap.GetServers()), func(server *wire.StorageServer) bool {
		return server.Removed || server.Address == "" || slices.Contains(lostNames, server.Name)
	}), err
}

// raiseRecoveryNumber returns the highest number that the servers have afterwards, and all the names that they have
// recorded. It needs a majority of them.
func (s *Server) raiseRecoveryNumber(ctx context.Context, servers []*wire.StorageServer, request *wire.RecoveryNumber) (merged *wire.RecoveryNumber, err error) {
	responses, failures := s.sendRecoveryNumber(ctx, servers, request)
	merged = &wire.RecoveryNumber{}
	var failedNames []string
	for index, server := range servers {
		if failure := failures[index]; failure != nil {
			failedNames, err = append(failedNames, server.Name), fmt.Errorf("%s: %w", server.Name, failure)
		}
		merged.Number, merged.MetaNames = max(merged.Number, responses[index].GetNumber()), append(merged.MetaNames, responses[index].GetMetaNames()...)
	}
	merged.MetaNames = slices.Compact(slices.Sorted(slices.Values(merged.MetaNames)))
	if len(failedNames) > 0 && 2*len(failedNames) >= len(servers) {
		return nil, fmt.Errorf("a majority of the %d storage servers is needed, but %v failed (%w)", len(servers), failedNames, err)
	}
	return merged, nil
}

// sendRecoveryNumber returns a response or a failure for each of servers.
func (s *Server) sendRecoveryNumber(ctx context.Context, servers []*wire.StorageServer, request *wire.RecoveryNumber) ([]*wire.RecoveryNumber, []error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryNumberTimeout)
	defer cancel()
	responses, failures := make([]*wire.RecoveryNumber, len(servers)), make([]error, len(servers))
	var calls sync.WaitGroup
	for index, server := range servers {
		calls.Go(func() {
			responses[index], failures[index] = wire.RaiseRecoveryNumber.Call(ctx, s.pool, server.Address, request)
		})
	}
	calls.Wait()
	return responses, failures
}
