package storage

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

const (
	// maxDigestAttempts bounds the comparisons of a busy group, whose digest also differs while the third
	// copy of a new commit is in transit.
	maxDigestAttempts = 4
	// maxDigestBatchSize groups share each request. After a power loss, all servers compare all their groups at once.
	// See journal/digest-batches.md.
	maxDigestBatchSize = 128
)

// getDigestBatchSize returns the number of groups that one request may ask about.
func (a *assignment) getDigestBatchSize() int {
	if a.MetaFeatureLevel < format.FeatureLevel4 {
		return 1
	}
	return maxDigestBatchSize
}

func containsGroup(sortedGroups []uint32, group uint32) bool {
	_, isFound := slices.BinarySearch(sortedGroups, group)
	return isFound
}

// digestDifference is this server's digest of a group less those of the shards.
type digestDifference struct {
	value format.Digest
	// isUnknown is set if a shard has no digest for the cursor.
	isUnknown bool
}

// compareDigests finishes passes, which are sorted by group. A group is reconciled if this server stores exactly what the maps
// reference in it. That takes time in proportion to its recent changes. A mismatch proves nothing, and leads to a listing.
func (s *Server) compareDigests(ctx context.Context, passes []pass) error {
	history := map[uint32][]format.Digest{}
	for len(passes) > 0 {
		groups := make([]uint32, len(passes))
		for index, current := range passes {
			groups[index] = current.group
		}
		differences, err := s.getDigestDifferences(ctx, groups)
		if err != nil {
			for _, current := range passes {
				s.groups.finishPass(current, passOutcome{}, err)
			}
			return err
		}
		var remaining []pass
		for index, difference := range differences {
			current := passes[index]
			switch previous := history[current.group]; {
			case !difference.isUnknown && difference.value == 0:
				s.groups.finishPass(current, passOutcome{}, nil)
			case difference.isUnknown || slices.Contains(previous, difference.value) || len(previous)+1 == maxDigestAttempts:
				s.groups.requireListing(current)
			default:
				history[current.group], remaining = append(previous, difference.value), append(remaining, current)
			}
		}
		passes = append(remaining, passes[len(differences):]...)
	}
	return nil
}

// settleGroups fetches and confirms the blocks of groups that background work has yet to reach. It then
// reads the feeds, so that the cursors cover every confirmed block.
func (s *Server) settleGroups(ctx context.Context, groups []uint32) error {
	var tasks errgroup.Group
	tasks.SetLimit(reconcileWorkerCount)
	for sets := range slices.Chunk(s.missing.listGroups(groups), pageSize) {
		tasks.Go(func() error {
			_, err := s.repairBlocks(ctx, sets)
			return err
		})
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	putBefore := s.config.WallClock().Add(time.Second)
	listPage := func(after *fragment.Key) ([]fragment.Info, error) {
		infos, err := s.store.ListUnconfirmed(cmp.Or(after, &fragment.Key{Group: groups[0]}), putBefore, pageSize)
		return slices.DeleteFunc(infos, func(info fragment.Info) bool { return info.Key.Group > groups[len(groups)-1] }), err
	}
	err := visitPages(ctx, listPage, func(infos []fragment.Info) error {
		return s.eraseGarbage(ctx, slices.DeleteFunc(slices.Clone(infos), func(info fragment.Info) bool { return !containsGroup(groups, info.Key.Group) }))
	})
	if err != nil {
		return err
	}
	return s.followFeeds(ctx)
}

// getDigestDifferences compares a prefix of groups, and at least the first, at this server's feed cursors.
func (s *Server) getDigestDifferences(ctx context.Context, groups []uint32) ([]digestDifference, error) {
	// Only the first call for a group scans the index, and the feeds must not wait for that.
	var scans errgroup.Group
	scans.SetLimit(reconcileWorkerCount)
	for _, group := range groups {
		scans.Go(func() error {
			_, err := s.store.GetDigest(group)
			return cmp.Or(err, ctx.Err())
		})
	}
	if err := scans.Wait(); err != nil {
		return nil, err
	}
	if err := s.settleGroups(ctx, groups); err != nil {
		return nil, err
	}
	digests, cursors, err := s.getLocalDigests(ctx, groups)
	if err != nil {
		return nil, err
	}
	var calls errgroup.Group
	responses := make(chan *wire.GetGroupDigestResponse, len(cursors))
	for shard, cursor := range cursors {
		calls.Go(func() error {
			response, err := callMeta(ctx, s, shard, wire.GetGroupDigest, &wire.GetGroupDigestRequest{Shard: shard, Group: groups[0], FurtherGroups: groups[1:], Cursor: cursor})
			responses <- response
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	differences := make([]digestDifference, len(groups))
	for index, group := range groups {
		differences[index].value = digests[group]
	}
	for range cursors {
		response := <-responses
		answers := append([]*wire.GetGroupDigestResponse{response}, response.Further...)
		differences = differences[:min(len(differences), len(answers))]
		for index := range differences {
			differences[index].value -= format.Digest(answers[index].GetDigest())
			differences[index].isUnknown = differences[index].isUnknown || answers[index].Digest == nil
		}
	}
	return differences, nil
}

// getLocalDigests returns the digest of each group's confirmed blocks without those that await deletion,
// and the cursors that they correspond to.
func (s *Server) getLocalDigests(ctx context.Context, groups []uint32) (digests map[uint32]format.Digest, cursors feedCursors, err error) {
	digests = make(map[uint32]format.Digest, len(groups))
	cursors, err = s.pauseFeeds(ctx, func() error {
		if err := s.deletions.applyLock.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.deletions.applyLock.Release(1)
		for key, blocks := range s.deletions.listGroups(groups) {
			info, err := s.store.GetInfo(key)
			if err != nil {
				return err
			}
			digests[key.Group] -= key.GetDigest(blocks.And(info.Live).AndNot(info.Unconfirmed))
		}
		for _, group := range groups {
			stored, err := s.store.GetDigest(group)
			if err != nil {
				return err
			}
			digests[group] += stored
		}
		return nil
	})
	return digests, cursors, err
}
