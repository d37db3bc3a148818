package meta

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/combine"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

// submitCall completes the replies of a file's queue.
type submitCall struct {
	rpc.Call[wire.SubmitResponse]
	server  *Server
	target  *shard
	request *wire.SubmitRequest
}

// handleSubmit needs a task only on a follower, or if the operation must wait before it enters the queue.
func (s *Server) handleSubmit(call rpc.Call[wire.SubmitResponse], request *wire.SubmitRequest) {
	target, err := s.parseFileShard(request.Volume, request.File)
	if err != nil {
		call.Reply(nil, err)
		return
	}
	c := &submitCall{Call: call, server: s, target: target, request: request}
	if _, isLeader := target.group.Leadership(); isLeader && !target.needsRecallBeforeSubmit(request) && !c.mayLackGeneration() &&
		(request.AttributeVersion == 0 || s.features.HasLevelWithoutWaiting(format.FeatureLevel3)) &&
		target.queues.FindShareWait(request.GetQueued().GetOperation()) == nil {
		c.enterQueue()
		return
	}
	call.RunTask(func() {
		ctx, cancel := call.NewContext()
		defer cancel()
		if err := c.awaitAdmission(ctx); err != nil {
			call.Reply(nil, err)
			return
		}
		c.enterQueue()
	})
}

func (c *submitCall) awaitAdmission(ctx context.Context) error {
	if err := c.target.group.AwaitLeader(ctx); err != nil {
		return err
	}
	if c.request.AttributeVersion != 0 {
		if err := c.server.features.RequireLevel(ctx, format.FeatureLevel3); err != nil {
			return err
		}
	}
	if c.mayLackGeneration() {
		if err := c.target.group.Read(ctx, c.checkGeneration); err != nil {
			return err
		}
	}
	if err := c.server.awaitShare(ctx, c.target, c.request); err != nil {
		return err
	}
	return c.target.recallBeforeSubmit(ctx, c.request)
}

// mayLackGeneration does not block. A recovery ends the term, and with it the queue, so the result holds until the commit.
func (c *submitCall) mayLackGeneration() bool {
	return c.request.RequiredGeneration != 0 && c.target.getRecoveryNumber() != 0 && c.target.group.TryReadLocal(c.checkGeneration) != nil
}

func (c *submitCall) checkGeneration(reader kv.Reader) error {
	key := content.FileKey{Volume: format.VolumeID(c.request.Volume), File: format.FileID(c.request.File)}
	return content.CheckRequiredGeneration(reader, key, c.request.RequiredGeneration)
}

func (c *submitCall) enterQueue() {
	if operation := c.request.GetQueued().GetOperation(); operation != nil {
		if err := session.CheckRecovery(operation, c.target.getRecoveryNumber()); err != nil {
			c.Reply(nil, err)
			return
		}
	}
	// The entry can outlast the call.
	gate, caller, request := c.server.gate, c.GetCaller(), c.request
	c.target.queues.Submit(c, request, func() bool { return gate.HasAccessChanged(caller, request.Volume, request.Queued.SealedOperation) })
}

// Reply implements combine.Call.
func (c *submitCall) Reply(response *wire.SubmitResponse, err error) {
	switch request := c.request; {
	case errors.Is(err, errcode.FileDeleted):
		// Queues read the local state, which on a new or deposed leader can predate the file.
		c.RunOnWorker(func(ctx context.Context) (*wire.SubmitResponse, error) {
			_, err := serveRead(ctx, c.target, &wire.LookupRequest{Volume: request.Volume, File: request.File}, c.target.Lookup)
			return &wire.SubmitResponse{}, err
		})
	case response.GetGrant() == nil:
		c.Call.Reply(response, err)
	case request.Relay != wire.RelayMode_RELAY_BLOCKS:
		c.Call.Reply(c.addBlocks(c.server.lifetime, response.Grant), nil)
	default:
		c.RunOnWorker(func(ctx context.Context) (*wire.SubmitResponse, error) {
			// The lease is running, and its holder cannot renew it before it has the grant.
			ctx, cancel := context.WithTimeout(ctx, combine.LeaseTimeout/2)
			defer cancel()
			return c.addBlocks(ctx, response.Grant), nil
		})
	}
}

// ReplyDirectly implements combine.Call.
func (c *submitCall) ReplyDirectly(response *wire.SubmitResponse, err error) {
	if err != nil || response.GetGrant() != nil {
		c.Reply(response, err)
	} else {
		c.Call.ReplyDirectly(response, nil)
	}
}

func (c *submitCall) addBlocks(ctx context.Context, grant *wire.Grant) *wire.SubmitResponse {
	lookup := &wire.LookupRequest{Volume: c.request.Volume, File: c.request.File, Relay: c.request.Relay}
	current := c.server.addBlocks(ctx, lookup, grant.Current, true)
	return &wire.SubmitResponse{Grant: &wire.Grant{Lease: grant.Lease, Current: current, EndedFreezes: grant.EndedFreezes, ModeVersion: grant.ModeVersion}}
}

func (s *Server) handleAwaitBatch(call rpc.Call[wire.AwaitBatchResponse], request *wire.AwaitBatchRequest) {
	target, err := s.parseFileShard(request.Volume, request.File)
	if err == nil {
		err = target.group.CheckLeader()
	}
	if err != nil {
		call.Reply(nil, err)
		return
	}
	target.queues.AwaitBatch(call, request)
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
