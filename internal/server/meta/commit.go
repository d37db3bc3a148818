package meta

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/readlease"
	"github.com/blindfs/blindfs/internal/server/meta/relay"
)

// handleCommit is the hot path. It runs on the connection's reader and replies from the goroutine that
// applies the entry. Only a commit that carries its blocks or reaches a follower has a goroutine of its own.
func (s *Server) handleCommit(caller rpc.Peer, request *wire.CommitRequest, reply func(*wire.CommitResponse, error)) {
	revocationCount := s.gate.GetRevocationCount(caller)
	key, err := content.ValidateCommit(request)
	if err == nil {
		err = relay.ValidateBlocks(request)
	}
	if err == nil && (request.AllowOwnChanges || request.AllowTrashed || request.AttributeVersion != 0) && !s.features.HasLevel(format.FeatureLevel3) {
		// The client has seen the level before this server's replica has, and sends the request again.
		err = errcode.New(errcode.Unavailable, "allow_own_changes, allow_trashed and attribute_version need feature level %d", format.FeatureLevel3)
	}
	if err == nil && !request.UseReserve {
		err = s.getFileShard(key.File).group.CheckSpace()
	}
	if err != nil {
		reply(nil, err)
		return
	}
	target := s.getFileShard(key.File)
	if _, isLeader := target.group.Leadership(); isLeader {
		s.admitCommit(target, key, request, revocationCount, reply)
		return
	}
	s.commitTasks.Go(func() {
		if err := target.group.AwaitLeader(context.Background()); err != nil {
			reply(nil, err)
			return
		}
		s.admitCommit(target, key, request, revocationCount, reply)
	})
}

// admitCommit redirects a commit that would overtake the file's queue, and passes any other on.
func (s *Server) admitCommit(target *shard, key content.FileKey, request *wire.CommitRequest, revocationCount uint64, reply func(*wire.CommitResponse, error)) {
	if request.Lease == 0 && !request.Create {
		reply = target.addCommitReservation(key, request.Operation.GetSession(), reply)
	}
	finish, admitted := target.queues.Admit(key, request, reply)
	if !admitted {
		reply(&wire.CommitResponse{Status: wire.CommitResponse_REDIRECTED}, nil)
		return
	}
	if request.Relay == wire.RelayMode_RELAY_NONE {
		s.proposeCommit(target, request, revocationCount, shareAnswer{}, finish)
	} else {
		s.commitTasks.Go(func() { s.relayCommit(target, request, revocationCount, finish) })
	}
}

// relayCommit proposes a commit once the blocks that it carries are durable.
func (s *Server) relayCommit(target *shard, request *wire.CommitRequest, revocationCount uint64, finish func(*wire.CommitResponse, error)) {
	isDeclined := request.Relay == wire.RelayMode_RELAY_OPTIONAL
	if err := s.relay.Store(request); errors.Is(err, errcode.Unavailable) {
		finish(&wire.CommitResponse{Status: wire.CommitResponse_NOT_RELAYED, RelayDeclined: true}, nil)
		return
	} else if err != nil {
		finish(nil, err)
		return
	}
	s.proposeCommit(target, request, revocationCount, shareAnswer{}, func(response *wire.CommitResponse, err error) {
		if response != nil {
			response.RelayDeclined = isDeclined
		}
		finish(response, err)
	})
}

// maxShareRequests bounds the requests for a share that one copy of a commit causes.
const maxShareRequests = 8

// shareAnswer is the result of a commit's last requestShare.
type shareAnswer struct {
	shares       *wire.QuotaShares
	err          error
	requestCount int
}

// retryWithShare proposes the commit again even after a refusal, because another copy of it may have used the
// quota, and only the state machine detects duplicates.
func (s *Server) retryWithShare(target *shard, request *wire.CommitRequest, revocationCount uint64, needed *wire.QuotaShareRequest, previous shareAnswer, finish func(*wire.CommitResponse, error)) {
	switch {
	case previous.err != nil:
		finish(nil, previous.err)
	case previous.requestCount == maxShareRequests:
		finish(nil, errcode.New(errcode.Overloaded, "other commits have used %d quota shares of shard %d", maxShareRequests, target.Index))
	default:
		s.commitTasks.Go(func() {
			shares, err := s.requestShare(needed)
			s.proposeCommit(target, request, revocationCount, shareAnswer{shares, err, previous.requestCount + 1}, finish)
		})
	}
}

// proposeCommit is proposeCheckedCommit, preceded by checkRecoveredCommit until a recovered shard is repaired.
func (s *Server) proposeCommit(target *shard, request *wire.CommitRequest, revocationCount uint64, answer shareAnswer, finish func(*wire.CommitResponse, error)) {
	if request.Create || target.repairedRecoveryNumber.Load() == target.getRecoveryNumber() {
		s.proposeCheckedCommit(target, request, revocationCount, answer, finish)
		return
	}
	s.commitTasks.Go(func() {
		if err := s.checkRecoveredCommit(target, request); err != nil {
			finish(nil, err)
			return
		}
		s.proposeCheckedCommit(target, request, revocationCount, answer, finish)
	})
}

// proposeCheckedCommit calls finish once a quorum has logged the commit and shardMachine.Apply has checked it.
// It proposes the commit again after recalling the file's read leases, or raising the shard's share of a quota.
// revocationCount is the gate's at the commit's arrival. After a later revocation, the client must send the commit again.
func (s *Server) proposeCheckedCommit(target *shard, request *wire.CommitRequest, revocationCount uint64, answer shareAnswer, finish func(*wire.CommitResponse, error)) {
	request.RefuseReusedWriteIds = true
	request.RecordWriter = s.features.HasLevel(format.FeatureLevel3)
	accessVersion := s.gate.GetVersion()
	command, err := s.encodeCommit(target, request, answer.shares)
	if err != nil {
		finish(nil, err)
		return
	}
	target.group.ProposeIf(command, func() error { return s.gate.CheckRevocationCount(revocationCount) }, func(result any, err error) {
		if refusal, needsShare := result.(*content.ShareError); needsShare {
			s.retryWithShare(target, request, revocationCount, refusal.Request, answer, finish)
			return
		}
		conflict, isLeased := result.(*readlease.ConflictError)
		if !isLeased {
			finish(convertResult[wire.CommitResponse](result, err))
			return
		}
		proposeAgain := func() {
			if s.gate.GetVersion() == accessVersion {
				s.proposeCommit(target, request, revocationCount, answer, finish)
			} else { // The client sends the commit again, through the gate.
				finish(nil, errcode.New(errcode.Unavailable, "access rights changed during the recall of the read leases of file %x", request.File))
			}
		}
		s.commitTasks.Go(func() {
			if err := target.leases.Recall(context.Background(), conflict, proposeAgain); err != nil {
				finish(nil, err)
			}
		})
	})
}

// encodeCommit returns the command of a commit. If the commit can grow a file of a volume with a
// quota, the command carries the shard's share of it, so that every replica decides alike. The share is
// from shares, which may be nil, unless this server's replica of the cluster group is as new.
func (s *Server) encodeCommit(target *shard, request *wire.CommitRequest, shares *wire.QuotaShares) ([]byte, error) {
	var limit uint64
	var err error
	if request.Edge != nil {
		err = s.node.Group(format.ClusterGroup).ReadLocal(func(reader kv.Reader) error {
			if limit = cluster.GetQuota(reader, request.Volume); limit == 0 {
				return nil
			}
			if local := cluster.GetQuotaShares(reader, request.Volume); local.Version >= shares.GetVersion() {
				shares = local
			}
			return nil
		})
	}
	switch {
	case err != nil:
		return nil, err
	case limit == 0:
		return encodeCommand(kindCommit, request)
	}
	return encodeCommand(kindLimitedCommit, &wire.LimitedCommitCommand{Commit: request, ShardLimitBlocks: shares.GetShare(target.Index), ShareVersion: &shares.Version})
}
