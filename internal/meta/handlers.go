package meta

import (
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/kv"
	"github.com/blindfs/blindfs/internal/meta/content"
	"github.com/blindfs/blindfs/internal/meta/session"
	"github.com/blindfs/blindfs/internal/rpc"
	"github.com/blindfs/blindfs/internal/wire"
)

const (
	// maxResolveFragments limits a ResolveFragments request.
	maxResolveFragments = 4096
	// resolveChunkSize is the number of fragments that are resolved while commits wait.
	resolveChunkSize = 16
)

func (s *Server) registerHandlers() {
	wire.Commit.HandleInline(s.rpcServer, s.handleCommit)
	wire.Submit.Handle(s.rpcServer, s.handleSubmit)
	wire.UpdateLease.Handle(s.rpcServer, s.updateLease)
	wire.Lookup.Handle(s.rpcServer, s.handleLookup)
	wire.Pin.Handle(s.rpcServer, s.handlePin)
	wire.Unpin.Handle(s.rpcServer, s.handleUnpin)
	wire.Abort.Handle(s.rpcServer, s.handleAbort)
	wire.SkipHole.Handle(s.rpcServer, s.skipHole)
	wire.UpdateLocks.HandleInline(s.rpcServer, s.updateLocks)
	wire.ReadLocks.Handle(s.rpcServer, s.readLocks)
	wire.ReadChanges.Handle(s.rpcServer, s.readChanges)
	wire.ListGroup.Handle(s.rpcServer, s.listGroup)
	wire.ResolveFragments.Handle(s.rpcServer, s.resolveFragments)
}

func (s *Server) getFileShard(file format.FileID) *shard {
	return s.shards[format.GetFileShard(file, s.config.ShardCount)-1]
}

// parseFileShard validates the volume and file fields of a request, and returns the file's shard.
func (s *Server) parseFileShard(volume uint64, file []byte) (*shard, error) {
	key, err := content.NewFileKey(volume, file)
	if err != nil {
		return nil, err
	}
	return s.getFileShard(key.File), nil
}

// parseShard validates the shard field of a request.
func (s *Server) parseShard(index uint32) (*shard, error) {
	if index < 1 || index > s.config.ShardCount {
		return nil, errcode.New(errcode.InvalidArgument, "shard is %d, expected 1 to %d", index, s.config.ShardCount)
	}
	return s.shards[index-1], nil
}

// serveRead answers a request from a linearizable read of a shard.
func serveRead[Request, Response any](ctx context.Context, s *shard, request *Request,
	read func(kv.Reader, *Request) (*Response, error),
) (response *Response, err error) {
	err = s.group.Read(ctx, func(reader kv.Reader) (err error) {
		response, err = read(reader, request)
		return err
	})
	return response, err
}

func (s *Server) handleLookup(ctx context.Context, _ rpc.Peer, request *wire.LookupRequest) (*wire.LookupResponse, error) {
	target, err := s.parseFileShard(request.Volume, request.File)
	if err != nil {
		return nil, err
	}
	var current *wire.LookupResponse
	if request.AllowStale {
		err = target.group.ReadLocal(func(reader kv.Reader) (err error) {
			current, err = target.Lookup(reader, request)
			return err
		})
	}
	// An error is final only if the state is current: a stale one can predate the file.
	if !request.AllowStale || err != nil {
		if current, err = serveRead(ctx, target, request, target.Lookup); err != nil {
			return nil, err
		}
	}
	return s.addBlocks(ctx, request, current, !request.AllowStale && endsBeforeEdge(request.Ranges, current.State), false), nil
}

func endsBeforeEdge(ranges []*wire.BlockRange, state *wire.FileState) bool {
	last := len(ranges) - 1
	return last >= 0 && ranges[last].FirstBlock+uint64(ranges[last].BlockCount) == state.BlockCount-1
}

func (s *Server) handlePin(ctx context.Context, _ rpc.Peer, request *wire.PinRequest) (*wire.FileState, error) {
	target, err := s.parseFileShard(request.Volume, request.File)
	if err != nil {
		return nil, err
	}
	if err := session.Validate(request.Operation); err != nil {
		return nil, err
	}
	return proposeCommand[wire.FileState](ctx, target, kindPin, request)
}

func (s *Server) handleUnpin(ctx context.Context, _ rpc.Peer, request *wire.UnpinRequest) (*wire.Empty, error) {
	target, err := s.parseFileShard(request.Volume, request.File)
	if err != nil {
		return nil, err
	}
	_, err = proposeCommand[wire.Empty](ctx, target, kindUnpin, request)
	return &wire.Empty{}, err
}

func (s *Server) handleAbort(ctx context.Context, _ rpc.Peer, request *wire.AbortRequest) (*wire.AbortResponse, error) {
	target, err := s.parseShard(request.Shard)
	if err != nil {
		return nil, err
	}
	if err := session.Validate(request.Operation); err != nil {
		return nil, err
	}
	return proposeCommand[wire.AbortResponse](ctx, target, kindAbort, request)
}

func (s *Server) readChanges(ctx context.Context, _ rpc.Peer, request *wire.ReadChangesRequest) (*wire.ReadChangesResponse, error) {
	target, err := s.parseShard(request.Shard)
	if err != nil {
		return nil, err
	}
	return serveRead(ctx, target, request, target.ReadChanges)
}

func (s *Server) listGroup(ctx context.Context, _ rpc.Peer, request *wire.ListGroupRequest) (*wire.ListGroupResponse, error) {
	target, err := s.parseShard(request.Shard)
	if err != nil {
		return nil, err
	}
	return serveRead(ctx, target, request, target.ListGroup)
}

func (s *Server) resolveFragments(ctx context.Context, _ rpc.Peer, request *wire.ResolveFragmentsRequest) (*wire.ResolveFragmentsResponse, error) {
	target, err := s.parseShard(request.Shard)
	if err != nil {
		return nil, err
	}
	if count := len(request.Fragments); count > maxResolveFragments {
		return nil, errcode.New(errcode.TooLarge, "request has %d fragments, expected at most %d", count, maxResolveFragments)
	}
	// After one linearizable read, every local read is at least as recent as the request.
	if err := target.group.Read(ctx, func(kv.Reader) error { return nil }); err != nil {
		return nil, err
	}
	response := new(wire.ResolveFragmentsResponse)
	for fragments := range slices.Chunk(request.Fragments, resolveChunkSize) {
		err := target.group.ReadLocal(func(reader kv.Reader) error {
			for _, fragment := range fragments {
				resolution, err := target.ResolveFragment(reader, fragment)
				if err != nil {
					return err
				}
				response.Resolutions = append(response.Resolutions, resolution)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return response, nil
}
