package meta

import (
	"context"
	"math"

	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/kv"
	"github.com/blindfs/blindfs/internal/meta/cluster"
	"github.com/blindfs/blindfs/internal/meta/content"
	"github.com/blindfs/blindfs/internal/rpc"
	"github.com/blindfs/blindfs/internal/wire"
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
