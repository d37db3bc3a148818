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

// encodeCommit returns the command of a commit. If the commit can grow a file of a volume with a
// quota, the command carries this shard's part of it: what the local replicas of the other shards
// leave. Every replica then decides alike, and exactly as far as this shard's files are concerned.
func (s *shard) encodeCommit(request *wire.CommitRequest) ([]byte, error) {
	if request.Edge == nil {
		return encodeCommand(kindCommit, request)
	}
	limit, err := readLocal(s.node.Group(format.ClusterGroup), func(reader kv.Reader) uint64 { return cluster.GetQuota(reader, request.Volume) })
	if err != nil {
		return nil, err
	}
	if limit == 0 {
		return encodeCommand(kindCommit, request)
	}
	for index := uint32(1); index <= s.ShardCount; index++ {
		if index == s.Index {
			continue
		}
		used, err := readLocal(s.node.Group(index), func(reader kv.Reader) uint64 {
			return content.GetUsedBlocks(reader, format.VolumeID(request.Volume))
		})
		if err != nil {
			return nil, err
		}
		limit -= min(limit, used)
	}
	return encodeCommand(kindLimitedCommit, &wire.LimitedCommitCommand{Commit: request, ShardLimitBlocks: limit})
}

// getQuota reads each shard linearizably, one after the other.
func (s *Server) getQuota(ctx context.Context, _ rpc.Peer, request *wire.Quota) (*wire.Quota, error) {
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
