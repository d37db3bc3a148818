package cluster

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/topology"
)

// The leader of the cluster group keeps the topology: it admits, drains and removes metadata servers, and plans
// where the Raft groups go. The groups then move by themselves; see package consensus.

// planningInterval is the period at which the metadata servers are polled, and the time that each has to answer.
const planningInterval = time.Second

func (s *service) queryMetaServers(ctx context.Context) topology.Reports {
	ctx, cancel := context.WithTimeout(ctx, planningInterval)
	defer cancel()
	return s.node.QueryMembers(ctx, func(string) bool { return true })
}

// maintainTopology ends and starts moves, and spreads the leaders, until the term ends.
func (s *service) maintainTopology(ctx context.Context) {
	var load topology.LoadMeter
	for range periodic.Ticks(ctx, planningInterval) {
		if s.features.CheckMinLevel() != nil {
			continue
		}
		reports := s.queryMetaServers(ctx)
		requestRates := load.RecordReports(reports, time.Now())
		err := s.node.UpdateTopology(ctx, rpc.NoMutation, func(next *wire.Topology) error {
			s.node.RecordMovedAddresses(next)
			if topology.Advance(next, reports); requestRates != nil {
				topology.BalanceLeaders(next, reports, requestRates)
			}
			return nil
		})
		if err = errors.Join(err, s.openAddedShards(ctx)); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("planning the topology failed", "error", err)
		}
	}
}

func (s *service) handleAddMetaServer(ctx context.Context, origin *rpc.Mutation, _ rpc.Peer, request *wire.MetaMember) (*wire.Empty, error) {
	if err := validateName("server name", request.Name); err != nil {
		return nil, err
	}
	err := s.node.UpdateTopology(ctx, origin, func(next *wire.Topology) error {
		added := &wire.MetaMember{Name: request.Name, Address: request.Address}
		if existing := topology.FindMember(next, added.Name); existing != nil && !existing.Draining && existing.Address == added.Address && added.Address != "" {
			return nil
		} else if existing != nil {
			return errcode.New(errcode.Exists, "the cluster has or had a metadata server %q", added.Name)
		}
		err := cmp.Or(topology.CheckGrowth(len(next.Members)), s.node.CheckAddress(consensus.Member{Name: added.Name, Address: added.Address}))
		next.Members = append(next.Members, added)
		return err
	})
	// The server gets its configuration only after the reply, so it holds no commit that a forced rejoin could overlook.
	if err == nil && s.config.RecordMetaName != nil {
		err = s.config.RecordMetaName(ctx, request.Name)
	}
	return &wire.Empty{}, err
}

// isMetaServer tells the two kinds of server apart in a request that names either.
func (s *service) isMetaServer(ctx context.Context, name string) (isMeta bool, err error) {
	err = s.group.Read(ctx, func(kv.Reader) error { return nil })
	return topology.FindMember(s.node.GetTopology(), name) != nil, err
}

func (s *service) drainMetaServer(ctx context.Context, origin *rpc.Mutation, request *wire.DrainServerRequest) error {
	return s.node.UpdateTopology(ctx, origin, func(next *wire.Topology) error {
		member, size := topology.FindMember(next, request.Name), topology.GetGroupSize(next)
		if member.Removed {
			return errcode.New(errcode.NotFound, "metadata server %q was removed", request.Name)
		}
		member.Draining = !request.Cancel
		if count := len(topology.ListActiveServers(next)); count < size {
			return errcode.New(errcode.InvalidArgument, "drain %q: %d metadata servers would remain, expected at least the %d replicas of a shard", request.Name, count, size)
		}
		return nil
	})
}

func (s *service) removeMetaServer(ctx context.Context, origin *rpc.Mutation, name string) error {
	if s.queryMetaServers(ctx)[name] != nil {
		return errcode.New(errcode.Conflict, "metadata server %q is running; drain it and stop it first", name)
	}
	return s.node.UpdateTopology(ctx, origin, func(next *wire.Topology) error {
		member := topology.FindMember(next, name)
		if count := len(topology.ListHeldGroups(next, name)); count > 0 || !member.Draining {
			return errcode.New(errcode.Conflict, "metadata server %q holds %d Raft groups and is not drained; drain it first", name, count)
		}
		member.Removed = true
		return nil
	})
}

func (s *service) handleMoveShard(ctx context.Context, origin *rpc.Mutation, _ rpc.Peer, request *wire.MoveShardRequest) (*wire.Empty, error) {
	return &wire.Empty{}, s.node.UpdateTopology(ctx, origin, func(next *wire.Topology) error {
		if uint64(request.Shard) >= uint64(len(next.Groups)) {
			return errcode.New(errcode.NotFound, "shard is %d, expected at most %d", request.Shard, len(next.Groups)-1)
		}
		assignment := next.Groups[request.Shard]
		switch hasSource, hasTarget := slices.Contains(assignment.Servers, request.Source), slices.Contains(assignment.Servers, request.Target); {
		case topology.FindMember(next, request.Source) == nil:
			return errcode.New(errcode.NotFound, "metadata server %q", request.Source)
		case !slices.Contains(topology.ListActiveServers(next), request.Target):
			return errcode.New(errcode.NotFound, "metadata server %q does not exist or is drained", request.Target)
		case hasSource == hasTarget:
			return errcode.New(errcode.InvalidArgument, "shard %d is on %v, expected it on %q and not on %q", request.Shard, assignment.Servers, request.Source, request.Target)
		case hasSource: // Otherwise the request was sent twice.
			topology.StartMove(next, assignment, topology.Replace(assignment.Servers, request.Source, request.Target))
		}
		return nil
	})
}
