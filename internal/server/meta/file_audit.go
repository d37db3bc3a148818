package meta

import (
	"cmp"
	"context"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/fileaudit"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/namespace"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
)

// mirroredKeyTimeout exceeds the time in which a running mirror copies a keyring.
const mirroredKeyTimeout = 10 * time.Second

// registerFileAudit follows the creation of the gate.
func (s *Server) registerFileAudit() {
	s.fileAudit = fileaudit.NewRecorder(fileaudit.Config{
		Gate: s.gate, WallClock: s.config.WallClock, Logger: s.config.Logger,
		GetShardCount: func() uint32 {
			if s.features.HasLevelWithoutWaiting(format.FeatureLevel3) {
				return s.config.ShardCount
			}
			return 0
		},
		HasFeatureLevel4: func() bool { return s.features.HasLevelWithoutWaiting(format.FeatureLevel4) },
		Send: func(ctx context.Context, shard uint32, request *wire.RecordFileAuditRequest) error {
			_, err := routing.Call(ctx, s.router, shard, wire.RecordFileAudit, request)
			return err
		},
	})
	s.rpcServer.SetAuthorizer(s.fileAudit)
	wire.RecordFileAudit.Handle(s.rpcServer, s.handleRecordFileAudit)
	wire.ReadFileAudit.Handle(s.rpcServer, s.handleReadFileAudit)
	wire.ListAuditedNames.Handle(s.rpcServer, s.handleListAuditedNames)
	wire.ResealAuditedNames.Handle(s.rpcServer, s.handleResealAuditedNames)
}

// DrainFileAudit precedes the Close of a clean stop.
func (s *Server) DrainFileAudit() { s.fileAudit.Drain() }

func (s *Server) handleRecordFileAudit(ctx context.Context, caller rpc.Peer, request *wire.RecordFileAuditRequest) (*wire.Empty, error) {
	err := fileaudit.ValidateRequest(request)
	if err == nil && caller.Role == rpc.RoleMeta {
		err = s.router.CheckCaller(caller)
	}
	if err == nil {
		err = s.features.RequireLevel(ctx, format.FeatureLevel3)
	}
	if err != nil {
		return nil, err
	}
	target := s.getVolumeShard(request.Batches[0].Volume)
	if err := target.group.CheckSpace(); err != nil { // The sender keeps the records.
		return nil, err
	}
	evictsInBatches := s.features.HasLevel(format.FeatureLevel4)
	err = s.node.Group(format.ClusterGroup).ReadLocal(func(reader kv.Reader) error {
		request.ServiceTimeNs = int64(cluster.GetServiceTime(reader))
		for _, batch := range request.Batches {
			if s.getVolumeShard(batch.Volume) != target {
				return errcode.New(errcode.InvalidArgument, "volume %016x is not in shard %d", batch.Volume, target.Index)
			}
			batch.Device = cluster.DescribeDevice(reader, batch.Volume, batch.Device.Principal)
			batch.Device.EvictsInBatches = evictsInBatches
		}
		return nil
	})
	if err == nil {
		// Each record can need three reads of the disk, for which the shard's other commands would wait.
		target.group.Prefetch(func(reader kv.Reader) { fileaudit.PrefetchRecords(reader, request, hasInode) })
		_, err = proposeCommand[wire.Empty](ctx, target, kindRecordFileAudit, request)
	}
	return &wire.Empty{}, err
}

func (s *Server) handleReadFileAudit(ctx context.Context, _ rpc.Peer, request *wire.ReadFileAuditRequest) (*wire.ReadFileAuditResponse, error) {
	if err := s.features.RequireLevel(ctx, format.FeatureLevel3); err != nil {
		return nil, err
	}
	return serveRead(ctx, s.getVolumeShard(request.Volume), request, fileaudit.Read)
}

func (s *Server) handleListAuditedNames(ctx context.Context, _ rpc.Peer, request *wire.ListAuditedNamesRequest) (*wire.ListAuditedNamesResponse, error) {
	return serveRead(ctx, s.getVolumeShard(request.Volume), request, fileaudit.ListNames)
}

func (s *Server) handleResealAuditedNames(ctx context.Context, _ rpc.Peer, request *wire.ResealAuditedNamesRequest) (*wire.Empty, error) {
	if err := cmp.Or(fileaudit.ValidateReseal(request), s.features.RequireLevel(ctx, format.FeatureLevel4)); err != nil {
		return nil, err
	}
	if err := s.waitForMirroredKeyEpoch(ctx, request.Volume, fileaudit.GetMaxKeyEpoch(request)); err != nil {
		return nil, err
	}
	request.DeviceProof = nil // A reader of the log could use it again.
	_, err := proposeCommand[wire.Empty](ctx, s.getVolumeShard(request.Volume), kindResealAuditedNames, request)
	return &wire.Empty{}, err
}

// waitForMirroredKeyEpoch precedes a reseal of audited names. A failback drops an epoch that the standby lacks, and no backup has these names.
func (s *Server) waitForMirroredKeyEpoch(ctx context.Context, volume uint64, epoch uint32) error {
	waiting, cancel := context.WithTimeout(ctx, mirroredKeyTimeout)
	defer cancel()
	for range periodic.ImmediateTicks(waiting, peerRetryInterval) {
		site := s.findPairedSite()
		if site == nil {
			return nil
		}
		standby := s.fetchPeerSite(waiting, site.PeerId, site.PeerAddresses, &wire.GetSiteRequest{})
		isMirrored, err := readLocal(s.node.Group(format.ClusterGroup), func(reader kv.Reader) bool {
			return cluster.HasStandbyKeyEpoch(reader, s.node.GetClusterID(), standby, volume, epoch)
		})
		if err != nil || isMirrored {
			return err
		}
	}
	return cmp.Or(ctx.Err(), error(errcode.New(errcode.Conflict,
		"the standby has not confirmed key epoch %d within %v, and a failback could lose what is under it; repeat the rekey once the mirror runs, or after 'blindfs mirror detach'", epoch, mirroredKeyTimeout)))
}

// hasInode implements fileaudit.InodeFinder.
func hasInode(live kv.Reader, volume, snapshot uint64, file format.FileID) bool {
	reader, err := content.OpenSnapshot(live, format.VolumeID(volume), snapshot)
	return err == nil && namespace.HasInode(reader, format.VolumeID(volume), file)
}

// expireFileAudit checks every device once per hour.
func (l *shardLeader) expireFileAudit(ctx context.Context) (bool, error) {
	if l.auditCursor == nil && time.Since(l.auditExpiryTime) < time.Hour {
		return false, nil
	}
	serviceTime, err := readLocal(l.server.node.Group(format.ClusterGroup), cluster.GetServiceTime)
	if err != nil {
		return false, err
	}
	var next []byte
	command, err := readLocal(l.group, func(reader kv.Reader) (command *wire.ExpireFileAuditCommand) {
		command, next = fileaudit.FindExpired(reader, l.auditCursor, serviceTime)
		return command
	})
	if err == nil && command != nil {
		err = l.proposeStep(ctx, kindExpireFileAudit, command)
	}
	if err == nil {
		l.auditCursor, l.auditExpiryTime = next, time.Now()
	}
	return next != nil, err
}
