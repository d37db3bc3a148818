package meta

import (
	"context"
	"errors"
	"math"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/meta/combine"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/readlease"
	"github.com/blindfs/blindfs/internal/server/meta/relay"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

// maxShareRequests bounds the requests for a share that one copy of a commit causes.
const maxShareRequests = 8

// pendingCommit is a commit between its arrival and its reply. Its methods are in the order of the steps, and one runs at a
// time. Those that may wait run as tasks, which a commit needs only if it reaches a follower, carries its blocks, or is refused.
type pendingCommit struct {
	server  *Server
	target  *shard
	key     content.FileKey
	request *wire.CommitRequest
	call    rpc.Call[wire.CommitResponse]
	// finish passes the result to the file's queue, which calls reply.
	finish combine.CommitReply
	// revocationCount is the gate's at the commit's arrival. After a later revocation, the client must send the commit again.
	revocationCount uint64
	// accessVersion is the gate's at the last proposal.
	accessVersion uint64
	// isRelayDeclined is set once the relay has stored blocks that were optional.
	isRelayDeclined bool

	// shares and shareErr are the result of the last of shareRequestCount calls of requestShare.
	shares            *wire.QuotaShares
	shareErr          error
	shareRequestCount int
}

// handleCommit is the hot path. It runs on the connection's executor.
func (s *Server) handleCommit(call rpc.Call[wire.CommitResponse], request *wire.CommitRequest) {
	revocationCount := s.gate.GetRevocationCount(call.GetCaller())
	key, err := content.ValidateCommit(request)
	if err == nil {
		err = relay.ValidateBlocks(request)
	}
	if err == nil && (request.AllowOwnChanges || request.AllowTrashed || request.AttributeVersion != 0 || request.LockCheck != nil) && !s.features.HasLevelWithoutWaiting(format.FeatureLevel3) {
		// The client has seen the level before this server's replica has, and sends the request again.
		err = errcode.New(errcode.Unavailable, "allow_own_changes, allow_trashed, attribute_version and lock_check need feature level %d", format.FeatureLevel3)
	}
	if err == nil && (len(request.TrashVersion) > 0 || request.UseQuotaReservation) && !s.features.HasLevelWithoutWaiting(format.FeatureLevel4) {
		err = errcode.New(errcode.Unavailable, "trash_version and use_quota_reservation need feature level %d", format.FeatureLevel4)
	}
	if err == nil && !request.UseReserve {
		err = s.getFileShard(key.File).group.CheckSpace()
	}
	if err != nil {
		call.Reply(nil, err)
		return
	}
	c := &pendingCommit{server: s, target: s.getFileShard(key.File), key: key, request: request, call: call, revocationCount: revocationCount}
	if _, isLeader := c.target.group.Leadership(); isLeader {
		c.enterQueue()
		return
	}
	s.commitTasks.Go(func() {
		if err := c.target.group.AwaitLeader(context.Background()); err != nil {
			call.Reply(nil, err)
			return
		}
		c.enterQueue()
	})
}

// enterQueue redirects a commit that would overtake the file's queue, and passes any other on.
func (c *pendingCommit) enterQueue() {
	var isAdmitted bool
	switch c.finish, isAdmitted = c.target.queues.Admit(c.key, c.request, c.reply); {
	case !isAdmitted:
		c.reply(&wire.CommitResponse{Status: wire.CommitResponse_REDIRECTED}, nil)
	case c.request.Relay == wire.RelayMode_RELAY_NONE:
		c.checkRecovery()
	default:
		c.server.commitTasks.Go(c.relayBlocks)
	}
}

// relayBlocks continues once the blocks that the commit carries are durable.
func (c *pendingCommit) relayBlocks() {
	isDeclined := c.request.Relay == wire.RelayMode_RELAY_OPTIONAL
	switch err := c.server.relay.Store(c.request); {
	case errors.Is(err, errcode.Unavailable):
		c.finish(&wire.CommitResponse{Status: wire.CommitResponse_NOT_RELAYED, RelayDeclined: true}, nil)
	case err != nil:
		c.finish(nil, err)
	default:
		c.isRelayDeclined = isDeclined
		c.checkRecovery()
	}
}

// checkRecovery calls checkRecoveredCommit until a recovered shard is repaired.
func (c *pendingCommit) checkRecovery() {
	recoveryNumber := c.target.getRecoveryNumber()
	if err := session.CheckRecovery(c.request.Operation, recoveryNumber); err != nil {
		c.finish(nil, err)
		return
	}
	if c.request.Create || c.target.repairedRecoveryNumber.Load() == recoveryNumber {
		c.propose(false)
		return
	}
	c.server.commitTasks.Go(func() {
		if err := c.server.checkRecoveredCommit(c.target, c.request); err != nil {
			c.finish(nil, err)
			return
		}
		c.propose(true)
	})
}

// propose leads to handleResult, once a quorum has logged the commit and shardMachine.Apply has checked it.
func (c *pendingCommit) propose(canWait bool) {
	s := c.server
	c.request.RefuseReusedWriteIds = true
	c.request.RecordWriter = s.features.HasLevelWithoutWaiting(format.FeatureLevel3)
	c.request.ListFingerprints = c.request.RecordWriter
	c.request.OmitRetainedBlocks = s.features.HasLevelWithoutWaiting(format.FeatureLevel4)
	c.accessVersion = s.gate.GetVersion()
	switch command, err := c.encodeCommand(canWait); {
	case errors.Is(err, kv.ErrWouldBlock):
		s.commitTasks.Go(func() { c.propose(true) })
	case err != nil:
		c.finish(nil, err)
	default:
		c.target.group.ProposeIf(command, func() error { return s.gate.CheckRevocationCount(c.revocationCount) }, c.handleResult)
	}
}

func (c *pendingCommit) handleResult(result any, err error) {
	switch refusal := result.(type) {
	case *content.ShareError:
		c.retryWithShare(refusal.Request)
	case *readlease.ConflictError:
		c.server.commitTasks.Go(func() { c.retryAfterRecall(refusal) })
	default:
		response, err := convertResult[wire.CommitResponse](result, err)
		if response != nil {
			response.RelayDeclined = c.isRelayDeclined
		}
		c.finish(response, err)
	}
}

// retryWithShare proposes the commit again even after a refusal, because another copy of it may have used the
// quota, and only the state machine detects duplicates.
func (c *pendingCommit) retryWithShare(needed *wire.QuotaShareRequest) {
	switch {
	case c.shareErr != nil:
		c.finish(nil, c.shareErr)
	case c.shareRequestCount == maxShareRequests:
		c.finish(nil, errcode.New(errcode.Overloaded, "other commits have used %d quota shares of shard %d", maxShareRequests, c.target.Index))
	default:
		c.server.commitTasks.Go(func() {
			c.shares, c.shareErr = c.server.requestShare(needed)
			c.shareRequestCount++
			c.checkRecovery()
		})
	}
}

// retryAfterRecall proposes the commit again once the file's read leases have ended.
func (c *pendingCommit) retryAfterRecall(conflict *readlease.ConflictError) {
	err := c.target.leases.Recall(context.Background(), conflict, func() {
		if c.server.gate.GetVersion() == c.accessVersion {
			c.checkRecovery()
		} else { // The client sends the commit again, through the gate.
			c.finish(nil, errcode.New(errcode.Unavailable, "access rights changed during the recall of the read leases of file %x", c.request.File))
		}
	})
	if err != nil {
		c.finish(nil, err)
	}
}

func (c *pendingCommit) reply(response *wire.CommitResponse, err error) {
	if c.request.Lease == 0 && !c.request.Create {
		c.target.updateCommitReservation(c.key, c.request.Operation.GetSession(), err)
	}
	c.call.Reply(response, err)
}

// encodeCommand returns the command of the commit. If the commit can grow a file of a volume with a
// quota, the command carries the shard's share of it, so that every replica decides alike. The share is
// from c.shares, which may be nil, unless this server's replica of the cluster group is as new.
func (c *pendingCommit) encodeCommand(canWait bool) ([]byte, error) {
	request, shares := c.request, c.shares
	var limit uint64
	var err error
	if request.Edge != nil {
		clusterGroup := c.server.node.Group(format.ClusterGroup)
		read := clusterGroup.TryReadLocal
		if canWait {
			read = clusterGroup.ReadLocal
		}
		err = read(func(reader kv.Reader) error {
			if limit = cluster.GetQuota(reader, request.Volume); limit == 0 {
				return nil
			}
			if local := cluster.GetQuotaShares(reader, request.Volume); local.Version >= shares.GetVersion() {
				shares = local
			}
			return nil
		})
	}
	if err != nil {
		return nil, err
	}
	var maxHoleExtents uint32
	if content.MayRetireManyExtents(request) && c.server.features.HasLevelWithoutWaiting(format.FeatureLevel4) {
		maxHoleExtents = content.MaxImmediateHoleExtents
	}
	if limit == 0 && maxHoleExtents == 0 {
		return encodeCommand(kindCommit, request)
	}
	command := &wire.LimitedCommitCommand{Commit: request, ShardLimitBlocks: math.MaxUint64, MaxHoleExtents: maxHoleExtents}
	if limit != 0 {
		command.ShardLimitBlocks, command.ShareVersion = shares.GetShare(c.target.Index), &shares.Version
	}
	return encodeCommand(kindLimitedCommit, command)
}
