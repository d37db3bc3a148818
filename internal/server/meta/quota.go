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

func (s *Server) handleReserveQuota(ctx context.Context, _ rpc.Peer, request *wire.ReserveQuotaRequest) (*wire.Empty, error) {
	target, err := s.parseShard(ctx, request.Shard)
	if err == nil {
		err = s.features.RequireLevel(ctx, format.FeatureLevel4)
	}
	if err != nil {
		return nil, err
	}
	return &wire.Empty{}, s.proposeWithinShare(ctx, target, request.Volume, kindReserveQuota, func(share uint64, version *uint64) rpc.Message {
		return &wire.ReserveQuotaCommand{Request: request, ShardLimitBlocks: share, ShareVersion: version}
	})
}
