package meta

// The cluster group's leader changes the division of a quota for a batch of requests at a time, in FIFO order.

import (
	"context"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
)

const (
	// divisionTimeout bounds the fences, which are one of the three steps of a batch. Only shards that have just answered a
	// read are fenced, so one without a quorum rarely costs this time.
	divisionTimeout = timing.FailoverTimeout
	// maxFenceDelay bounds the time that the commits of one batch get to use their shares before the next fence.
	maxFenceDelay = 250 * time.Millisecond
)

// shareWaiter is a request in a shareQueues.
type shareWaiter struct {
	*wire.QuotaShareRequest
	// reachableResponses is the result of surveyUsage, or nil if the unassigned blocks seemed to suffice.
	reachableResponses []*wire.ShardQueryResponse
	// isGranted, shares and err are final once done is closed.
	isGranted bool
	shares    *wire.QuotaShares
	err       error
	done      chan struct{}
}

// shareQueues has an entry for each volume for which runDivisions is running. The zero value is empty.
type shareQueues struct {
	mutex    failstop.Mutex
	byVolume map[uint64][]*shareWaiter
}

// addWaiter reports whether the caller must start runDivisions.
func (q *shareQueues) addWaiter(waiter *shareWaiter) (isNewQueue bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.byVolume == nil {
		q.byVolume = map[uint64][]*shareWaiter{}
	}
	waiters, isRunning := q.byVolume[waiter.Volume]
	q.byVolume[waiter.Volume] = append(waiters, waiter)
	return !isRunning
}

// takeBatch removes the volume's queue if it is empty.
func (q *shareQueues) takeBatch(volume uint64) []*shareWaiter {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch := q.byVolume[volume]
	if q.byVolume[volume] = nil; len(batch) == 0 {
		delete(q.byVolume, volume)
	}
	return batch
}

// awaitDivision fails with Conflict if the request must be evaluated again.
func (s *Server) awaitDivision(ctx context.Context, request *wire.QuotaShareRequest, reachableResponses []*wire.ShardQueryResponse) (*wire.QuotaShares, error) {
	waiter := &shareWaiter{QuotaShareRequest: request, reachableResponses: reachableResponses, done: make(chan struct{})}
	if s.shareQueues.addWaiter(waiter) {
		s.commitTasks.Go(func() { s.runDivisions(request.Volume) })
	}
	select {
	case <-waiter.done:
		return waiter.shares, waiter.err
	case <-ctx.Done():
		return nil, errcode.New(errcode.Unavailable, "wait for the division of the quota of volume %016x: %v", request.Volume, ctx.Err())
	}
}

// runDivisions outlives the requests, so the retry of one that has timed out finds its share.
func (s *Server) runDivisions(volume uint64) {
	for batch := s.shareQueues.takeBatch(volume); len(batch) > 0; batch = s.shareQueues.takeBatch(volume) {
		startTime := time.Now()
		shares, hasFenced, err := s.divideQuota(volume, batch)
		for _, waiter := range batch {
			// A refusal would be wrong here: the blocks may have gone to another copy of the same commit.
			if waiter.shares, waiter.err = shares, err; err == nil && !waiter.isGranted {
				waiter.err = errcode.New(errcode.Conflict, "other requests have taken the free blocks of volume %016x", volume)
			}
			close(waiter.done)
		}
		if hasFenced {
			_ = periodic.Sleep(s.lifetime, min(time.Since(startTime), maxFenceDelay))
		}
	}
}

// divideQuota sets isGranted for the waiters whose growth fits the returned division.
func (s *Server) divideQuota(volume uint64, batch []*shareWaiter) (shares *wire.QuotaShares, hasFenced bool, err error) {
	ctx, cancel := context.WithTimeout(s.lifetime, 3*s.router.ExtendTimeout(divisionTimeout))
	defer cancel()
	limit, shares, err := s.readQuota(ctx, volume)
	if err != nil || limit == 0 {
		return nil, false, err
	}
	previousBlocks := slices.Clone(shares.Blocks)
	grantUnassignedBlocks(batch, limit, shares.Blocks)
	var reachableResponses []*wire.ShardQueryResponse
	var minVersion uint64
	for _, waiter := range batch {
		if minVersion = max(minVersion, waiter.MinVersion); !waiter.isGranted && waiter.reachableResponses != nil {
			reachableResponses = waiter.reachableResponses
		}
	}
	if hasFenced = reachableResponses != nil; hasFenced {
		shares.Blocks = grantFreeBlocks(batch, limit, previousBlocks, s.fenceShards(ctx, shares, reachableResponses))
	}
	hasGrant := slices.ContainsFunc(batch, func(waiter *shareWaiter) bool { return waiter.isGranted })
	if !hasGrant || !hasFenced && shares.Version >= minVersion && slices.Equal(shares.Blocks, previousBlocks) {
		return shares, hasFenced, nil
	}
	change := &wire.QuotaSharesChange{Shares: shares, ExpectedVersion: shares.Version, ExpectedLimitBlocks: limit}
	// A fence is ahead of the cluster group after that group's recovery, or the restore of a purged volume.
	shares.Version = max(shares.Version+1, minVersion)
	return shares, hasFenced, cluster.ProposeQuotaShares(ctx, s.node.Group(format.ClusterGroup), change)
}

// grantUnassignedBlocks raises the shares in blocks: for each request by what it lacks, and half of the unassigned rest.
func grantUnassignedBlocks(batch []*shareWaiter, limit uint64, blocks []uint64) {
	grantedGrowth := make([]uint64, len(blocks))
	for _, waiter := range batch {
		index := int(waiter.Shard) - 1
		if index >= len(blocks) {
			continue
		}
		missing := subtractBlocks(sumBlocks(waiter.UsedBlocks, grantedGrowth[index], waiter.GrowthBlocks), blocks[index])
		unassigned := subtractBlocks(limit, sumBlocks(blocks...))
		if waiter.isGranted = missing <= unassigned; !waiter.isGranted {
			// An earlier request may be for the same commit, whose share a fence would take away again.
			waiter.isGranted = sumBlocks(waiter.UsedBlocks, waiter.GrowthBlocks) <= blocks[index]
			continue
		}
		if grantedGrowth[index] += waiter.GrowthBlocks; missing > 0 {
			blocks[index] += missing + (unassigned-missing)/2
		}
	}
}

// fenceShards fences the version of shares in the reachable shards, and returns the usage of those that answer.
func (s *Server) fenceShards(ctx context.Context, shares *wire.QuotaShares, reachableResponses []*wire.ShardQueryResponse) []*wire.ShardQueryResponse {
	ctx, cancel := context.WithTimeout(ctx, s.router.ExtendTimeout(divisionTimeout))
	defer cancel()
	fencedResponses, _ := s.queryAllShards(ctx, &wire.ShardQuery{}, func(ctx context.Context, query *wire.ShardQuery) (*wire.ShardQueryResponse, error) {
		if index := int(query.Shard) - 1; index < len(reachableResponses) && reachableResponses[index] == nil {
			return nil, errcode.Unavailable
		}
		return routing.Call(ctx, s.router, query.Shard, wire.FenceQuotaShare, &wire.QuotaFence{Volume: shares.Volume, Shard: query.Shard, MinVersion: shares.Version + 1})
	})
	return fencedResponses
}

// grantFreeBlocks returns shares that consist of the usage at the fence, the growth of the requests that fit, and an
// equal part of half of the remainder.
func grantFreeBlocks(batch []*shareWaiter, limit uint64, previousBlocks []uint64, fencedResponses []*wire.ShardQueryResponse) []uint64 {
	blocks, free := lowerShares(limit, previousBlocks, fencedResponses)
	for _, waiter := range batch {
		if waiter.isGranted = waiter.GrowthBlocks <= free; waiter.isGranted {
			blocks[waiter.Shard-1] += waiter.GrowthBlocks
			free -= waiter.GrowthBlocks
		}
	}
	for index, response := range fencedResponses {
		if response != nil {
			blocks[index] += free / uint64(2*len(blocks))
		}
	}
	return blocks
}

// lowerShares replaces the share of each shard that has responded with its usage, and also returns the rest of the limit.
func lowerShares(limit uint64, previousBlocks []uint64, responsesByShard []*wire.ShardQueryResponse) (blocks []uint64, free uint64) {
	blocks = make([]uint64, max(len(responsesByShard), len(previousBlocks)))
	copy(blocks, previousBlocks)
	for index, response := range responsesByShard {
		if response != nil {
			blocks[index] = response.UsedBlocks[0]
		}
	}
	if len(previousBlocks) == 0 && slices.Contains(responsesByShard, nil) {
		return blocks, 0 // Before the first division, nothing bounds the usage of a shard.
	}
	return blocks, subtractBlocks(limit, sumBlocks(blocks...))
}
