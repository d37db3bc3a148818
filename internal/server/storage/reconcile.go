package storage

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

const reconcileWorkerCount = 4

// reconcileDueGroups reconciles groups until none is due or one fails.
func (s *Server) reconcileDueGroups(ctx context.Context) error {
	if err := s.waitForFeeds(ctx); err != nil {
		return err
	}
	for {
		passes, needsListing := s.groups.startPasses(s.assignment.Load().getDigestBatchSize())
		if len(passes) == 0 {
			return nil
		}
		var err error
		if needsListing {
			var outcome passOutcome
			outcome, err = s.reconcileGroup(ctx, passes[0])
			s.groups.finishPass(passes[0], outcome, err)
		} else {
			err = s.compareDigests(ctx, passes)
		}
		if err != nil {
			return err
		}
	}
}

// cleanLeavingGroups erases the garbage of the groups that are moving away, since a move can take arbitrarily long.
func (s *Server) cleanLeavingGroups(ctx context.Context) error {
	if err := s.waitForFeeds(ctx); err != nil {
		return err
	}
	groups := s.groups.takeLeavingGroups()
	for index, group := range groups {
		listPage := func(after *fragment.Key) ([]fragment.Info, error) { return s.store.ListGroup(group, after, pageSize) }
		if err := visitPages(ctx, listPage, func(infos []fragment.Info) error { return s.eraseGarbage(ctx, infos) }); err != nil {
			s.groups.markUnreconciled(groups[index:]...)
			return err
		}
	}
	return nil
}

// reconcileGroup makes the store equal to what the maps reference in a group, by listing both. The feeds cover whatever
// changes meanwhile.
func (s *Server) reconcileGroup(ctx context.Context, current pass) (passOutcome, error) {
	assigned := s.assignment.Load()
	if current.fenceEpoch != 0 { // A move must copy the blocks of every shard.
		if err := s.checkShardsOpen(ctx, assigned); err != nil {
			return passOutcome{}, err
		}
	}
	s.listedGroupCount.Add(1)
	c := comparison{server: s, outcome: passOutcome{fenceEpoch: current.fenceEpoch}}
	// Most listings have one page, and each request waits for a Raft round.
	var firstPages errgroup.Group
	for _, follower := range assigned.followers {
		added := &listing{request: &wire.ListGroupRequest{Shard: follower.shard, Group: current.group}, fenceEpoch: current.fenceEpoch}
		c.listings = append(c.listings, added)
		firstPages.Go(func() error { return s.loadPage(ctx, added) })
	}
	if err := firstPages.Wait(); err != nil {
		return c.outcome, err
	}
	listPage := func(after *fragment.Key) ([]fragment.Info, error) {
		return s.store.ListGroup(current.group, after, pageSize)
	}
	err := visitPages(ctx, listPage, func(infos []fragment.Info) error { return c.comparePage(ctx, infos) })
	if err == nil {
		err = c.comparePage(ctx, nil)
	}
	if err == nil && c.lastFailure != nil {
		s.config.Logger.Warn("referenced blocks could not be fetched", "group", current.group, "range_count", c.outcome.missingCount, "error", c.lastFailure)
	}
	return c.outcome, err
}

// comparison is a merge join of a group's stored fragments with the shards' listings. The two sides are
// read at different times, so each difference is checked again before a block is fetched or deleted.
type comparison struct {
	server      *Server
	listings    []*listing
	outcome     passOutcome
	lastFailure error
}

// comparePage joins the next stored fragments with the references up to their last window, or with all
// remaining references if infos is empty.
func (c *comparison) comparePage(ctx context.Context, infos []fragment.Info) error {
	var last *fragment.Key
	unlisted := make(map[fragment.Key]fragment.Bitmap, len(infos))
	for index, info := range infos {
		unlisted[info.Key], last = info.Live, &infos[index].Key
	}
	for _, listing := range c.listings {
		err := c.server.visitReferences(ctx, listing, last, func(sets []blockSet) error {
			var unmatched []blockSet
			for _, set := range sets {
				stored, isStored := unlisted[set.key]
				if isStored {
					unlisted[set.key] = stored.AndNot(set.blocks)
				}
				if !set.blocks.AndNot(stored).IsEmpty() {
					unmatched = append(unmatched, set)
				}
			}
			return c.repairBlocks(ctx, unmatched)
		})
		if err != nil {
			return err
		}
	}
	isSettled := func(info fragment.Info) bool { return unlisted[info.Key].IsEmpty() && info.Unconfirmed.IsEmpty() }
	return c.server.eraseGarbage(ctx, slices.DeleteFunc(slices.Clone(infos), isSettled))
}

func (c *comparison) repairBlocks(ctx context.Context, sets []blockSet) error {
	failures, err := c.server.repairBlocks(ctx, sets)
	for _, failure := range failures {
		c.outcome.missingCount++
		c.outcome.blocked = c.outcome.blocked || !failure.isLost()
		c.lastFailure = failure.err
	}
	return err
}

// eraseGarbage confirms the referenced blocks of stored fragments, and queues the deletion of those that
// can never be referenced. These may have been truncated rather than superseded, so they are erased.
func (s *Server) eraseGarbage(ctx context.Context, infos []fragment.Info) error {
	decisionTime := time.Now()
	garbage, err := s.findGarbage(ctx, infos, fragment.Erase)
	if err != nil {
		return err
	}
	return s.scheduleDeletions(garbage, decisionTime)
}
