package storage

import (
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// follower is this server's position in the change feed of one shard.
type follower struct {
	shard uint32
	// started is closed once the cursor is set. A listing that begins later covers every change
	// before the cursor.
	started chan struct{}
	lock    *semaphore.Weighted // guards cursor
	cursor  uint64
}

// noCursor asks a shard for the end of its feed.
const noCursor = math.MaxUint64

func newFollower(shard uint32) *follower {
	return &follower{shard: shard, started: make(chan struct{}), lock: semaphore.NewWeighted(1), cursor: noCursor}
}

// followFeed processes every change that the shard had committed when the call began.
func (s *Server) followFeed(ctx context.Context, f *follower) error {
	if err := f.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.lock.Release(1)
	for endIndex := uint64(noCursor); ; {
		current := s.assignment.Load()
		response, err := callMeta(ctx, s, f.shard, wire.ReadChanges, &wire.ReadChangesRequest{Shard: f.shard, Cursor: f.cursor, Groups: current.heldGroups})
		if err != nil {
			return err
		}
		if f.cursor == noCursor {
			f.cursor = response.NewestIndex
			close(f.started)
			return nil
		}
		// The response omits a group that was assigned meanwhile, and may reach past that group's listing.
		if !slices.Equal(current.heldGroups, s.assignment.Load().heldGroups) {
			continue
		}
		if response.Trimmed {
			s.config.Logger.Warn("change feed was trimmed; reconciling all groups", "shard", f.shard, "cursor", f.cursor, "next_cursor", response.Cursor)
			s.groups.markUnreconciled(current.heldGroups...)
		}
		if err := s.applyChanges(current, response.Changes); err != nil {
			return err
		}
		f.cursor, endIndex = response.Cursor, min(endIndex, response.NewestIndex)
		if f.cursor >= endIndex || (!response.More && !response.Trimmed) {
			return nil
		}
	}
}

// applyChanges confirms the added blocks that are stored, and queues the fetches and deletions.
func (s *Server) applyChanges(current *assignment, changes []*wire.Change) error {
	var confirmations, deletions []fragment.Change
	for _, change := range changes {
		r, err := current.parseRange(change.Range)
		if err != nil {
			return err
		}
		switch change.Kind {
		case wire.Change_ADDED:
			confirmations = append(confirmations, fragment.Change{Kind: fragment.Confirm, Key: r.Key(), Blocks: r.Blocks()})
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
	return s.scheduleDeletions(deletions)
}
