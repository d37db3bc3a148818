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
	"github.com/blindfs/blindfs/internal/server/meta/snapshot"
)

// changedVolumePageSize is the length of a full page of ListChangedVolumes.
const changedVolumePageSize = 2048

func (s *Server) handleListChangedVolumes(ctx context.Context, _ rpc.Peer, request *wire.ListChangedVolumesRequest) (*wire.ListChangedVolumesResponse, error) {
	target, err := s.parseShard(ctx, request.Shard)
	if err != nil {
		return nil, err
	}
	return serveRead(ctx, target, request, func(reader kv.Reader, request *wire.ListChangedVolumesRequest) (*wire.ListChangedVolumesResponse, error) {
		return &wire.ListChangedVolumesResponse{Snapshots: snapshot.ListChanged(reader, request.After, changedVolumePageSize)}, nil
	})
}

func (s *Server) getVolumeShard(volume uint64) *shard {
	return s.getShard(format.GetVolumeShard(format.VolumeID(volume), s.config.ShardCount))
}

func (s *Server) handleExportRecords(ctx context.Context, _ rpc.Peer, request *wire.ExportRecordsRequest) (*wire.ExportRecordsResponse, error) {
	return serveRead(ctx, s.getVolumeShard(request.Volume), request, namespace.ExportRecords)
}

func (s *Server) handleImportRecords(ctx context.Context, _ rpc.Peer, request *wire.ImportRecordsRequest) (*wire.Empty, error) {
	request.ShardCount = s.config.ShardCount
	if err := namespace.ValidateImport(request); err != nil {
		return nil, err
	}
	return s.proposeImport(ctx, request.Target, s.getVolumeShard(request.Target.Volume), kindImportRecords, request)
}

func (s *Server) handleImportWindow(ctx context.Context, _ rpc.Peer, request *wire.ImportWindowRequest) (*wire.Empty, error) {
	key, err := content.ValidateImport(request)
	if err != nil {
		return nil, err
	}
	return s.proposeImport(ctx, request.Target, s.getFileShard(key.File), kindImportWindow, request)
}

// proposeImport proposes a command of the standby's owner. A later owner first ends that session in every shard.
func (s *Server) proposeImport(ctx context.Context, round *wire.ImportTarget, target *shard, kind commandKind, request rpc.Message) (*wire.Empty, error) {
	err := s.node.Group(format.ClusterGroup).Read(ctx, func(reader kv.Reader) (err error) {
		round.GenerationBase, err = cluster.CheckRound(reader, round)
		return err
	})
	if err = cmp.Or(err, target.group.CheckSpace()); err == nil {
		_, err = proposeCommand[wire.Empty](ctx, target, kind, request)
	}
	return &wire.Empty{}, err
}
