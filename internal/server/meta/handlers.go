package meta

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

func (s *Server) registerHandlers() {
	wire.Commit.HandleCall(s.rpcServer, s.handleCommit)
	wire.Submit.HandleCall(s.rpcServer, s.handleSubmit)
	wire.AwaitBatch.HandleCall(s.rpcServer, s.handleAwaitBatch)
	wire.UpdateLease.Handle(s.rpcServer, s.handleUpdateLease)
	wire.Lookup.HandleCallWithMemory(s.rpcServer, s.handleLookup)
	wire.Pin.Handle(s.rpcServer, s.handlePin)
	wire.Unpin.Handle(s.rpcServer, s.handleUnpin)
	wire.Abort.Handle(s.rpcServer, s.handleAbort)
	wire.SkipHole.Handle(s.rpcServer, s.handleSkipHole)
	wire.AcquireReadLeases.Handle(s.rpcServer, s.handleAcquireReadLeases)
	wire.RenewReadLeases.Handle(s.rpcServer, s.handleRenewReadLeases)
	wire.UpdateLocks.HandleInline(s.rpcServer, s.handleUpdateLocks)
	wire.ReadLocks.HandleWithMemory(s.rpcServer, s.handleReadLocks)
	wire.ReadChanges.Handle(s.rpcServer, s.handleReadChanges)
	wire.WatchFeeds.Handle(s.rpcServer, s.handleWatchFeeds)
	wire.ListGroup.Handle(s.rpcServer, s.handleListGroup)
	wire.GetGroupDigest.Handle(s.rpcServer, s.handleGetGroupDigest)
	wire.ResolveFragments.Handle(s.rpcServer, s.handleResolveFragments)
	wire.RestoreWindow.Handle(s.rpcServer, s.handleRestoreWindow)
	wire.ClearRestore.Handle(s.rpcServer, s.handleClearRestore)
	wire.RestoreEntries.Handle(s.rpcServer, s.handleRestoreEntries)
	wire.ListChangedKeys.Handle(s.rpcServer, s.handleListChangedKeys)
	wire.ListChangedVolumes.Handle(s.rpcServer, s.handleListChangedVolumes)
	wire.ExportRecords.Handle(s.rpcServer, s.handleExportRecords)
	wire.ImportRecords.Handle(s.rpcServer, s.handleImportRecords)
	wire.ImportWindow.Handle(s.rpcServer, s.handleImportWindow)
	wire.StepSnapshot.Handle(s.rpcServer, s.handleStepSnapshot)
	wire.QueryShard.Handle(s.rpcServer, s.handleQueryShard)
	wire.FindSessionRecords.Handle(s.rpcServer, s.handleFindSessionRecords)
	wire.DeliverTombstones.Handle(s.rpcServer, s.handleDeliverTombstones)
	wire.AnnounceMode.Handle(s.rpcServer, s.handleAnnounceMode)
	wire.FenceCommits.Handle(s.rpcServer, s.handleFenceCommits)
	wire.UntrashContents.Handle(s.rpcServer, s.handleUntrashContents)
	wire.GetQuota.Handle(s.rpcServer, s.handleGetQuota)
	wire.ReserveQuota.Handle(s.rpcServer, s.handleReserveQuota)
	wire.RaiseQuotaShare.Handle(s.rpcServer, s.handleRaiseQuotaShare)
	wire.FenceQuotaShare.Handle(s.rpcServer, s.handleFenceQuotaShare)
	wire.SyncMetaCredentials.Handle(s.rpcServer, s.config.Credentials.HandleSync)
	wire.RenewMemberCertificate.Handle(s.rpcServer, s.config.Credentials.HandleMemberRenewal)
	wire.GetSiteEpoch.Handle(s.rpcServer, s.handleGetSiteEpoch)
	wire.GetMetaStats.Handle(s.rpcServer, s.handleGetStats)
}

func (s *Server) handlePin(ctx context.Context, _ rpc.Peer, request *wire.PinRequest) (*wire.FileState, error) {
	target, err := s.parseFileShard(request.Volume, request.File)
	if err != nil {
		return nil, err
	}
	if err := session.Validate(request.Operation); err != nil {
		return nil, err
	}
	if len(request.TrashVersion) > 0 {
		if err := s.features.RequireLevel(ctx, format.FeatureLevel4); err != nil {
			return nil, err
		}
	}
	state, err := proposeCommand[wire.FileState](ctx, target, kindPin, request)
	if err != nil {
		return nil, err
	}
	return state, s.checkRecoveredFile(ctx, target, request.Volume, request.File)
}

func (s *Server) handleUnpin(ctx context.Context, _ rpc.Peer, request *wire.UnpinRequest) (*wire.Empty, error) {
	target, err := s.parseFileShard(request.Volume, request.File)
	if err != nil {
		return nil, err
	}
	_, err = proposeCommand[wire.Empty](ctx, target, kindUnpin, request)
	return &wire.Empty{}, err
}

func (s *Server) handleAnnounceMode(ctx context.Context, caller rpc.Peer, request *wire.ModeAnnouncement) (*wire.Empty, error) {
	if err := s.router.CheckCaller(caller); err != nil {
		return nil, err
	}
	target, err := s.parseFileShard(request.Volume, request.File)
	if err != nil {
		return nil, err
	}
	_, err = proposeCommand[wire.Empty](ctx, target, kindAnnounceMode, request)
	return &wire.Empty{}, err
}

func (s *Server) handleAbort(ctx context.Context, _ rpc.Peer, request *wire.AbortRequest) (*wire.AbortResponse, error) {
	target, err := s.parseShard(ctx, request.Shard)
	if err != nil {
		return nil, err
	}
	if err := session.Validate(request.Operation); err != nil {
		return nil, err
	}
	response, err := proposeCommand[wire.AbortResponse](ctx, target, kindAbort, request)
	// The log has the topology before any added shard opens, so this check must follow the command.
	if err == nil && !response.Applied && !request.SupportsAddedShards && s.router.GetShardCount() > s.config.ShardCount {
		return nil, cluster.NewOutdatedClientError()
	}
	return response, err
}
