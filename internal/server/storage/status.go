package storage

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// thirdCopyDelay is the time that status allows for the third copies of the newest commits to arrive.
const thirdCopyDelay = 100 * time.Millisecond

// getUsage counts as garbage what the store has yet to reclaim, the delayed deletions, and
// otherGarbageBytes of the store's live blocks.
func (s *Server) getUsage(otherGarbageBytes int64) *wire.StorageUsage {
	// In this order, a deletion that is applied meanwhile is counted twice and not missed.
	undeletedBytes := s.deletions.byteCount.Load() + otherGarbageBytes
	stats := s.store.GetStats()
	undeletedBytes = min(undeletedBytes, stats.LiveBytes)
	return &wire.StorageUsage{
		CapacityBytes:  uint64(stats.CapacityBytes),
		DiskBytes:      uint64(stats.DiskBytes),
		AvailableBytes: new(uint64(stats.AvailableBytes)),
		StoredBytes:    uint64(stats.LiveBytes - undeletedBytes),
		GarbageBytes:   uint64(stats.GarbageBytes + undeletedBytes),
	}
}

// handleGetStatus reports the state as of a point within the call, or else says why it cannot.
func (s *Server) handleGetStatus(ctx context.Context, _ rpc.Peer, _ *wire.Empty) (*wire.StorageStatus, error) {
	if deadline, found := ctx.Deadline(); found {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)*3/4)
		defer cancel()
	}
	status := &wire.StorageStatus{Name: s.config.Name, Drives: s.ListDrives()}
	missingCounts, garbageBytes, err := s.measureBacklog(ctx)
	if err != nil {
		status.Problem = err.Error()
	}
	if current := s.assignment.Load(); current != nil {
		status.PlacementEpoch = current.Epoch
		groupStats := s.store.GetGroupStats()
		for group, stats := range groupStats {
			if current.hasMovedAway(group) {
				garbageBytes += stats.LiveBytes
			}
		}
		for _, group := range current.heldGroups {
			state := s.groups.getStatus(group)
			state.FragmentCount = uint64(groupStats[group].FragmentCount)
			state.MissingCount = max(state.MissingCount, missingCounts[group])
			status.Groups = append(status.Groups, state)
		}
	}
	status.Usage = s.getUsage(garbageBytes)
	return status, nil
}

// measureBacklog catches up with the map and the feeds. It returns the number of fragments in each
// group that await repair, and the size of the garbage among one page of unconfirmed fragments.
func (s *Server) measureBacklog(ctx context.Context) (missingCounts map[uint32]uint64, orphanBytes int64, err error) {
	if s.store.IsStalled() {
		return nil, 0, fmt.Errorf("its disk has held a put for more than %v", s.config.DiskTimeout)
	}
	if s.store.IsDiskFull() {
		return nil, 0, errors.New("its disk is full")
	}
	if err := s.refreshAssignment(ctx); err != nil {
		return nil, 0, fmt.Errorf("cannot read the placement map: %w", err)
	}
	if err := s.followFeeds(ctx); err != nil {
		return nil, 0, err
	}
	if missingCounts, err = s.countMissing(ctx); err != nil {
		return nil, 0, fmt.Errorf("cannot count missing fragments: %w", err)
	}
	unconfirmed, err := s.store.ListUnconfirmed(nil, s.config.WallClock().Add(time.Second), pageSize)
	if err != nil {
		return nil, 0, err
	}
	orphans, err := s.findGarbage(ctx, unconfirmed, fragment.Delete)
	if err != nil {
		return nil, 0, fmt.Errorf("cannot resolve unconfirmed fragments: %w", err)
	}
	return missingCounts, s.deletions.countUnqueuedBytes(orphans), nil
}

// countMissing counts the damaged fragments and the entries of the missing queue by group. The first
// page of the queue is checked again, since most of its entries are late third copies.
func (s *Server) countMissing(ctx context.Context) (map[uint32]uint64, error) {
	queued := s.missing.peek(time.Now().Add(s.config.FetchDelay), s.config.MaxMissingRanges)
	if len(queued) > 0 {
		if err := periodic.Sleep(ctx, thirdCopyDelay); err != nil {
			return nil, err
		}
	}
	checkedCount := min(len(queued), pageSize)
	needed, err := s.selectNeeded(ctx, queued[:checkedCount])
	if err != nil {
		return nil, err
	}
	counts := map[uint32]uint64{}
	for _, set := range append(needed, queued[checkedCount:]...) {
		counts[set.key.Group]++
	}
	listPage := func(after *fragment.Key) ([]fragment.Info, error) { return s.store.ListDamaged(after, pageSize) }
	return counts, visitPages(ctx, listPage, func(infos []fragment.Info) error {
		for _, info := range infos {
			counts[info.Key.Group]++
		}
		return nil
	})
}
