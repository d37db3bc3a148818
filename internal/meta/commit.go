package meta

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/meta/content"
	"github.com/blindfs/blindfs/internal/meta/relay"
	"github.com/blindfs/blindfs/internal/rpc"
	"github.com/blindfs/blindfs/internal/wire"
)

// handleCommit is the hot path. It runs on the connection's reader and replies from the goroutine that
// applies the entry. Only a commit that carries its blocks or reaches a follower has a goroutine of its own.
func (s *Server) handleCommit(_ rpc.Peer, request *wire.CommitRequest, reply func(*wire.CommitResponse, error)) {
	key, err := content.ValidateCommit(request)
	if err == nil {
		err = relay.ValidateBlocks(request)
	}
	if err == nil && !request.UseReserve {
		err = s.node.CheckSpace()
	}
	if err != nil {
		reply(nil, err)
		return
	}
	target := s.getFileShard(key.File)
	if _, isLeader := target.group.Leadership(); isLeader {
		s.admitCommit(target, key, request, reply)
		return
	}
	s.commitTasks.Go(func() {
		if err := target.group.AwaitLeader(context.Background()); err != nil {
			reply(nil, err)
			return
		}
		s.admitCommit(target, key, request, reply)
	})
}

func (s *Server) admitCommit(target *shard, key content.FileKey, request *wire.CommitRequest, reply func(*wire.CommitResponse, error)) {
	release, admitted := target.queues.Admit(key, request)
	if !admitted {
		reply(&wire.CommitResponse{Status: wire.CommitResponse_REDIRECTED}, nil)
		return
	}
	finish := func(response *wire.CommitResponse, err error) {
		release(response)
		reply(response, err)
	}
	if request.Relay == wire.RelayMode_RELAY_NONE {
		target.proposeCommit(request, finish)
	} else {
		s.commitTasks.Go(func() { s.relayCommit(target, request, finish) })
	}
}

func (s *shard) proposeCommit(request *wire.CommitRequest, finish func(*wire.CommitResponse, error)) {
	command, err := s.encodeCommit(request)
	if err != nil {
		finish(nil, err)
		return
	}
	s.group.ProposeAsync(command, func(result any, err error) { finish(convertResult[wire.CommitResponse](result, err)) })
}

func (s *Server) handleSubmit(ctx context.Context, _ rpc.Peer, request *wire.SubmitRequest) (*wire.SubmitResponse, error) {
	target, err := s.parseFileShard(request.Volume, request.File)
	if err != nil {
		return nil, err
	}
	if err := target.group.AwaitLeader(ctx); err != nil {
		return nil, err
	}
	response, err := target.queues.Submit(ctx, request)
	if errors.Is(err, errcode.FileDeleted) {
		// Queues read the local state, which on a new or deposed leader can predate the file.
		_, err = serveRead(ctx, target, &wire.LookupRequest{Volume: request.Volume, File: request.File}, target.Lookup)
		return &wire.SubmitResponse{}, err
	}
	if grant := response.GetGrant(); grant != nil {
		lookup := &wire.LookupRequest{Volume: request.Volume, File: request.File, Relay: request.Relay}
		current := s.addBlocks(ctx, lookup, grant.Current, true, len(grant.Batch) > 0)
		return &wire.SubmitResponse{Grant: &wire.Grant{Lease: grant.Lease, Batch: grant.Batch, Current: current}}, nil
	}
	return response, err
}

func (s *Server) updateLease(_ context.Context, _ rpc.Peer, request *wire.LeaseRequest) (*wire.Empty, error) {
	target, err := s.parseFileShard(request.Volume, request.File)
	if err != nil {
		return nil, err
	}
	if err := target.group.CheckLeader(); err != nil {
		return nil, err
	}
	return &wire.Empty{}, target.queues.UpdateLease(request)
}
