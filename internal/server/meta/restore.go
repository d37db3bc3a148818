package meta

import (
	"cmp"
	"context"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/namespace"
)

func (s *Server) handleRestoreWindow(ctx context.Context, _ rpc.Peer, request *wire.RestoreWindowRequest) (*wire.Empty, error) {
	key, err := content.ValidateRestore(request)
	if err != nil {
		return nil, err
	}
	request.Window.State.ClearWriter() // An older client's backup keeps it as unknown fields.
	request.CountBlocks = true
	return s.proposeRestore(ctx, request.Id, s.getFileShard(key.File), kindRestoreWindow, request)
}

func (s *Server) handleRestoreEntries(ctx context.Context, _ rpc.Peer, request *wire.RestoreEntriesRequest) (*wire.Empty, error) {
	if err := namespace.ValidateRestore(request); err != nil {
		return nil, err
	}
	target := s.getVolumeShard(request.Id.Volume)
	if err := s.setMinContents(ctx, request); err != nil {
		return nil, err
	}
	return s.proposeRestore(ctx, request.Id, target, kindRestoreEntries, request)
}

// setMinContents makes the inodes of request require the blocks that have been restored before them.
func (s *Server) setMinContents(ctx context.Context, request *wire.RestoreEntriesRequest) error {
	var inodes []*wire.Inode
	var files []*wire.NamedContents
	for _, entry := range request.Entries {
		inode := entry.View.Inode
		if inode.MinContents = nil; inode.Type == wire.Inode_FILE {
			inodes, files = append(inodes, inode), append(files, &wire.NamedContents{File: entry.View.File})
		}
	}
	err := s.readHistories(ctx, format.VolumeID(request.Id.Volume), files)
	for index := 0; index < len(files) && err == nil; index++ {
		history, shard := files[index].History, format.GetFileShard(format.FileID(files[index].File), s.config.ShardCount)
		inodes[index].MinContents = history.GetCurrent()
		// The version may already lack windows. The cluster group then refuses the publication.
		err = s.recordShardRecovery(ctx, &wire.ShardRecovery{Shard: shard, RecoveryNumber: history.GetRecoveryNumber()})
	}
	return err
}

func (s *Server) handleClearRestore(ctx context.Context, _ rpc.Peer, request *wire.ClearRestoreRequest) (*wire.ClearRestoreResponse, error) {
	target, err := s.parseShard(ctx, request.Shard)
	if err = cmp.Or(err, s.features.RequireLevel(ctx, format.FeatureLevel4), s.checkRestoring(ctx, request.Id)); err != nil {
		return nil, err
	}
	return proposeCommand[wire.ClearRestoreResponse](ctx, target, kindClearRestore, request)
}

func (s *Server) checkRestoring(ctx context.Context, id *wire.RestoreID) error {
	return s.node.Group(format.ClusterGroup).Read(ctx, func(reader kv.Reader) error { return cluster.CheckRestoring(reader, id) })
}

// proposeRestore proposes a command of a restore that is in progress.
func (s *Server) proposeRestore(ctx context.Context, id *wire.RestoreID, target *shard, kind commandKind, request rpc.Message) (*wire.Empty, error) {
	err := cmp.Or(s.checkRestoring(ctx, id), target.group.CheckSpace())
	if err == nil {
		_, err = proposeCommand[wire.Empty](ctx, target, kind, request)
	}
	if err == nil { // The cluster group must know of a recovery before the publication.
		err = s.reportShardRecovery(ctx, target)
	}
	return &wire.Empty{}, err
}
