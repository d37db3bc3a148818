package meta

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// GetRPCServer returns the server whose counters describe this server's requests.
func (s *Server) GetRPCServer() *rpc.Server { return s.rpcServer }

// GetConsensusStatus returns this server's view of its Raft groups.
func (s *Server) GetConsensusStatus() *wire.ConsensusStatus { return s.node.GetStatus() }

// GetClusterStatus asks every node for its state. It fails with NotLeader unless this server leads
// the cluster group.
func (s *Server) GetClusterStatus(ctx context.Context) (*wire.ClusterStatus, error) {
	if err := s.node.Group(format.ClusterGroup).CheckLeader(); err != nil {
		return nil, err
	}
	return wire.GetStatus.Call(ctx, s.pool, s.address, &wire.Empty{})
}

func (s *Server) handleGetStats(context.Context, rpc.Peer, *wire.Empty) (*wire.RequestStats, error) {
	return wire.NewRequestStats(s.rpcServer), nil
}
