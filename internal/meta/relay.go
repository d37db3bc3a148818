package meta

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/kv"
	"github.com/blindfs/blindfs/internal/meta/cluster"
	"github.com/blindfs/blindfs/internal/periodic"
	"github.com/blindfs/blindfs/internal/wire"
)

// addBlocks returns a copy of a map with the blocks that the relay supplies for it.
func (s *Server) addBlocks(ctx context.Context, request *wire.LookupRequest, current *wire.LookupResponse, withEdge, isBatch bool) *wire.LookupResponse {
	if request.Relay == wire.RelayMode_RELAY_NONE {
		return current
	}
	response := &wire.LookupResponse{State: current.State, Extents: current.Extents, RelayDeclined: true}
	if s.relay.Charge(request.Relay, isBatch) && len(request.Cached) <= format.MaxRelayBlocks {
		var err error
		response.Blocks, err = s.relay.Fetch(ctx, request.Volume, request.File, current, request.Cached, withEdge)
		response.RelayDeclined = errors.Is(err, errcode.Unavailable)
	}
	return response
}

// relayCommit proposes a commit once the blocks that it carries are durable.
func (s *Server) relayCommit(target *shard, request *wire.CommitRequest, finish func(*wire.CommitResponse, error)) {
	isDeclined := !s.relay.Charge(request.Relay, len(request.Combined) > 0)
	if err := s.relay.Store(request); errors.Is(err, errcode.Unavailable) {
		finish(&wire.CommitResponse{Status: wire.CommitResponse_NOT_RELAYED, RelayDeclined: true}, nil)
		return
	} else if err != nil {
		finish(nil, err)
		return
	}
	target.proposeCommit(request, func(response *wire.CommitResponse, err error) {
		if response != nil {
			response.RelayDeclined = isDeclined
		}
		finish(response, err)
	})
}

// followPlacement keeps the relay's placement map as new as this server's replica of it, and the
// pool's server names as new as the membership.
func (s *Server) followPlacement(ctx context.Context) {
	for range periodic.Ticks(ctx, s.config.PollInterval) {
		s.expectMemberNames()
		_ = s.node.Group(format.ClusterGroup).ReadLocal(func(reader kv.Reader) error {
			s.relay.NotePlacementEpoch(cluster.GetPlacementEpoch(reader))
			return nil
		})
	}
}
