package storage

import (
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/base/progress"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// listing is a position in one shard's list of the referenced ranges of a group.
type listing struct {
	// request fetches the next page, and is nil after the last.
	request    *wire.ListGroupRequest
	fenceEpoch uint64
	unvisited  []blockSet
}

// visitReferences advances a listing through the window of last, or to its end if last is nil. It calls
// visit with at most pageSize ranges at a time.
func (s *Server) visitReferences(ctx context.Context, l *listing, last *fragment.Key, visit func([]blockSet) error) error {
	for len(l.unvisited) > 0 || l.request != nil {
		if len(l.unvisited) == 0 {
			if err := s.loadPage(ctx, l); err != nil {
				return err
			}
		}
		sets := l.unvisited[:min(len(l.unvisited), pageSize)]
		end := slices.IndexFunc(sets, func(set blockSet) bool { return last != nil && set.key.CompareWindow(*last) > 0 })
		if end >= 0 {
			sets = sets[:end]
		}
		l.unvisited = l.unvisited[len(sets):]
		if err := visit(sets); err != nil || end >= 0 {
			return err
		}
	}
	return nil
}

func (s *Server) loadPage(ctx context.Context, l *listing) error {
	response, err := s.listFencedPage(ctx, l.request, l.fenceEpoch)
	if err != nil {
		return err
	}
	for _, encoded := range response.Ranges {
		r, err := s.assignment.Load().parseRange(encoded)
		if err != nil {
			return err
		}
		l.unvisited = append(l.unvisited, blockSet{key: r.Key(), blocks: r.Blocks()})
	}
	if l.request.PageToken = response.NextPageToken; len(response.NextPageToken) == 0 {
		l.request = nil
	}
	return nil
}

// listFencedPage waits until the shard enforces fenceEpoch. An earlier listing could miss a fragment
// that was put on the old servers and commits afterwards.
func (s *Server) listFencedPage(ctx context.Context, request *wire.ListGroupRequest, fenceEpoch uint64) (*wire.ListGroupResponse, error) {
	ctx, cancel := progress.WithTimeout(ctx, s.config.CallTimeout)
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
