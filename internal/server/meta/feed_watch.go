package meta

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/topology"
)

const (
	// feedCheckInterval is the longest time that a watcher waits beside a new record. Commits never wake a watcher.
	feedCheckInterval = 250 * time.Millisecond
	// A watch lasts until watchMargin before its caller's deadline, but at least minWatchDuration.
	minWatchDuration = 3 * time.Second
	watchMargin      = 2 * watchReadTimeout
	watchReadTimeout = time.Second
)

// feedSignal wakes the watchers of a server's feeds. The zero value is ready.
type feedSignal struct {
	mutex   failstop.Mutex
	changed chan struct{}
}

// subscribe returns a channel that the next call of notify closes.
func (s *feedSignal) subscribe() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.changed
}

func (s *feedSignal) notify() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// signalFeedNews runs while this server leads target.
func (s *Server) signalFeedNews(ctx context.Context, target *shard) {
	defer s.feedSignal.notify()
	var signaled uint64
	for range periodic.ImmediateTicks(ctx, feedCheckInterval) {
		if newest, _ := readLocal(target.group, content.GetFeedSequence); newest != signaled {
			signaled = newest
			s.feedSignal.notify()
		}
	}
}

func (s *Server) handleWatchFeeds(ctx context.Context, _ rpc.Peer, request *wire.WatchFeedsRequest) (*wire.WatchFeedsResponse, error) {
	if len(request.Feeds) > topology.MaxGroupCount {
		return nil, errcode.New(errcode.TooLarge, "request has %d feeds, expected at most %d", len(request.Feeds), topology.MaxGroupCount)
	}
	deadline, _ := ctx.Deadline()
	timeout := time.NewTimer(max(minWatchDuration, max(time.Until(deadline), 0)-watchMargin))
	defer timeout.Stop()
	for {
		changed := s.feedSignal.subscribe()
		response, hasNews := s.readFeeds(ctx, request)
		if hasNews {
			return response, nil
		}
		select {
		case <-changed:
		case <-timeout.C:
			return response, nil
		case <-ctx.Done():
			return response, nil
		}
	}
}

// readFeeds starts a Raft round only for the shards that have news. A deposed leader must not deliver deletions that
// a recovery has undone, but its silence only delays them until it steps down.
func (s *Server) readFeeds(ctx context.Context, request *wire.WatchFeedsRequest) (response *wire.WatchFeedsResponse, hasNews bool) {
	response = &wire.WatchFeedsResponse{}
	var reads sync.WaitGroup
	defer reads.Wait()
	for _, feed := range request.Feeds {
		result := &wire.WatchFeedsResponse_Result{IsDeclined: true}
		response.Results = append(response.Results, result)
		if feed.Shard < 1 || feed.Shard > s.router.GetShardCount() {
			hasNews = true
			continue
		}
		if refusal, isRefused := errors.AsType[*errcode.Error](s.getShard(feed.Shard).group.CheckLeader()); isRefused {
			result.LeaderAddress, hasNews = refusal.Redirect, true
			continue
		}
		if newest, err := readLocal(s.getShard(feed.Shard).group, content.GetFeedSequence); err == nil && newest <= feed.Cursor {
			result.IsDeclined = false
			continue
		}
		hasNews = true
		reads.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, watchReadTimeout)
			defer cancel()
			page, err := s.handleReadChanges(ctx, rpc.Peer{}, &wire.ReadChangesRequest{Shard: feed.Shard, Cursor: feed.Cursor, Groups: request.Groups})
			result.Page, result.IsDeclined = page, err != nil
		})
	}
	return response, hasNews
}
