package storage

import (
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

const reconcileWorkerCount = 4

// reconcileDueGroups reconciles groups until none is due or one fails.
func (s *Server) reconcileDueGroups(ctx context.Context) error {
	for _, follower := range s.followers {
		select {
		case <-follower.started:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for {
		next, found := s.groups.startPass()
		if !found {
			return nil
		}
		outcome, err := s.reconcileGroup(ctx, next)
		s.groups.finishPass(next, outcome, err)
		if err != nil {
			return err
		}
	}
}

// reconcileGroup deletes what the maps do not reference, and fetches what they do, a page at a time.
// The feeds cover whatever changes meanwhile.
func (s *Server) reconcileGroup(ctx context.Context, current pass) (passOutcome, error) {
	outcome := passOutcome{fenceEpoch: current.fenceEpoch}
	listPage := func(after *fragment.Key) ([]fragment.Info, error) {
		return s.store.ListGroup(current.group, after, pageSize)
	}
	err := visitPages(ctx, listPage, func(infos []fragment.Info) error {
		// The garbage may have been truncated rather than superseded, so it is erased.
		garbage, err := s.findGarbage(ctx, infos, fragment.Erase)
		if err != nil {
			return err
		}
		return s.scheduleDeletions(garbage)
	})
	if err != nil {
		return outcome, err
	}
	var lastFailure error
	for _, follower := range s.followers {
		err := s.visitReferences(ctx, follower.shard, current, func(sets []blockSet) error {
			failures, err := s.repairBlocks(ctx, sets)
			for _, failure := range failures {
				outcome.missingCount++
				outcome.blocked = outcome.blocked || !failure.isLost()
				lastFailure = failure.err
			}
			return err
		})
		if err != nil {
			return outcome, err
		}
	}
	if lastFailure != nil {
		s.config.Logger.Warn("referenced blocks could not be fetched", "group", current.group, "range_count", outcome.missingCount, "error", lastFailure)
	}
	return outcome, nil
}

// visitReferences calls visit with the ranges of a group that shard references, pageSize at a time.
func (s *Server) visitReferences(ctx context.Context, shard uint32, current pass, visit func([]blockSet) error) error {
	request := &wire.ListGroupRequest{Shard: shard, Group: current.group}
	for {
		response, err := s.listFencedPage(ctx, request, current.fenceEpoch)
		if err != nil {
			return err
		}
		for ranges := range slices.Chunk(response.Ranges, pageSize) {
			sets := make([]blockSet, len(ranges))
			for index, encoded := range ranges {
				r, err := s.assignment.Load().parseRange(encoded)
				if err != nil {
					return err
				}
				sets[index] = blockSet{key: r.Key(), blocks: r.Blocks()}
			}
			if err := visit(sets); err != nil {
				return err
			}
		}
		if len(response.NextPageToken) == 0 {
			return nil
		}
		request.PageToken = response.NextPageToken
	}
}

// listFencedPage waits until the shard enforces fenceEpoch. An earlier listing could miss a fragment
// that was put on the old servers and commits afterwards.
func (s *Server) listFencedPage(ctx context.Context, request *wire.ListGroupRequest, fenceEpoch uint64) (*wire.ListGroupResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, s.config.CallTimeout)
	defer cancel()
	for {
		response, err := callMeta(ctx, s, request.Shard, wire.ListGroup, request)
		if err != nil || response.GroupEpoch >= fenceEpoch {
			return response, err
		}
		if periodic.Sleep(ctx, s.config.PollInterval/4) != nil {
			return nil, errcode.New(errcode.Unavailable, "shard %d enforces epoch %d for group %d, expected %d", request.Shard, response.GroupEpoch, request.Group, fenceEpoch)
		}
	}
}
