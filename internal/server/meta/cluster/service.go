// Package cluster implements Raft group 0 of the metadata service: client sessions, volumes and
// their members and snapshots, the access log, the placement map and the cluster's status.
//
// The replicated state changes only by commands. Session renewals and storage heartbeats are kept in
// the leader's memory, so they cost no log entry, and a new leader starts their timeouts afresh.
// It continues the eviction delays and the timeouts of silent sessions, which are replicated once a second.
//
// Timeouts are measured on the leader's own clock of service time, which advances only while a quorum
// confirms its leadership, and by at most two ticks at once. A leader that was paused or partitioned
// therefore does not blame clients or storage servers for the renewals that it could not receive.
//
// # Service time
//
// The cluster group replicates the time for which it has had a leader with a quorum (service_time.go). It is
// counted on monotonic clocks. It measures the periods after which data is deleted: the purge of a deleted volume,
// the expiry of a scheduled snapshot, and the retention of a suspended mount's open files. WebDAV locks expire by
// it too. A new leader continues the timeout of a session that has been silent for 5 s. The first leader change
// leaves it at least 12 s to renew, which outlasts a client's dead connection. Later ones continue that period, and
// leave at least 5 s until the silence reaches the timeout. A preferred server waits 8 s before it takes the
// cluster group back, so that its crash loop leaves terms of over 5 s. It waits 3 s if it knew no leader for 5 s.
//
// # At most once
//
// A mutation of the cluster group first gets an ID from that group, which records it with the change
// (server/mutation). A delayed copy of the request then changes nothing.
//
// A leader that is deposed after proposing a mutation of the cluster group answers Unavailable instead of
// NotLeader. If the next copy is refused, the error is then "outcome unknown", because the first may have applied.
package cluster

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
)

// Options are the settings that an operator can change. A zero value selects the default.
type Options struct {
	// StorageServerCount is the number of storage servers that must register before groups are first
	// assigned. The default, and the minimum, is 3.
	StorageServerCount int
	// SessionTimeout is the time without a renewal after which a session expires. The default is 15 s.
	SessionTimeout time.Duration
	// DownTimeout is the time without a heartbeat after which a storage server is marked down. The
	// default is 3 s.
	DownTimeout time.Duration
	// EvictionDelay is the further time after which its groups move to other servers. The default is 60 s.
	EvictionDelay time.Duration
	// MaxMoves is the number of groups that copy data at once. Repairs have as many again. The default
	// is placement.GetDefaultMaxMoves.
	MaxMoves int
	// StatusTimeout is the time that GetStatus waits for a node. The default is 3 s.
	StatusTimeout time.Duration
	// TickInterval is the period at which the leader checks timeouts and moves. The default is 250 ms.
	TickInterval time.Duration
	// UndeletePeriod is the service time after which a deleted volume is purged. The default is wire.UndeletePeriod.
	UndeletePeriod time.Duration
	// MaxFeatureLevel lets tests keep a new cluster at an earlier level. The default is format.CurrentFeatureLevel.
	MaxFeatureLevel *uint32
}

// Config describes the cluster to its metadata servers.
type Config struct {
	// ShardCount is the number of initial shards.
	ShardCount uint32
	// PlacementGroupCount takes effect when the cluster is created.
	PlacementGroupCount uint32
	Pool                *rpc.Pool
	Router              *routing.Router
	Logger              *slog.Logger
	// IssueCertificate certifies a member's Ed25519 key. It is nil on a network without certificates.
	IssueCertificate func(publicKey []byte) (certificates [][]byte, err error)
	// IsAccessApplied reports whether every shard enforces the access log through version. It is nil
	// if there are no shards.
	IsAccessApplied func(ctx context.Context, version uint64) bool
	// FindSessionRecords deletes the reservations of quota that sessions have in lost volumes.
	// It maps each of sessions to the volumes in which it has a lock, pin or hold. It searches only
	// volume, unless that is 0, which needs feature level 4. It is nil if there are no shards.
	FindSessionRecords func(ctx context.Context, volume uint64, sessions []uint64) (map[uint64][]uint64, error)
	// CountSnapshotBlocks returns the number of blocks that the snapshots of a volume retain, or of all for 0.
	CountSnapshotBlocks func(ctx context.Context, volume uint64) (uint64, error)
	// CountTrashBlocks returns the number of blocks that erasing the trash of all volumes would free.
	CountTrashBlocks func(ctx context.Context) uint64
	// RecordMetaName, unless it is nil, makes a majority of the storage servers record an added metadata server.
	RecordMetaName func(ctx context.Context, name string) error
	// ListRevokedAdministrators, unless it is nil, returns the certificate names that this server's gate refuses.
	ListRevokedAdministrators func() []string
	// ObservePeerSite, unless it is nil, gets what a metadata server of another cluster says of that cluster. It must not block.
	ObservePeerSite func(report *wire.GetSiteRequest)
	// WallClock is the clock of the entries that this server proposes. The default is time.Now.
	WallClock func() time.Time
	Options
	// IsRelayDisabled is passed on to clients.
	IsRelayDisabled bool
}

func (config *Config) setDefaults() {
	if config.CountSnapshotBlocks == nil {
		config.CountSnapshotBlocks = func(context.Context, uint64) (uint64, error) { return 0, nil }
	}
	if config.CountTrashBlocks == nil {
		config.CountTrashBlocks = func(context.Context) uint64 { return 0 }
	}
	if config.WallClock == nil {
		config.WallClock = time.Now
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.StorageServerCount = max(config.StorageServerCount, placement.ReplicaCount)
	config.SessionTimeout = cmp.Or(config.SessionTimeout, timing.SessionTimeout)
	config.DownTimeout = cmp.Or(config.DownTimeout, 3*time.Second)
	config.EvictionDelay = cmp.Or(config.EvictionDelay, time.Minute)
	config.StatusTimeout = cmp.Or(config.StatusTimeout, 3*time.Second)
	config.UndeletePeriod = cmp.Or(config.UndeletePeriod, wire.UndeletePeriod)
	config.TickInterval = cmp.Or(config.TickInterval, 250*time.Millisecond)
}

type service struct {
	config       Config
	node         *consensus.Node
	group        *consensus.Group
	leader       atomic.Pointer[leader]            // nil unless this server leads the group
	placementMap atomic.Pointer[wire.PlacementMap] // the map decoded last; immutable
	namedEpoch   atomic.Uint64                     // the epoch of the map whose server names the pool has

	// isTrashEmpty is set while this server leads, and has seen no blocks in any trash for trashReleaseDelay.
	isTrashEmpty atomic.Bool

	features      *FeatureGate
	renewalLeases renewalLeases
	renewals      renewalBatcher
	creationLocks [creationLockCount]chan struct{}
	// activeSnapshotIDs has the snapshot that the holder of each of those locks is creating, or 0.
	activeSnapshotIDs [creationLockCount]atomic.Uint64
}

// Register adds the handlers of the cluster group to server, and its leader task to node.
func Register(server *rpc.Server, node *consensus.Node, config Config) {
	config.setDefaults()
	s := &service{config: config, node: node, group: node.Group(format.ClusterGroup)}
	s.features = NewFeatureGate(node)
	for index := range s.creationLocks {
		s.creationLocks[index] = make(chan struct{}, 1)
	}
	wire.BeginMutation.Handle(server, s.handleBeginMutation)
	wire.GetCluster.Handle(server, s.handleGetCluster)
	wire.OpenSession.Handle(server, s.handleOpenSession)
	wire.RenewSession.Handle(server, s.handleRenewSession)
	wire.RenewSessions.Handle(server, s.handleRenewSessions)
	wire.CloseSession.Handle(server, s.handleCloseSession)
	wire.CreateVolume.HandleMutation(server, s.handleCreateVolume)
	wire.GetVolume.HandleWithMemory(server, s.handleGetVolume)
	wire.ListVolumes.HandleWithMemory(server, s.handleListVolumes)
	wire.DeleteVolume.HandleMutation(server, s.handleDeleteVolume)
	wire.CreateInvitation.HandleMutation(server, s.handleCreateInvitation)
	wire.RedeemInvitation.HandleMutation(server, s.handleRedeemInvitation)
	wire.ListInvitations.Handle(server, s.handleListInvitations)
	wire.CancelInvitations.HandleMutation(server, s.handleCancelInvitations)
	wire.AddMembers.HandleMutation(server, s.handleAddMembers)
	wire.ListMembers.Handle(server, s.handleListMembers)
	wire.StageGrants.Handle(server, s.handleStageGrants)
	wire.StartEpoch.HandleMutation(server, s.handleStartEpoch)
	wire.RevokeAdministrator.HandleMutation(server, s.handleRevokeAdministrator)
	wire.RecordAdministrator.Handle(server, s.handleRecordAdministrator)
	wire.FindDevices.Handle(server, s.handleFindDevices)
	wire.FindMemberDevices.Handle(server, s.handleFindMemberDevices)
	wire.DisableDevices.HandleMutation(server, s.handleDisableDevices)
	wire.InvitePerson.HandleMutation(server, s.handleInvitePerson)
	wire.ListPersonInvitations.Handle(server, s.handleListPersonInvitations)
	wire.EnrolDevice.HandleMutation(server, s.handleEnrolDevice)
	wire.GetPerson.Handle(server, s.handleGetPerson)
	wire.ListMissingGrants.Handle(server, s.handleListMissingGrants)
	wire.FindAccessGaps.Handle(server, s.handleFindAccessGaps)
	wire.AddGrants.Handle(server, s.handleAddGrants)
	wire.ExportPeople.Handle(server, s.handleExportPeople)
	wire.RestorePeople.Handle(server, s.handleRestorePeople)
	wire.ListConnectedDevices.Handle(server, s.handleListConnectedDevices)
	wire.RecordBackup.Handle(server, s.handleRecordBackup)
	wire.SetDefaultSchedule.HandleMutation(server, s.handleSetDefaultSchedule)
	wire.SetCreatorGrant.HandleMutation(server, s.handleSetCreatorGrant)
	wire.ReportShardRecovery.Handle(server, s.handleReportShardRecovery)
	wire.ReadAccess.Handle(server, s.handleReadAccess)
	wire.Heartbeat.Handle(server, s.handleHeartbeat)
	wire.RestoreVolume.HandleMutation(server, s.handleRestoreVolume)
	wire.ReadAudit.Handle(server, s.handleReadAudit)
	wire.SetQuota.HandleMutation(server, s.handleSetQuota)
	wire.AddMetaServer.HandleMutation(server, s.handleAddMetaServer)
	wire.ResizeMetadata.HandleMutation(server, s.handleResizeMetadata)
	wire.MoveShard.HandleMutation(server, s.handleMoveShard)
	wire.DrainServer.HandleMutation(server, s.handleDrainServer)
	wire.RemoveServer.HandleMutation(server, s.handleRemoveServer)
	wire.GetCapacity.Handle(server, s.handleGetCapacity)
	wire.GetServiceTime.Handle(server, s.handleGetServiceTime)
	wire.GetStatus.Handle(server, s.handleGetStatus)
	wire.CreateSnapshot.HandleMutation(server, s.handleCreateSnapshot)
	wire.ListSnapshots.HandleWithMemory(server, s.handleListSnapshots)
	wire.DeleteSnapshot.HandleMutation(server, s.handleDeleteSnapshot)
	wire.PlaceHold.HandleMutation(server, s.handlePlaceHold)
	wire.ReleaseHold.HandleMutation(server, s.handleReleaseHold)
	wire.SetSnapshotSchedule.HandleMutation(server, s.handleSetSnapshotSchedule)
	wire.EndDeletion.HandleMutation(server, s.handleEndDeletion)
	wire.RecordTrashAudit.Handle(server, s.handleRecordTrashAudit)
	wire.GetSite.Handle(server, s.handleGetSite)
	wire.ChangeSite.Handle(server, s.handleChangeSite)
	wire.ReadCatalog.Handle(server, s.handleReadCatalog)
	wire.ListMirroredVolumes.Handle(server, s.handleListMirroredVolumes)
	s.group.RunAsLeader(s.runLeader)
	s.group.RunAsLeader(s.runTrashEviction)
	s.group.RunAsLeader(func(ctx context.Context) { s.runSnapshotJobs(ctx, skipUnlessPrimary((&purger{service: s}).listJobs)) })
	s.group.RunAsLeader(func(ctx context.Context) {
		s.runSnapshotJobs(ctx, skipUnlessPrimary((&scheduler{service: s}).listJobs))
	})
	s.group.RunAsLeader(func(ctx context.Context) { s.runSnapshotJobs(ctx, s.listDueDrops) })
	s.group.RunAsLeader(func(ctx context.Context) { s.runSnapshotJobs(ctx, s.listRemovalJobs) })
	s.group.RunAsLeader(func(ctx context.Context) { s.runSnapshotJobs(ctx, skipUnlessPrimary(s.listExposureJobs)) })
	s.group.RunAsLeader(s.recommitRevocations)
	s.group.RunAsLeader(s.maintainTopology)
	s.group.RunAsLeader(s.raiseMetaFeatureLevel)
}

func (s *service) handleGetCluster(ctx context.Context, peer rpc.Peer, request *wire.GetClusterRequest) (*wire.ClusterInfo, error) {
	placementMap, err := s.readPlacement(ctx)
	if err != nil {
		return nil, err
	}
	if placementMap.AddedShardCount > 0 && !request.SupportsAddedShards {
		return nil, NewOutdatedClientError()
	}
	s.noteAdministrator(ctx, peer)
	info := s.config.Router.DescribeServers()
	info.IsRelayDisabled, info.ShardCount = s.config.IsRelayDisabled, s.config.ShardCount
	info.Placement, info.PlacementChanges = s.describePlacement(placementMap, request.KnownEpoch, request.AcceptsChanges)
	return info, nil
}

// readPlacement reads the placement map linearizably. The caller must not modify it.
func (s *service) readPlacement(ctx context.Context) (placementMap *wire.PlacementMap, err error) {
	err = s.group.Read(ctx, func(reader kv.Reader) error {
		if placementMap = s.loadPlacement(reader); placementMap.GetEpoch() == 0 {
			return errcode.New(errcode.Unavailable, "the first leader has not created the placement map yet")
		}
		return nil
	})
	if err == nil && s.namedEpoch.Swap(placementMap.Epoch) != placementMap.Epoch {
		metaclient.ExpectStorageNames(s.config.Pool, placementMap)
	}
	return placementMap, err
}

// loadPlacement returns the map that reader has, or nil before the first. The caller must not modify it.
func (s *service) loadPlacement(reader kv.Reader) *wire.PlacementMap {
	epoch, placementMap := GetPlacementEpoch(reader), s.placementMap.Load()
	if epoch == 0 {
		return nil
	}
	if placementMap.GetEpoch() != epoch {
		placementMap = updatePlacementCopy(reader, placementMap)
		s.placementMap.Store(placementMap)
	}
	return placementMap
}

// proposeCommand replicates command and returns its result.
func (s *service) proposeCommand(ctx context.Context, origin *rpc.Mutation, command *wire.ClusterCommand) commandResult {
	command.ServiceTimeNs = int64(s.getProposedServiceTime())
	return proposeToGroup(ctx, origin, s.group, command)
}

func proposeToGroup(ctx context.Context, origin *rpc.Mutation, group *consensus.Group, command *wire.ClusterCommand) commandResult {
	encoded, err := command.MarshalVT()
	if err != nil {
		return commandResult{err: err}
	}
	return proposeEncoded(ctx, origin, group, encoded)
}
