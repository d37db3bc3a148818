package meta

import (
	"context"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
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

func (s *Server) handleImportRecords(ctx context.Context, caller rpc.Peer, request *wire.ImportRecordsRequest) (*wire.ImportRecordsResponse, error) {
	request.ShardCount, request.Author, request.ServiceTimeNs = s.config.ShardCount, nil, 0
	if err := namespace.ValidateImport(request); err != nil {
		return nil, err
	}
	if request.MarksStaleTrash || request.FirstStaleTrashId != 0 || request.TrashPolicy != nil || slices.ContainsFunc(request.Records, (*wire.TreeRecord).GetIsIncomplete) {
		if err := s.features.RequireLevel(ctx, format.FeatureLevel4); err != nil {
			return nil, err
		}
	}
	target := s.getVolumeShard(request.Target.Volume)
	if request.TrashPolicy != nil {
		err := s.node.Group(format.ClusterGroup).Read(ctx, func(reader kv.Reader) error { return cluster.CheckStandbyOwner(reader, request.Target.Session) })
		if err != nil {
			return nil, err
		}
		return proposeCommand[wire.ImportRecordsResponse](ctx, target, kindImportRecords, request)
	}
	var generation uint64
	for _, record := range request.Records {
		generation = max(generation, record.Inode.GetGeneration())
	}
	if err := s.admitImport(ctx, request.Target, target, generation); err != nil {
		return nil, err
	}
	if err := s.node.Group(format.ClusterGroup).ReadLocal(func(reader kv.Reader) error {
		if cluster.GetSite(reader).Epoch > 0 && s.features.HasLevel(format.FeatureLevel4) { // In epoch 0, a standby has served no member.
			request.Author, request.ServiceTimeNs = cluster.DescribeDevice(reader, request.Target.Volume, caller.Name), int64(cluster.GetServiceTime(reader))
			request.Author.EvictsInBatches = true
		}
		return nil
	}); err != nil {
		return nil, err
	}
	response, err := proposeCommand[wire.ImportRecordsResponse](ctx, target, kindImportRecords, request)
	if err == nil && request.PurgesTrash && !response.HasGarbage {
		response.HasGarbage, err = s.hasUnreleasedBlocks(ctx, request.Target.Volume)
	}
	return response, err
}

// hasUnreleasedBlocks reports whether a drop of a snapshot, or a sweep, is pending in volume. A drop can cause sweeps.
func (s *Server) hasUnreleasedBlocks(ctx context.Context, volume uint64) (bool, error) {
	var hasSnapshot bool
	err := s.node.Group(format.ClusterGroup).Read(ctx, func(reader kv.Reader) error {
		hasSnapshot = cluster.HasUnpublishedSnapshot(reader, volume)
		return nil
	})
	if err != nil || hasSnapshot {
		return hasSnapshot, err
	}
	responses, err := s.queryAllShards(ctx, &wire.ShardQuery{SweepVolume: volume}, s.queryShardLinearizably)
	return slices.ContainsFunc(responses, (*wire.ShardQueryResponse).GetHasSweeps), err
}

func (s *Server) handleImportWindow(ctx context.Context, _ rpc.Peer, request *wire.ImportWindowRequest) (*wire.Empty, error) {
	key, err := content.ValidateImport(request)
	if err != nil {
		return nil, err
	}
	target := s.getFileShard(key.File)
	request.OmitRetainedBlocks = s.features.HasLevel(format.FeatureLevel4)
	if err = s.admitImport(ctx, request.Target, target, request.State.Generation); err == nil {
		_, err = proposeCommand[wire.Empty](ctx, target, kindImportWindow, request)
	}
	return &wire.Empty{}, err
}

// admitImport accepts a command of the standby's owner. A later owner first ends that session in every shard.
// A rollback may use the disks' reserve. generation is the highest that the command imports.
func (s *Server) admitImport(ctx context.Context, round *wire.ImportTarget, target *shard, generation uint64) error {
	err := s.node.Group(format.ClusterGroup).Read(ctx, func(reader kv.Reader) error {
		round.GenerationBase = format.GetGenerationBase(cluster.GetSite(reader).GetNextEpoch(), generation)
		return cluster.CheckRound(reader, round)
	})
	if err != nil || round.Snapshot == 0 {
		return err
	}
	return target.group.CheckSpace()
}

// lowerStandbyFences precedes changes. A failback can replace a keyring with a shorter one, and the repair after a promotion
// lowers the fences only once clients are admitted.
func (l *shardLeader) lowerStandbyFences(ctx context.Context, changes []*wire.AccessChange) error {
	site, err := readLocal(l.node.Group(format.ClusterGroup), cluster.GetSite)
	if err != nil || site.Role != wire.Site_STANDBY && site.Role != wire.Site_PROMOTING {
		return err
	}
	for _, change := range changes {
		isAhead, err := readLocal(l.group, func(reader kv.Reader) bool {
			volume := format.VolumeID(change.Volume)
			return change.KeyEpoch != 0 && content.LoadVolumeFence(reader, volume).KeyEpoch > uint64(change.KeyEpoch) && !content.IsVolumeDeleted(reader, volume)
		})
		if err == nil && isAhead {
			err = l.proposeStep(ctx, kindRepair, &wire.RepairCommand{AccessVersion: change.Version - 1, Volume: change.Volume, KeyEpoch: change.KeyEpoch})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkPreviousSession refuses the recovery of locks from before a promotion, because the other site may have granted them since.
func (s *Server) checkPreviousSession(sessionID uint64) error {
	ctx, cancel := context.WithTimeout(s.lifetime, timing.CallTimeout)
	defer cancel()
	var isStale bool
	if err := s.node.Group(format.ClusterGroup).Read(ctx, func(reader kv.Reader) error {
		isStale = cluster.PrecedesPromotion(reader, sessionID)
		return nil
	}); err != nil {
		return errcode.New(errcode.Unavailable, "compare previous_session %d with the last promotion: %v", sessionID, err)
	}
	if isStale {
		return errcode.New(errcode.LockLost, "the file may have been locked in the other site since previous_session %d expired", sessionID)
	}
	return nil
}

// GetMirrorLags returns this server's view of the site and, in a standby, the lag of each volume. One without a whole copy has none.
func (s *Server) GetMirrorLags() (site *wire.Site, lags map[uint64]time.Duration, uncopiedCount int) {
	group, lags := s.node.Group(format.ClusterGroup), map[uint64]time.Duration{}
	site, _ = readLocal(group, cluster.GetSite) // A failure stops the server.
	for after := ""; site.GetRole() == wire.Site_STANDBY; {
		volumes, _ := readLocal(group, func(reader kv.Reader) []*wire.MirroredVolume { return cluster.ListMirroredVolumes(reader, after) })
		if len(volumes) == 0 {
			break
		}
		for _, volume := range volumes {
			if after = volume.Name; volume.Checkpoint != nil {
				lags[volume.Id] = max(0, s.config.WallClock().Sub(time.Unix(0, volume.InstantNs)))
			} else if !chain.IsGroupName(volume.Name) {
				uncopiedCount++
			}
		}
	}
	return site, lags, uncopiedCount
}
