package cluster

import (
	"context"
	"sync"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
)

// barrierTimeout outlasts an election in a shard.
const barrierTimeout = timing.FailoverTimeout

// commitBarriers returns once each command that any group's leader has proposed has applied or never will, except in
// the shards that it returns.
func (s *service) commitBarriers(ctx context.Context) (unconfirmedShards []uint32, err error) {
	if err := s.proposeCommand(ctx, rpc.NoMutation, &wire.ClusterCommand{RecordServiceTime: true}).err; err != nil {
		return nil, err
	}
	callContext, cancel := context.WithTimeout(ctx, s.config.Router.ExtendTimeout(barrierTimeout))
	defer cancel()
	failures := make([]error, s.config.Router.GetShardCount())
	var calls sync.WaitGroup
	for index := range uint32(len(failures)) {
		calls.Go(func() {
			_, failures[index] = routing.Call(callContext, s.config.Router, index+1, wire.QueryShard, &wire.ShardQuery{Shard: index + 1, CommitBarrier: true})
		})
	}
	calls.Wait()
	for index, failure := range failures {
		if failure != nil {
			unconfirmedShards = append(unconfirmedShards, uint32(index+1))
		}
	}
	return unconfirmedShards, ctx.Err()
}
