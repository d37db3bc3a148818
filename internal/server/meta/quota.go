package meta

import (
	"context"
	"math"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

// handleGetQuota reads each shard linearizably, one after the other.
func (s *Server) handleGetQuota(ctx context.Context, _ rpc.Peer, request *wire.Quota) (*wire.Quota, error) {
	quota := &wire.Quota{Volume: request.Volume}
	for _, replica := range s.shards {
		err := replica.group.Read(ctx, func(reader kv.Reader) error {
			quota.UsedBlocks += min(content.GetUsedBlocks(reader, format.VolumeID(request.Volume)), math.MaxUint64-quota.UsedBlocks)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return quota, s.node.Group(format.ClusterGroup).Read(ctx, func(reader kv.Reader) error {
		quota.LimitBlocks = cluster.GetQuota(reader, request.Volume)
		return nil
	})
}
