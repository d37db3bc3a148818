package storage

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// maxDigestAttempts bounds the comparisons of a busy group, whose digest also differs while the third
// copy of a new commit is in transit.
const maxDigestAttempts = 4

// matchDigest reports whether this server stores exactly what the maps reference in a group. It takes
// time in proportion to the group's recent changes. A mismatch proves nothing, and leads to a listing.
func (s *Server) matchDigest(ctx context.Context, group uint32) (bool, error) {
	if s.store.GetGroupStats()[group].FragmentCount == 0 {
		return false, nil
	}
	var previous format.Digest
	for range maxDigestAttempts {
		if err := s.settleGroup(ctx, group); err != nil {
			return false, err
		}
		difference, isKnown, err := s.getDigestDifference(ctx, group)
		if err != nil || !isKnown {
			return false, err
		}
		if difference == 0 || difference == previous {
			return difference == 0, nil
		}
		previous = difference
	}
	return false, nil
}

// settleGroup fetches and confirms the blocks of a group that background work has yet to reach. It then
// reads the feeds, so that the cursors cover every confirmed block.
func (s *Server) settleGroup(ctx context.Context, group uint32) error {
	for sets := range slices.Chunk(s.missing.listGroup(group), pageSize) {
		if _, err := s.repairBlocks(ctx, sets); err != nil {
			return err
		}
	}
	listPage := func(after *fragment.Key) ([]fragment.Info, error) {
		if after == nil {
			after = &fragment.Key{Group: group}
		}
		infos, err := s.store.ListUnconfirmed(after, s.config.WallClock().Add(time.Second), pageSize)
		return slices.DeleteFunc(infos, func(info fragment.Info) bool { return info.Key.Group != group }), err
	}
	if err := visitPages(ctx, listPage, func(infos []fragment.Info) error { return s.eraseGarbage(ctx, infos) }); err != nil {
		return err
	}
	return s.followFeeds(ctx)
}

// getDigestDifference subtracts the shards' digests of a group from this server's, at its feed cursors.
func (s *Server) getDigestDifference(ctx context.Context, group uint32) (difference format.Digest, isKnown bool, err error) {
	difference, cursors, err := s.getLocalDigest(ctx, group)
	if err != nil {
		return 0, false, err
	}
	var calls errgroup.Group
	digests := make(chan *uint64, len(cursors))
	for shard, cursor := range cursors {
		calls.Go(func() error {
			response, err := callMeta(ctx, s, shard, wire.GetGroupDigest, &wire.GetGroupDigestRequest{Shard: shard, Group: group, Cursor: cursor})
			if err == nil {
				digests <- response.Digest
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return 0, false, err
	}
	for range cursors {
		digest := <-digests
		if digest == nil {
			return 0, false, nil
		}
		difference -= format.Digest(*digest)
	}
	return difference, true, nil
}

// getLocalDigest returns the digest of a group's confirmed blocks without those that await deletion,
// and the cursors that it corresponds to.
func (s *Server) getLocalDigest(ctx context.Context, group uint32) (digest format.Digest, cursors feedCursors, err error) {
	// Only the first call scans the index, and the feeds must not wait for that.
	if _, err := s.store.GetDigest(group); err != nil {
		return 0, nil, err
	}
	cursors, err = s.pauseFeeds(ctx, func() error {
		if err := s.deletions.applyLock.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.deletions.applyLock.Release(1)
		for key, blocks := range s.deletions.listGroup(group) {
			info, err := s.store.GetInfo(key)
			if err != nil {
				return err
			}
			digest -= key.GetDigest(blocks.And(info.Live).AndNot(info.Unconfirmed))
		}
		stored, err := s.store.GetDigest(group)
		digest += stored
		return err
	})
	return digest, cursors, err
}
