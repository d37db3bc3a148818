package storage

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// follower is this server's position in the change feed of one shard.
type follower struct {
	shard uint32
	// started is closed once the cursor has first reached the end of the feed. A reconciliation that begins
	// later covers every change before the cursor.
	started chan struct{}
	// stopped is closed once the assignment no longer has this follower.
	stopped   chan struct{}
	lock      *semaphore.Weighted // guards isStarted and endTime
	isStarted bool
	// endTime precedes every change after the cursor. It is zero until the cursor has first reached the end of the feed.
	endTime time.Time
	cursor  atomic.Uint64 // written with lock and Server.feedLock held
	// isFailing is set while the last request for changes has failed.
	isFailing atomic.Bool
	// isWatchable is set while the last request has reached the end of the feed. isPolled is set during a background followFeed.
	isWatchable, isPolled atomic.Bool
}

const (
	// noCursor asks a shard for the end of its feed.
	noCursor = math.MaxUint64
	// exclusiveWeight acquires Server.feedLock against all followers.
	exclusiveWeight = math.MaxInt32
)

func newFollower(shard uint32, saved feedCursors) *follower {
	cursor, isSaved := saved[shard]
	if !isSaved {
		cursor = noCursor
	}
	f := &follower{shard: shard, started: make(chan struct{}), stopped: make(chan struct{}), lock: semaphore.NewWeighted(1)}
	f.cursor.Store(cursor)
	return f
}

func (f *follower) markStarted() {
	if !f.isStarted {
		f.isStarted = true
		close(f.started)
	}
}

// waitForFeeds returns once every follower has started.
func (s *Server) waitForFeeds(ctx context.Context) error {
	for _, follower := range s.assignment.Load().followers {
		select {
		case <-follower.started:
		case <-follower.stopped: // A follower that replaces it has started.
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// pauseFeeds calls inspect while the store and the queues reflect exactly the changes up to the returned cursors.
func (s *Server) pauseFeeds(ctx context.Context, inspect func() error) (feedCursors, error) {
	if err := s.feedLock.Acquire(ctx, exclusiveWeight); err != nil {
		return nil, err
	}
	defer s.feedLock.Release(exclusiveWeight)
	cursors := feedCursors{}
	for _, follower := range s.assignment.Load().followers {
		cursors[follower.shard] = follower.cursor.Load()
	}
	return cursors, inspect()
}

// followFeeds is followFeed for all shards at once.
func (s *Server) followFeeds(ctx context.Context) error {
	var feeds errgroup.Group
	for _, follower := range s.assignment.Load().followers {
		feeds.Go(func() error {
			if err := s.followFeed(ctx, follower); err != nil {
				return fmt.Errorf("behind on the change feed of shard %d: %w", follower.shard, err)
			}
			return nil
		})
	}
	return feeds.Wait()
}

// followFeed processes every change that the shard had committed when the call began.
func (s *Server) followFeed(ctx context.Context, f *follower) error {
	if err := f.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.lock.Release(1)
	for endIndex := uint64(noCursor); ; {
		current, requestTime := s.assignment.Load(), time.Now()
		if !slices.Contains(current.followers, f) {
			return nil
		}
		response, err := callMeta(ctx, s, f.shard, wire.ReadChanges, &wire.ReadChangesRequest{Shard: f.shard, Cursor: f.cursor.Load(), Groups: current.heldGroups})
		if f.isFailing.Store(err != nil); err != nil {
			return err
		}
		if isApplied, err := s.applyPage(ctx, f, current, requestTime, response); err != nil {
			return err
		} else if !isApplied {
			continue
		}
		if endIndex = min(endIndex, response.NewestIndex); f.cursor.Load() >= endIndex || (!response.More && !response.Trimmed) {
			break
		}
	}
	f.markStarted()
	return nil
}

// applyPage takes the response to a request with the cursor of f and the groups of requested. The caller holds f.lock.
func (s *Server) applyPage(ctx context.Context, f *follower, requested *assignment, requestTime time.Time, response *wire.ReadChangesResponse) (isApplied bool, err error) {
	// The response omits a group that was assigned meanwhile, and may reach past that group's listing.
	if !slices.Equal(requested.heldGroups, s.assignment.Load().heldGroups) {
		return false, nil
	}
	if !f.isStarted {
		if err := s.prepareReplay(ctx, requested, response); err != nil {
			return false, err
		}
	} else if response.Trimmed {
		s.config.Logger.Warn("change feed was trimmed; reconciling all groups", "shard", f.shard, "cursor", f.cursor.Load(), "next_cursor", response.Cursor)
		// A recovery may have lost the commits behind the queued deletions. The reconciliation finds the real garbage again.
		if base := format.GetRecoveryBase(1); response.Cursor/base != f.cursor.Load()/base {
			if err := s.deletions.discardBatches(ctx); err != nil {
				return false, err
			}
		}
		s.groups.markUnreconciled(requested.heldGroups...)
	}
	return true, s.advanceCursor(ctx, f, requested, requestTime, response)
}

// prepareReplay adapts a response to a cursor that is unset or was saved before a restart.
func (s *Server) prepareReplay(ctx context.Context, current *assignment, response *wire.ReadChangesResponse) error {
	response.Cursor = min(response.Cursor, response.NewestIndex)
	// Many deleted blocks are gone or never arrived. In the queue they would count as garbage.
	response.Changes = slices.DeleteFunc(response.Changes, func(change *wire.Change) bool {
		r, err := current.parseRange(change.Range)
		if err != nil || change.Kind == wire.Change_ADDED {
			return false
		}
		info, err := s.store.GetInfo(r.Key())
		return err == nil && info.Live.Or(info.Damaged).And(r.Blocks()).IsEmpty()
	})
	// A replay outruns the repairs, and an overflow of their queue would cost a listing of every group.
	for s.missing.getLength() > s.config.MaxMissingRanges/2 {
		if err := periodic.Sleep(ctx, s.config.PollInterval/4); err != nil {
			return err
		}
	}
	return nil
}

func (s *Server) advanceCursor(ctx context.Context, f *follower, current *assignment, requestTime time.Time, response *wire.ReadChangesResponse) error {
	if err := s.feedLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.feedLock.Release(1)
	// In a standby the stored copy may belong to a later put of the write ID, which only its own operation can commit.
	addedKind := fragment.Inspect
	if s.gate.IsPrimarySince(requestTime) {
		addedKind = fragment.Confirm
	}
	if err := s.applyChanges(current, response.Changes, addedKind, f.endTime); err != nil {
		return err
	}
	if f.cursor.Store(response.Cursor); response.Cursor >= response.NewestIndex {
		f.endTime = requestTime
	}
	return nil
}

// applyChanges applies addedKind to the added blocks, and queues the fetches and deletions. decisionTime precedes changes.
func (s *Server) applyChanges(current *assignment, changes []*wire.Change, addedKind fragment.ChangeKind, decisionTime time.Time) error {
	addedCount := 0
	for _, change := range changes {
		if change.Kind == wire.Change_ADDED {
			addedCount++
		}
	}
	confirmations, deletions := make([]fragment.Change, 0, addedCount), make([]fragment.Change, 0, len(changes)-addedCount)
	for _, change := range changes {
		r, err := current.parseRange(change.Range)
		if err != nil {
			return err
		}
		switch change.Kind {
		case wire.Change_ADDED:
			confirmations = append(confirmations, fragment.Change{Kind: addedKind, Key: r.Key(), Blocks: r.Blocks()})
		case wire.Change_SUPERSEDED:
			deletions = append(deletions, fragment.Change{Kind: fragment.Delete, Key: r.Key(), Blocks: r.Blocks()})
		case wire.Change_TRUNCATED:
			deletions = append(deletions, fragment.Change{Kind: fragment.Erase, Key: r.Key(), Blocks: r.Blocks()})
		}
	}
	if len(confirmations) > 0 {
		absent, err := s.store.Apply(confirmations)
		if err != nil {
			return err
		}
		dueTime := time.Now().Add(s.config.FetchDelay)
		for _, change := range absent {
			if !s.missing.push(blockSet{key: change.Key, blocks: change.Blocks}, dueTime, s.config.MaxMissingRanges) {
				s.groups.markUnreconciled(change.Key.Group)
			}
		}
	}
	return s.scheduleFeedDeletions(deletions, decisionTime)
}
