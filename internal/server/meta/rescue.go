package meta

// Without a quorum, the gate cannot read which administrators are revoked. It then uses what the replicas store.

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
)

// revocationQueryTimeout is how long a forced rejoin waits for the revocations of another server.
const revocationQueryTimeout = 2 * timing.QueryTimeout

func (s *Server) handleListRevokedAdministrators(context.Context, rpc.Peer, *wire.Empty) (*wire.RevokedAdministrators, error) {
	names, err := cluster.ListRevokedAdministrators(s.node.Group(format.ClusterGroup))
	return &wire.RevokedAdministrators{Names: names}, err
}

// isAdministratorRevoked is an access.RevocationCheck. Before a forced rejoin it also asks the other servers, because
// this one's disk may be old or empty.
func (s *Server) isAdministratorRevoked(ctx context.Context, name, methodName string) (bool, error) {
	names, err := cluster.ListRevokedAdministrators(s.node.Group(format.ClusterGroup))
	if isRevoked := slices.Contains(names, name); isRevoked || err != nil || methodName != wire.ForceRejoin.Name() {
		return isRevoked, err
	}
	ctx, cancel := context.WithTimeout(ctx, revocationQueryTimeout)
	defer cancel()
	var isRevoked atomic.Bool
	var calls sync.WaitGroup
	for _, member := range s.node.GetMembers() {
		calls.Go(func() {
			// A server that does not answer may be lost.
			if revoked, _ := wire.ListRevokedAdministrators.Call(ctx, s.pool, member.Address, &wire.Empty{}); slices.Contains(revoked.GetNames(), name) {
				isRevoked.Store(true)
			}
		})
	}
	calls.Wait()
	return isRevoked.Load(), nil
}
