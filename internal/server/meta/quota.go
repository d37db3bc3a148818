package meta

import (
	"context"
	"math"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
)

func (s *Server) handleGetQuota(ctx context.Context, _ rpc.Peer, request *wire.Quota) (*wire.Quota, error) {
	quota := &wire.Quota{Volume: request.Volume}
	responsesByShard, err := s.queryAllShards(ctx, &wire.ShardQuery{UsageVolumes: []uint64{request.Volume}}, s.queryShardLinearizably)
	if err != nil {
		return nil, err
	}
	for _, response := range responsesByShard {
		quota.UsedBlocks += min(response.UsedBlocks[0], math.MaxUint64-quota.UsedBlocks)
	}
	return quota, s.node.Group(format.ClusterGroup).Read(ctx, func(reader kv.Reader) error {
		quota.LimitBlocks = cluster.GetQuota(reader, request.Volume)
		return nil
	})
}
