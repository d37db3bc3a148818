package meta

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

func (s *Server) handleLookup(ctx context.Context, _ rpc.Peer, request *wire.LookupRequest) (*wire.LookupResponse, error) {
	target, err := s.parseFileShard(request.Volume, request.File)
	if err != nil {
		return nil, err
	}
	current, err := target.serveLookup(ctx, request)
	if err == nil && request.Snapshot == 0 && !request.AllowIncomplete {
		err = s.checkRecoveredFile(ctx, target, request.Volume, request.File)
	}
	if err != nil {
		return nil, err
	}
	return s.addBlocks(ctx, request, current, !request.AllowStale && endsBeforeEdge(request.Ranges, current.State)), nil
}

func (s *shard) serveLookup(ctx context.Context, request *wire.LookupRequest) (response *wire.LookupResponse, err error) {
	s.group.Prefetch(func(reader kv.Reader) { s.PrefetchLookup(reader, request) })
	if request.AllowStale {
		err = s.group.ReadLocal(func(reader kv.Reader) (err error) {
			response, err = s.Lookup(reader, request)
			return err
		})
	}
	// An error is final only if the state is current: a stale one can predate the file.
	if !request.AllowStale || err != nil {
		return serveRead(ctx, s, request, s.Lookup)
	}
	return response, nil
}

func endsBeforeEdge(ranges []*wire.BlockRange, state *wire.FileState) bool {
	last := len(ranges) - 1
	return last >= 0 && ranges[last].FirstBlock+uint64(ranges[last].BlockCount) == state.BlockCount-1
}

// addBlocks returns a copy of a map with the blocks that the relay supplies for it.
func (s *Server) addBlocks(ctx context.Context, request *wire.LookupRequest, current *wire.LookupResponse, withEdge bool) *wire.LookupResponse {
	if request.Relay == wire.RelayMode_RELAY_NONE {
		return current
	}
	response := &wire.LookupResponse{State: current.State, Extents: current.Extents, RelayDeclined: true}
	if request.Relay == wire.RelayMode_RELAY_BLOCKS && len(request.Cached) <= format.MaxRelayBlocks {
		var err error
		response.Blocks, err = s.relay.Fetch(ctx, request.Volume, request.File, current, request.Cached, withEdge)
		response.RelayDeclined = errors.Is(err, errcode.Unavailable)
	}
	return response
}

// handleSkipHole scans each placement group once at most, since consecutive stripes map to consecutive groups.
func (s *Server) handleSkipHole(ctx context.Context, _ rpc.Peer, request *wire.SkipHoleRequest) (*wire.SkipHoleResponse, error) {
	key, err := content.NewFileKey(request.Volume, request.File)
	if err != nil {
		return nil, err
	}
	target := s.getFileShard(key.File)
	// After one linearizable read, every local read is at least as recent as the request.
	err = target.group.Read(ctx, func(kv.Reader) error { return nil })
	block, next := request.FirstBlock, uint64(format.MaxBlockCount)
	for count := uint32(0); err == nil && block < next && count < target.PlacementGroupCount; count++ {
		next, err = readLocal(target.group, func(reader kv.Reader) uint64 { return target.FindStoredBlock(reader, key, block, next) })
		block += format.StripeBlocks - block%format.StripeBlocks
	}
	return &wire.SkipHoleResponse{NextBlock: next}, err
}
