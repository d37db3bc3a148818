package meta

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/combine"
)

func (s *Server) handleSubmit(ctx context.Context, caller rpc.Peer, request *wire.SubmitRequest) (*wire.SubmitResponse, error) {
	target, err := s.parseFileShard(request.Volume, request.File)
	if err != nil {
		return nil, err
	}
	if err := target.group.AwaitLeader(ctx); err != nil {
		return nil, err
	}
	if request.AttributeVersion != 0 {
		if err := s.features.RequireLevel(ctx, format.FeatureLevel3); err != nil {
			return nil, err
		}
	}
	if err := s.awaitShare(ctx, target, request); err != nil {
		return nil, err
	}
	if err := target.recallBeforeSubmit(ctx, request); err != nil {
		return nil, err
	}
	response, err := target.queues.Submit(ctx, request, func() bool {
		return s.gate.HasAccessChanged(caller, request.Volume, request.Queued.SealedOperation)
	})
	if errors.Is(err, errcode.FileDeleted) {
		// Queues read the local state, which on a new or deposed leader can predate the file.
		_, err = serveRead(ctx, target, &wire.LookupRequest{Volume: request.Volume, File: request.File}, target.Lookup)
		return &wire.SubmitResponse{}, err
	}
	if grant := response.GetGrant(); grant != nil {
		lookup := &wire.LookupRequest{Volume: request.Volume, File: request.File, Relay: request.Relay}
		// The lease is running, and its holder cannot renew it before it has the grant.
		ctx, cancel := context.WithTimeout(ctx, combine.LeaseTimeout/2)
		defer cancel()
		current := s.addBlocks(ctx, lookup, grant.Current, true)
		return &wire.SubmitResponse{Grant: &wire.Grant{Lease: grant.Lease, Current: current, EndedFreezes: grant.EndedFreezes, ModeVersion: grant.ModeVersion}}, nil
	}
	return response, err
}

func (s *Server) handleAwaitBatch(ctx context.Context, _ rpc.Peer, request *wire.AwaitBatchRequest) (*wire.AwaitBatchResponse, error) {
	target, err := s.parseFileShard(request.Volume, request.File)
	if err != nil {
		return nil, err
	}
	if err := target.group.CheckLeader(); err != nil {
		return nil, err
	}
	return target.queues.AwaitBatch(ctx, request)
}

func (s *Server) handleUpdateLease(_ context.Context, _ rpc.Peer, request *wire.LeaseRequest) (*wire.LeaseResponse, error) {
	target, err := s.parseFileShard(request.Volume, request.File)
	if err != nil {
		return nil, err
	}
	if err := target.group.CheckLeader(); err != nil {
		return nil, err
	}
	return target.queues.UpdateLease(request)
}
