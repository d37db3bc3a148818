package storage

// A move ends even if no server can read some block, so that a bad sector does not block a drain. The
// former holder keeps its damaged copy until the group's servers have the block, since it may be readable later.

import (
	"context"
	"fmt"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// offerDamagedBlocks offers the sets whose groups have moved away, and returns the last failure.
func (s *Server) offerDamagedBlocks(ctx context.Context, sets []blockSet) (lastFailure error) {
	for _, set := range sets {
		for r := range set.key.Ranges(set.blocks) {
			if current := s.assignment.Load(); current.hasMovedAway(r.Group) {
				if err := s.offerRange(ctx, current, r); err != nil {
					lastFailure = err
				}
			}
		}
	}
	return lastFailure
}

// offerGroup offers the live blocks of a marked group that has moved away, and removes the markers of an empty one.
func (s *Server) offerGroup(ctx context.Context, group uint32) error {
	listPage := func(after *fragment.Key) ([]fragment.Info, error) { return s.store.ListGroup(group, after, pageSize) }
	err := visitPages(ctx, listPage, func(infos []fragment.Info) error {
		for _, info := range infos {
			if err := s.offerDamagedBlocks(ctx, []blockSet{{key: info.Key, blocks: info.Live}}); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := s.assignmentLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.assignmentLock.Release(1)
	if remaining, err := s.store.ListGroup(group, nil, 1); err != nil || len(remaining) > 0 || !s.assignment.Load().hasMovedAway(group) {
		return err
	}
	return s.removeDamageMarkers(group)
}

// offerRange erases r once every server of its group has it.
func (s *Server) offerRange(ctx context.Context, current *assignment, r fragment.Range) error {
	ctx, cancel := context.WithTimeout(ctx, placement.ReplicaCount*s.config.CallTimeout)
	defer cancel()
	var failure error
	for _, index := range current.Groups[r.Group].Servers {
		server := current.Servers[index]
		if server.Down {
			failure = errcode.New(errcode.Unavailable, "offer damaged blocks to storage server %q, which is down", server.Name)
		} else if _, err := wire.OfferBlocks.Call(ctx, s.pool, server.Address, encodeRange(r)); err != nil {
			failure = fmt.Errorf("offer damaged blocks to storage server %q: %w", server.Name, err)
		}
	}
	if failure != nil {
		return failure
	}
	if err := s.assignmentLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.assignmentLock.Release(1)
	if !s.assignment.Load().hasMovedAway(r.Group) {
		return nil
	}
	_, err := s.store.Apply([]fragment.Change{{Kind: fragment.Erase, Key: r.Key(), Blocks: r.Blocks()}})
	return err
}

func (s *Server) handleOfferBlocks(ctx context.Context, caller rpc.Peer, request *wire.FragmentRange) (*wire.Empty, error) {
	current, err := s.getAssignment(ctx)
	if err != nil {
		return nil, err
	}
	r, err := current.parseRange(request)
	if err != nil {
		return nil, err
	}
	formerHolder, found := placement.FindServer(current.PlacementMap, caller.Name)
	if !found || current.roles[r.Group] != roleServing {
		return nil, errcode.New(errcode.StalePlacement, "server %q does not know %q or does not serve group %d at placement epoch %d", s.config.Name, caller.Name, r.Group, current.Epoch)
	}
	if err := s.store.Verify(r.Key(), r.Blocks()); err != nil {
		return nil, err
	}
	needed, err := s.selectNeeded(ctx, []blockSet{{key: r.Key(), blocks: r.Blocks()}})
	for _, set := range needed {
		for absent := range set.key.Ranges(set.blocks) {
			err = selectFetchError(err, s.fetchRange(ctx, absent, formerHolder))
		}
	}
	// selectNeeded omits the blocks of a group that has moved away meanwhile.
	if latest := s.assignment.Load(); err == nil && latest.Groups[r.Group].Epoch != current.Groups[r.Group].Epoch {
		err = errcode.New(errcode.StalePlacement, "group %d has changed at placement epoch %d", r.Group, latest.Epoch)
	}
	return &wire.Empty{}, err
}
