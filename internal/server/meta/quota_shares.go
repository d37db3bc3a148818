package meta

// From feature level 2 on, the cluster group divides a quota into one share per shard. Each commit carries its
// shard's share and the version of the division, and cannot grow the shard's usage beyond that share. A share is
// lowered only after its shard has fenced all earlier versions, and never below the usage at that fence. So the
// total stays within the quota however far a replica lags.

import (
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
)

// shareTimeout bounds one request for a share. The client then resends its commit.
const shareTimeout = 5 * time.Second

// requestShare returns a division in which the growth fits. It fails with NoSpace or Unavailable.
func (s *Server) requestShare(request *wire.QuotaShareRequest) (*wire.QuotaShares, error) {
	ctx, cancel := context.WithTimeout(s.lifetime, shareTimeout)
	defer cancel()
	shares, err := routing.Call(ctx, s.router, format.ClusterGroup, wire.RaiseQuotaShare, request)
	if err != nil && !errors.Is(err, errcode.NoSpace) {
		return nil, errcode.New(errcode.Unavailable, "raise the quota share of shard %d: %v", request.Shard, err)
	}
	return shares, err
}

func (s *Server) handleRaiseQuotaShare(ctx context.Context, caller rpc.Peer, request *wire.QuotaShareRequest) (*wire.QuotaShares, error) {
	if err := s.router.CheckCaller(caller); err != nil {
		return nil, err
	}
	if err := s.router.CheckShard(ctx, request.Shard); err != nil {
		return nil, err
	}
	if err := s.node.Group(format.ClusterGroup).AwaitLeader(ctx); err != nil {
		return nil, err
	}
	for {
		if shares, err := s.raiseShare(ctx, request); !errors.Is(err, errcode.Conflict) || ctx.Err() != nil {
			return shares, err
		}
	}
}

// raiseShare fails with Conflict if another request has changed the division meanwhile.
func (s *Server) raiseShare(ctx context.Context, request *wire.QuotaShareRequest) (shares *wire.QuotaShares, err error) {
	var limit uint64
	err = s.node.Group(format.ClusterGroup).Read(ctx, func(reader kv.Reader) error {
		limit, shares = cluster.GetQuota(reader, request.Volume), cluster.GetQuotaShares(reader, request.Volume)
		return nil
	})
	required := sumBlocks(request.UsedBlocks, request.GrowthBlocks)
	missing := subtractBlocks(required, shares.GetShare(request.Shard))
	switch {
	case err != nil:
		return nil, err
	case limit == 0, missing == 0 && shares.Version >= request.MinVersion:
		return shares, nil
	}
	unassigned := subtractBlocks(limit, sumBlocks(shares.Blocks...))
	needsRedivision := len(shares.Blocks) < int(request.Shard) || missing > unassigned
	if needsRedivision {
		if err := s.checkGrowthFits(ctx, request, limit); err != nil {
			return nil, err
		}
	}
	// Only one change of a version can apply, so concurrent requests wait for the first and start again.
	err = errcode.New(errcode.Conflict, "the quota shares of volume %016x have changed", request.Volume)
	_, _, _ = s.shareChanges.Do(strconv.FormatUint(request.Volume, 16), func() (any, error) {
		if !needsRedivision {
			shares.Blocks[request.Shard-1] += missing + (unassigned-missing)/2
		} else if err = s.redivideQuota(ctx, request, limit, shares); err != nil {
			return nil, err
		}
		err = s.storeShares(ctx, shares, limit, request.MinVersion)
		return nil, err
	})
	return shares, err
}

// checkGrowthFits refuses growth beyond the quota without a log entry. For a shard without a quorum, it takes any replica's usage.
func (s *Server) checkGrowthFits(ctx context.Context, request *wire.QuotaShareRequest, limit uint64) error {
	factsByShard, _ := s.queryAllShards(ctx, &wire.ShardQuery{UsageVolumes: []uint64{request.Volume}}, s.queryRemoteShard)
	for _, facts := range factsByShard {
		limit = subtractBlocks(limit, sumBlocks(facts.GetUsedBlocks()...))
	}
	return content.CheckGrowth(request.GrowthBlocks, limit)
}

// redivideQuota lowers the share of each shard that answers to its usage. If the growth then fits, the requesting
// shard gets it, and half of the remainder is spread over the shards.
func (s *Server) redivideQuota(ctx context.Context, request *wire.QuotaShareRequest, limit uint64, shares *wire.QuotaShares) error {
	fenceContext, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	factsByShard, fenceErr := s.queryAllShards(fenceContext, &wire.ShardQuery{}, func(ctx context.Context, query *wire.ShardQuery) (*wire.ShardFacts, error) {
		return routing.Call(ctx, s.router, query.Shard, wire.FenceQuotaShare, &wire.QuotaFence{Volume: request.Volume, Shard: query.Shard, MinVersion: shares.Version + 1})
	})
	// A shard that does not answer keeps its share. Before the first division nothing bounds its usage.
	isBounded := len(shares.Blocks) > 0
	blocks := make([]uint64, len(factsByShard))
	copy(blocks, shares.Blocks)
	for index, facts := range factsByShard {
		if facts != nil {
			blocks[index] = facts.UsedBlocks[0]
		}
	}
	free := subtractBlocks(limit, sumBlocks(blocks...))
	switch {
	case fenceErr != nil && (!isBounded || free < request.GrowthBlocks):
		return errcode.New(errcode.Unavailable, "shard %d may use the rest of the quota: %v", slices.Index(factsByShard, nil)+1, fenceErr)
	case free < request.GrowthBlocks:
		return content.CheckGrowth(request.GrowthBlocks, free)
	}
	blocks[request.Shard-1] += request.GrowthBlocks
	for index, facts := range factsByShard {
		if facts != nil {
			blocks[index] += (free - request.GrowthBlocks) / uint64(2*len(blocks))
		}
	}
	shares.Blocks = blocks
	return nil
}

// storeShares replaces the version that shares was read at, and sets the new one.
func (s *Server) storeShares(ctx context.Context, shares *wire.QuotaShares, limit, minVersion uint64) error {
	change := &wire.QuotaSharesChange{Shares: shares, ExpectedVersion: shares.Version, ExpectedLimitBlocks: limit}
	// A fence is ahead of the cluster group after that group's recovery, or the restore of a purged volume.
	shares.Version = max(shares.Version+1, minVersion)
	return cluster.ProposeQuotaShares(ctx, s.node.Group(format.ClusterGroup), change)
}

func (s *Server) handleFenceQuotaShare(ctx context.Context, caller rpc.Peer, fence *wire.QuotaFence) (*wire.ShardFacts, error) {
	if err := s.router.CheckCaller(caller); err != nil {
		return nil, err
	}
	target, err := s.parseShard(ctx, fence.Shard)
	if err != nil {
		return nil, err
	}
	return proposeCommand[wire.ShardFacts](ctx, target, kindFenceQuotaShare, fence)
}

// sumBlocks saturates at the largest uint64.
func sumBlocks(counts ...uint64) (sum uint64) {
	for _, count := range counts {
		sum += min(count, math.MaxUint64-sum)
	}
	return sum
}

// subtractBlocks saturates at 0.
func subtractBlocks(minuend, subtrahend uint64) uint64 { return minuend - min(minuend, subtrahend) }
