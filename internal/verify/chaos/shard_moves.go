package chaos

import (
	"context"
	"errors"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/topology"
)

// maxMoveHeadStart is about the time that the move of a small shard takes, so a fault meets any of its steps.
const maxMoveHeadStart = 300 * time.Millisecond

func (r *runner) getReplicaCount() int {
	return topology.GetReplicaCount(topology.DefaultReplicaCount, len(r.cluster.MetaNodes()))
}

// startShardMove moves a random replica to a server that lacks its group.
func (i *injector) startShardMove(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	cluster, err := i.connection.Meta().RefreshCluster(ctx)
	if err != nil {
		return err
	}
	group := i.random.IntN(len(cluster.Groups))
	var sources []string
	for _, index := range cluster.Groups[group].Servers {
		sources = append(sources, cluster.MetaNames[index])
	}
	targets := topology.Exclude(cluster.MetaNames, sources...)
	request := &wire.MoveShardRequest{Shard: uint32(group), Source: sources[i.random.IntN(len(sources))], Target: targets[i.random.IntN(len(targets))]}
	_, err = metaclient.Call(ctx, i.connection.Meta(), format.ClusterGroup, wire.MoveShard, request)
	if errors.Is(err, errcode.InvalidArgument) {
		return nil // The cluster has just started a move of that group by itself.
	}
	return errors.Join(err, i.sleepUpTo(ctx, maxMoveHeadStart))
}
