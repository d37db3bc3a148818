package meta

// The cluster group divides a quota into one share per shard. Each commit carries its
// shard's share and the version of the division, and cannot grow the shard's usage beyond that share. A share is
// lowered only after its shard has fenced all earlier versions, and never below the usage at that fence. So the
// total stays within the quota however far a replica lags.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/meta/combine"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
)

const (
	// shareTimeout bounds one request for a share. The client then resends its commit.
	shareTimeout = timing.FailoverTimeout
	// shareRoundTripCount covers the request, the survey, the fences and the new division.
	shareRoundTripCount = 4 * routing.CallRoundTripCount
)

// requestShare returns a division in which the growth fits. It fails with NoSpace or Unavailable.
func (s *Server) requestShare(request *wire.QuotaShareRequest) (*wire.QuotaShares, error) {
	ctx, cancel := context.WithTimeout(s.lifetime, s.node.ExtendTimeout(shareTimeout, shareRoundTripCount))
	defer cancel()
	shares, err := routing.Call(ctx, s.router, format.ClusterGroup, wire.RaiseQuotaShare, request)
	if err != nil && !errors.Is(err, errcode.NoSpace) {
		return nil, fmt.Errorf("%w: %w", errcode.New(errcode.Unavailable, "shard %d: %v", request.Shard, err), &combine.ShareUnavailableError{Request: request})
	}
	return shares, err
}

// proposeWithinShare proposes the result of newCommand, and repeats that with a larger share after a content.ShareError.
// version is nil if the volume has no quota.
func (s *Server) proposeWithinShare(ctx context.Context, target *shard, volume uint64, kind commandKind, newCommand func(share uint64, version *uint64) rpc.Message) error {
	shares, err := readLocal(s.node.Group(format.ClusterGroup), func(reader kv.Reader) *wire.QuotaShares {
		if cluster.GetQuota(reader, volume) == 0 {
			return nil
		}
		return cluster.GetQuotaShares(reader, volume)
	})
	for requestCount := 0; err == nil; requestCount++ {
		var version *uint64
		if shares != nil {
			version = &shares.Version
		}
		_, err = proposeCommand[wire.Empty](ctx, target, kind, newCommand(shares.GetShare(target.Index), version))
		refusal, needsShare := errors.AsType[*content.ShareError](err)
		if !needsShare {
			break
		}
		if requestCount == maxShareRequests {
			return errcode.New(errcode.Overloaded, "other requests have used %d quota shares of shard %d", maxShareRequests, target.Index)
		}
		shares, err = s.requestShare(refusal.Request)
	}
	return err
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

func (s *Server) readQuota(ctx context.Context, volume uint64) (limit uint64, shares *wire.QuotaShares, err error) {
	err = s.node.Group(format.ClusterGroup).Read(ctx, func(reader kv.Reader) error {
		limit, shares = cluster.GetQuota(reader, volume), cluster.GetQuotaShares(reader, volume)
		return nil
	})
	return limit, shares, err
}

// raiseShare fails with Conflict if the request must be evaluated again.
func (s *Server) raiseShare(ctx context.Context, request *wire.QuotaShareRequest) (*wire.QuotaShares, error) {
	limit, shares, err := s.readQuota(ctx, request.Volume)
	missing := subtractBlocks(sumBlocks(request.UsedBlocks, request.GrowthBlocks), shares.GetShare(request.Shard))
	switch {
	case err != nil:
		return nil, err
	case limit == 0, missing == 0 && shares.Version >= request.MinVersion:
		return shares, nil
	case int(request.Shard) <= len(shares.Blocks) && missing <= subtractBlocks(limit, sumBlocks(shares.Blocks...)):
		return s.awaitDivision(ctx, request, nil)
	}
	reachableResponses, usedBlocks := s.surveyUsage(ctx, request.Volume)
	if err := content.CheckGrowth(request.GrowthBlocks, subtractBlocks(limit, usedBlocks)); err != nil {
		return nil, err
	}
	// Fences that cannot free enough blocks would only delay the growth of other files.
	if _, free := lowerShares(limit, shares.Blocks, reachableResponses); free < request.GrowthBlocks {
		return nil, errcode.New(errcode.Unavailable, "shard %d does not answer, and may use the rest of the quota", slices.Index(reachableResponses, nil)+1)
	}
	return s.awaitDivision(ctx, request, reachableResponses)
}

// surveyUsage returns the responses of the shards that answer a linearizable read, and nil for the others.
// For those, usedBlocks includes any replica's usage.
func (s *Server) surveyUsage(ctx context.Context, volume uint64) (reachableResponses []*wire.ShardQueryResponse, usedBlocks uint64) {
	var staleShards sync.Map
	reachableResponses, _ = s.queryAllShards(ctx, &wire.ShardQuery{UsageVolumes: []uint64{volume}}, func(ctx context.Context, query *wire.ShardQuery) (*wire.ShardQueryResponse, error) {
		response, isStale, err := s.queryRemoteShard(ctx, query)
		if isStale {
			staleShards.Store(int(query.Shard), true)
		}
		return response, err
	})
	for index, response := range reachableResponses {
		usedBlocks = sumBlocks(usedBlocks, sumBlocks(response.GetUsedBlocks()...))
		if _, isStale := staleShards.Load(index + 1); isStale {
			reachableResponses[index] = nil
		}
	}
	return reachableResponses, usedBlocks
}

func (s *Server) handleFenceQuotaShare(ctx context.Context, caller rpc.Peer, fence *wire.QuotaFence) (*wire.ShardQueryResponse, error) {
	if err := s.router.CheckCaller(caller); err != nil {
		return nil, err
	}
	target, err := s.parseShard(ctx, fence.Shard)
	if err != nil {
		return nil, err
	}
	return proposeCommand[wire.ShardQueryResponse](ctx, target, kindFenceQuotaShare, fence)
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
