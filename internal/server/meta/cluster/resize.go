package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
	"github.com/blindfs/blindfs/internal/server/topology"
)

// Shards are added in two steps. The topology gets their groups first, so that snapshots, revocations and the expiry
// of sessions wait for them from then on. Once they have caught up with the cluster group, the placement map
// opens them: storage servers follow their change feeds, and clients create files in them.

func (s *service) handleResizeMetadata(ctx context.Context, origin *rpc.Mutation, _ rpc.Peer, request *wire.ResizeMetadataRequest) (*wire.Empty, error) {
	reports := s.queryMetaServers(ctx)
	return &wire.Empty{}, s.node.UpdateTopology(ctx, origin, func(next *wire.Topology) error {
		if request.ReplicaCount != 0 {
			if err := topology.CheckReplicaCount(request.ReplicaCount, len(topology.ListActiveServers(next))); err != nil {
				return err
			}
			next.ReplicaCount = request.ReplicaCount
		}
		if request.ShardCount == 0 {
			return nil
		}
		return topology.AddShards(next, reports, request.ShardCount)
	})
}

func (s *service) countOpenShards(placementMap *wire.PlacementMap) uint32 {
	return s.config.ShardCount + placementMap.AddedShardCount
}

// openAddedShards publishes the shards of the topology once they enforce all that the others do.
func (s *service) openAddedShards(ctx context.Context) error {
	current := s.node.GetTopology()
	shardCount := uint32(len(current.Groups) - 1)
	placementMap, err := s.readPlacement(ctx)
	if err != nil || s.countOpenShards(placementMap) >= shardCount || slices.ContainsFunc(current.Groups, (*wire.Assignment).GetMoving) {
		return err
	}
	var required wire.ShardQueryResponse
	err = s.group.ReadLocal(func(reader kv.Reader) error {
		required.AccessVersion, required.SessionsVersion = accessVersion.get(reader), sessionsVersion.get(reader)
		return nil
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, s.config.StatusTimeout)
	defer cancel()
	return s.updatePlacement(ctx, rpc.NoMutation, func(next *wire.PlacementMap) (bool, error) {
		// A placement group that started to move before this map can finish without asking the new shards for their fences.
		for _, group := range next.Groups {
			required.PlacementEpoch = max(required.PlacementEpoch, group.Epoch)
		}
		for ; s.countOpenShards(next) < shardCount; next.AddedShardCount++ {
			if err := s.waitForShard(ctx, s.countOpenShards(next)+1, &required); err != nil {
				return false, err
			}
		}
		return true, nil
	})
}

func (s *service) waitForShard(ctx context.Context, shard uint32, required *wire.ShardQueryResponse) error {
	for ; ; time.Sleep(enforcementPollInterval) {
		response, err := routing.Call(ctx, s.config.Router, shard, wire.QueryShard, &wire.ShardQuery{Shard: shard})
		if err != nil || response.AccessVersion >= required.AccessVersion && response.SessionsVersion >= required.SessionsVersion && response.PlacementEpoch >= required.PlacementEpoch {
			return err
		}
	}
}

// NewOutdatedClientError refuses a client of feature level 0, which would look for some files in the wrong shard.
func NewOutdatedClientError() error {
	return errcode.New(errcode.UnsupportedVersion, "shards were added to the cluster; upgrade this client")
}
