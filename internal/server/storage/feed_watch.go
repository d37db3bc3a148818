package storage

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// In the background, a server keeps one WatchFeeds request at each metadata server, for all shards which that one
// leads. So neither an idle nor a busy cluster has requests in proportion to servers times shards. A shard that no
// watch covers is polled, which also finds its leader.

// feedWatch is one WatchFeeds request.
type feedWatch struct {
	followers  []*follower
	isFinished atomic.Bool
}

// newFeedDispatcher returns a periodic task that starts a request for each feed that has none.
func (s *Server) newFeedDispatcher() func(context.Context) error {
	watches := map[string]*feedWatch{} // by address
	return func(ctx context.Context) error {
		maps.DeleteFunc(watches, func(_ string, watch *feedWatch) bool { return watch.isFinished.Load() })
		current, started := s.assignment.Load(), map[string][]*follower{}
		for _, f := range current.followers {
			leader := s.meta.GetLeaderAddress(f.shard)
			canWatch := current.MetaFeatureLevel >= format.FeatureLevel3 && f.isWatchable.Load() && !s.meta.GetLeaderStatus(f.shard).Unresponsive
			switch watch := watches[leader]; {
			case canWatch && watch == nil:
				started[leader] = append(started[leader], f)
			case !canWatch || !slices.Contains(watch.followers, f):
				s.startPoll(ctx, f)
			}
		}
		for leader, followers := range started {
			watch := &feedWatch{followers: followers}
			watches[leader] = watch
			s.tasks.Go(func() {
				defer watch.isFinished.Store(true)
				s.watchFeeds(ctx, leader, followers)
			})
		}
		return nil
	}
}

// startPoll runs followFeed in the background, unless it already does.
func (s *Server) startPoll(ctx context.Context, f *follower) {
	if f.isPolled.Swap(true) {
		return
	}
	s.tasks.Go(func() {
		defer f.isPolled.Store(false)
		wasFailing := f.isFailing.Load()
		err := s.followFeed(ctx, f)
		if f.isWatchable.Store(err == nil); err != nil && !wasFailing && ctx.Err() == nil {
			s.config.Logger.Warn("cannot follow a change feed, and will retry", "shard", f.shard, "error", err)
		}
	})
}

// watchFeeds applies one response of leader. It holds no follower's lock while it waits.
func (s *Server) watchFeeds(ctx context.Context, leader string, followers []*follower) {
	current, requestTime := s.assignment.Load(), time.Now()
	request := &wire.WatchFeedsRequest{Groups: current.heldGroups}
	for _, f := range followers {
		request.Feeds = append(request.Feeds, &wire.WatchFeedsRequest_Feed{Shard: f.shard, Cursor: f.cursor.Load()})
	}
	timeout := s.config.CallTimeout
	if current.isLarge() {
		timeout *= 2
	}
	callContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := wire.WatchFeeds.Call(callContext, s.pool, leader, request)
	for index, f := range followers {
		if err != nil || len(response.Results) != len(followers) || !s.applyWatchResult(ctx, f, current, requestTime, request.Feeds[index].Cursor, response.Results[index]) {
			f.isWatchable.Store(false)
			s.startPoll(ctx, f)
		}
	}
}

// applyWatchResult reports whether f needs no poll.
func (s *Server) applyWatchResult(ctx context.Context, f *follower, requested *assignment, requestTime time.Time, cursor uint64, result *wire.WatchFeedsResponse_Result) bool {
	if result.IsDeclined {
		s.meta.NoteLeader(f.shard, result.LeaderAddress)
		return false
	}
	f.isFailing.Store(false)
	// Whoever holds the lock reads the feed too.
	if result.Page == nil || !f.lock.TryAcquire(1) {
		return true
	}
	defer f.lock.Release(1)
	if f.cursor.Load() != cursor || !slices.Contains(s.assignment.Load().followers, f) {
		return true
	}
	isApplied, err := s.applyPage(ctx, f, requested, requestTime, result.Page)
	return isApplied && err == nil && !result.Page.More && !result.Page.Trimmed
}
