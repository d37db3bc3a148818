package meta

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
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

// maxUsageVolumes is the number of volumes in one query of a shard.
const maxUsageVolumes = 1024

// SummarizeVolumes also returns the used blocks of each volume with a quota. Its time grows with the number of volumes.
func (s *Server) SummarizeVolumes(ctx context.Context) (summary *cluster.VolumeSummary, usedBlocks map[uint64]uint64, err error) {
	err = s.node.Group(format.ClusterGroup).Read(ctx, func(reader kv.Reader) error {
		summary = cluster.SummarizeVolumes(reader, time.Now())
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	usedBlocks = map[uint64]uint64{}
	for volumes := range slices.Chunk(slices.Collect(maps.Keys(summary.LimitBlocks)), maxUsageVolumes) {
		responses, err := s.queryAllShards(ctx, &wire.ShardQuery{UsageVolumes: volumes}, s.queryShardLinearizably)
		if err != nil {
			return nil, nil, err
		}
		for _, response := range responses {
			for index, volume := range volumes {
				usedBlocks[volume] += min(response.UsedBlocks[index], math.MaxUint64-usedBlocks[volume])
			}
		}
	}
	return summary, usedBlocks, nil
}

func (s *Server) handleGetStats(context.Context, rpc.Peer, *wire.Empty) (*wire.RequestStats, error) {
	return wire.NewRequestStats(s.rpcServer), nil
}
