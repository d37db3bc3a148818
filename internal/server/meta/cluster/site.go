package cluster

// The cluster's part in a pair of a primary and a standby. Package admin/mirror describes the protocol.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/access"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
)

// GetSite returns a copy of the stored site.
func GetSite(reader kv.Reader) *wire.Site {
	site := &wire.Site{}
	wire.MustUnmarshal(site, reader.Get([]byte{prefixSite}))
	return site
}

func isPrimary(reader kv.Reader) bool { return GetSite(reader).Role == wire.Site_PRIMARY }

// getRecoveryNumber returns the highest of any group.
func getRecoveryNumber(reader kv.Reader) uint32 {
	return uint32(highestSessionID.get(reader) / format.GetRecoveryBase(1))
}

// checkSiteAccepts refuses a change of the catalog unless the cluster is a primary.
func checkSiteAccepts(site *wire.Site, command *wire.ClusterCommand) error {
	member, snapshot := command.Member, command.Snapshot
	isLocal := member.GetRevokeAdministrator() != nil || member.GetFinishRemoval() != nil || snapshot.GetDiscard() != 0 || snapshot.GetForget() != 0
	if begin := snapshot.GetBegin(); site.Role == wire.Site_FENCED { // The mirror and backups still read it.
		isLocal = isLocal || begin.GetIsMirror() || begin.GetSession() != 0 || snapshot.GetPublish() != 0
	}
	if isLocal || member == nil && snapshot == nil && command.CreateVolume == nil && command.SetQuota == nil {
		return nil
	}
	return access.CheckPrimary(site.Role)
}

// skipUnlessPrimary adapts a list of jobs that change the catalog.
func skipUnlessPrimary(list func(kv.Reader) []snapshotJob) func(kv.Reader) []snapshotJob {
	return func(reader kv.Reader) []snapshotJob {
		if !isPrimary(reader) {
			return nil
		}
		return list(reader)
	}
}

func newRoleConflict(site *wire.Site) error {
	return errcode.New(errcode.Conflict, "the cluster has the role %v in site epoch %d, which does not allow this step", site.Role, site.Epoch)
}

func checkOwner(site *wire.Site, role wire.Site_Role, session uint64) error {
	if site.Role != role {
		return newRoleConflict(site)
	}
	if site.OwnerSession != session {
		return errcode.New(errcode.Conflict, "session %d owns the standby, expected session %d", site.OwnerSession, session)
	}
	return nil
}

// checkSource fails unless the cluster can be mirrored.
func checkSource(site *wire.Site) error {
	if site.Role != wire.Site_PRIMARY && site.Role != wire.Site_FENCED {
		return newRoleConflict(site)
	}
	if site.PeerId == 0 {
		return errcode.New(errcode.Conflict, "the cluster has no standby")
	}
	return nil
}

func applySiteCommand(tx *auditWriter, command *wire.SiteCommand) error {
	site := GetSite(tx)
	previousRole, previousEpoch := site.Role, site.Epoch
	site.FeatureLevel = max(site.FeatureLevel, command.FeatureLevel)
	if err := changeSite(tx, site, command); err != nil {
		return err
	}
	if site.FeatureLevel >= format.FeatureLevel4 && previousRole == wire.Site_FENCED && site.Role == wire.Site_PRIMARY && site.Epoch == previousEpoch+2 {
		site.SkippedEpoch = previousEpoch + 1
	}
	tx.Set([]byte{prefixSite}, wire.MustMarshal(site))
	if site.Role != previousRole {
		appendAccessChange(tx, &wire.AccessChange{}) // Gates then order the answers that have the role.
	}
	return nil
}

func changeSite(tx *auditWriter, site *wire.Site, request *wire.SiteCommand) error {
	if site.Role == wire.Site_FENCED && (request.GetKeepChanges() != nil || request.GetFollow() != nil) && !request.MayOverwrite {
		return errOperatorFailback
	}
	if err := site.CheckStandby(request.PeerId); err != nil && request.PeerId != 0 && request.FeatureLevel >= format.FeatureLevel4 {
		return err
	}
	hasSession := request.Session != 0 && request.FeatureLevel >= format.FeatureLevel4
	switch command := request.Command.(type) {
	case *wire.SiteCommand_AttachStandby:
		return attachStandby(site, command.AttachStandby)
	case *wire.SiteCommand_PrepareRound:
		return acknowledgeRound(tx, site, command.PrepareRound)
	case *wire.SiteCommand_AcknowledgeRound:
		return acknowledgeRound(tx, site, command.AcknowledgeRound)
	case *wire.SiteCommand_TrimCatalogLog:
		trimCatalogLog(tx, site, command.TrimCatalogLog, maxTrimmedRecords)
	case *wire.SiteCommand_DetachStandby:
		return detachStandby(tx, site)
	case *wire.SiteCommand_Fence:
		if site.Epoch != command.Fence || checkSource(site) != nil || site.Role == wire.Site_FENCED && !site.IsPlanned {
			return newRoleConflict(site)
		}
		site.Role, site.IsPlanned = wire.Site_FENCED, true
	case *wire.SiteCommand_LearnEpoch:
		if command.LearnEpoch > site.Epoch && command.LearnEpoch < format.MaxSiteEpoch && checkSource(site) == nil {
			site.Role, site.Epoch, site.IsPlanned = wire.Site_FENCED, command.LearnEpoch, false
		}
		if hasSession && site.Role == wire.Site_FENCED {
			if err := checkNoOtherOwner(tx, site, request.Session, request.TakesOver); err != nil {
				return err
			}
			return replaceOwner(tx, site, request.Session)
		}
	case *wire.SiteCommand_LearnAddresses:
		if err := validatePeer(command.LearnAddresses); err != nil || command.LearnAddresses.Id != site.PeerId {
			return err
		}
		site.PeerAddresses = command.LearnAddresses.Addresses
	case *wire.SiteCommand_KeepChanges:
		if err := checkOwner(site, wire.Site_FENCED, request.Session); err != nil && hasSession {
			return err
		}
		return keepChanges(tx, site, command.KeepChanges)
	case *wire.SiteCommand_Follow:
		return followPrimary(tx, site, command.Follow, request.Session)
	case *wire.SiteCommand_BeginPromotion:
		return beginPromotion(tx, site, command.BeginPromotion, request.Session)
	case *wire.SiteCommand_FinishPromotion:
		return finishPromotion(tx, site, command.FinishPromotion, request.Session)
	default:
		return changeStandby(tx, site, request)
	}
	return nil
}

func changeStandby(tx *auditWriter, site *wire.Site, request *wire.SiteCommand) error {
	if err := checkOwner(site, wire.Site_STANDBY, request.Session); err != nil {
		return err
	}
	switch command := request.Command.(type) {
	case *wire.SiteCommand_ApplyCatalog:
		return applyCatalogPage(tx, site, command.ApplyCatalog)
	case *wire.SiteCommand_StageDeletions:
		stageDeletions(tx, command.StageDeletions.GetIds())
		return nil
	case *wire.SiteCommand_BeginRound:
		return beginRound(tx, site, command.BeginRound)
	case *wire.SiteCommand_CommitRound:
		return commitRound(tx, site, command.CommitRound)
	case *wire.SiteCommand_ReportProgress:
		return reportProgress(tx, command.ReportProgress)
	}
	return errcode.New(errcode.InvalidArgument, "site command has no known field")
}

func validatePeer(peer *wire.SiteCommand_Peer) error {
	if peer.GetId() == 0 || peer.Epoch >= format.MaxSiteEpoch || peer.SizeVT() > 1<<20 {
		return errcode.New(errcode.InvalidArgument, "peer has ID %d, epoch %d and %d bytes", peer.GetId(), peer.GetEpoch(), peer.SizeVT())
	}
	return nil
}

func attachStandby(site *wire.Site, standby *wire.SiteCommand_Peer) error {
	if err := validatePeer(standby); err != nil {
		return err
	}
	if site.Role != wire.Site_PRIMARY && (site.Role != wire.Site_FENCED || !site.IsPlanned) {
		return newRoleConflict(site)
	}
	if err := site.CheckStandby(standby.Id); err != nil {
		return err
	}
	if site.PeerId == 0 && site.FeatureLevel >= format.FeatureLevel4 {
		site.IsPlanned = false // It was about an earlier peer.
	}
	site.PeerId, site.PeerAddresses, site.PeerHeldVolumes = standby.Id, standby.Addresses, standby.HeldVolumes
	return nil
}

func detachStandby(tx kv.Writer, site *wire.Site) error {
	if site.Role != wire.Site_PRIMARY {
		return newRoleConflict(site)
	}
	for _, id := range listMirroredIDs(tx) {
		storeMirrored(tx, id, &wire.MirroredVolume{})
	}
	// The trim passes every cursor, even one from commits that a recovery has lost. A mirror thus sees the detach, and scans again.
	trimCatalogLog(tx, site, catalogPosition.get(tx), catalogPosition.get(tx))
	if site.FeatureLevel >= format.FeatureLevel4 {
		catalogPosition.raise(tx, format.GetRecoveryBase(getRecoveryNumber(tx)))
	}
	site.TrimmedPosition = catalogPosition.add(tx, 1)
	site.PeerId, site.PeerAddresses, site.PeerHeldVolumes = 0, nil, nil
	return nil
}

// followPrimary accepts an empty cluster, the primary's standby, and its fenced predecessor.
func followPrimary(tx kv.Writer, site *wire.Site, primary *wire.SiteCommand_Peer, session uint64) error {
	if err := validatePeer(primary); err != nil {
		return err
	}
	isEmpty := site.Role == wire.Site_PRIMARY && site.Epoch == 0 && site.PeerId == 0 && volumeCount.get(tx) == 0 &&
		(site.FeatureLevel < format.FeatureLevel4 || !isUsed(tx))
	switch {
	case !isEmpty && site.PeerId != primary.Id:
		return errcode.New(errcode.InvalidArgument, "the standby has volumes that are not from this primary, expected an empty cluster")
	case isEmpty || site.Role == wire.Site_FENCED && site.Epoch == primary.Epoch && !site.IsPlanned:
		site.Catalog, site.IsPlanned, site.SnapshotFloor = nil, false, snapshotSequence.get(tx)
		site.PairedPeerRecoveryNumber, site.PairedRecoveryNumber = primary.RecoveryNumber, getRecoveryNumber(tx)
		site.HasOwnCatalog = !isEmpty && site.FeatureLevel >= format.FeatureLevel4
		site.IsStaging = site.HasOwnCatalog
		tx.Delete([]byte{prefixMirrorProgress})
	case site.Role != wire.Site_STANDBY || site.Epoch > primary.Epoch:
		return newRoleConflict(site)
	case site.PairedPeerRecoveryNumber != primary.RecoveryNumber:
		return errcode.New(errcode.InvalidArgument, "force-rejoin may have lost changes in the primary that the standby has; promote the standby, or mirror to an empty cluster")
	default:
		if err := checkNoOtherOwner(tx, site, session, primary.TakesOver); err != nil {
			return err
		}
	}
	if err := takeOwnership(tx, site, session); err != nil {
		return err
	}
	site.Role, site.Epoch, site.PeerId, site.PeerAddresses = wire.Site_STANDBY, primary.Epoch, primary.Id, primary.Addresses
	site.PeerHeldVolumes = primary.HeldVolumes
	auditSequence.raise(tx, format.GetSiteBase(site.Epoch+1)) // The primary's entries keep their numbers.
	return nil
}

// isUsed reports whether the cluster has had a volume or a snapshot, whose IDs and audit entries would collide with a primary's.
func isUsed(reader kv.Reader) bool {
	isFound := snapshotSequence.get(reader) > 0
	scanPrefix(reader, []byte{prefixVolumeName}, nil, func(_, _ []byte) bool {
		isFound = true
		return false
	})
	return isFound
}

func checkNoOtherOwner(reader kv.Reader, site *wire.Site, session uint64, takesOver bool) error {
	if site.OwnerSession != session && !takesOver && reader.Get(encodeIDKey(prefixSession, site.OwnerSession)) != nil {
		return errcode.New(errcode.Conflict, "another mirror uses the standby, until its session %d ends", site.OwnerSession)
	}
	return nil
}

func takeOwnership(tx kv.Writer, site *wire.Site, session uint64) error {
	if site.PairedRecoveryNumber != getRecoveryNumber(tx) {
		return errcode.New(errcode.InvalidArgument, "force-rejoin may have lost parts of the standby's checkpoints; mirror to an empty cluster")
	}
	return replaceOwner(tx, site, session)
}

func replaceOwner(tx kv.Writer, site *wire.Site, session uint64) error {
	switch {
	case tx.Get(encodeIDKey(prefixSession, session)) == nil:
		return errcode.New(errcode.SessionExpired, "session %d is over", session)
	case site.OwnerSession != session:
		applyEndSessions(tx, []uint64{site.OwnerSession})
	}
	site.OwnerSession = session
	return nil
}

func (s *service) describeSite(reader kv.Reader) *wire.Site {
	site := GetSite(reader)
	site.ClusterId, site.RecoveryNumber, site.VolumeCount = s.node.GetClusterID(), getRecoveryNumber(reader), volumeCount.get(reader)
	site.TimeNs, site.IsUsed = s.config.WallClock().UnixNano(), isUsed(reader)
	site.Addresses = s.config.Router.DescribeServers().MetaAddresses
	return site
}

func (s *service) handleGetSite(ctx context.Context, peer rpc.Peer, request *wire.GetSiteRequest) (site *wire.Site, err error) {
	if peer.Role == rpc.RoleMeta && request.Caller != nil && s.config.ObservePeerSite != nil {
		s.config.ObservePeerSite(request)
	}
	err = s.group.Read(ctx, func(reader kv.Reader) error {
		site = s.describeSite(reader)
		return nil
	})
	return site, err
}

func (s *service) handleChangeSite(ctx context.Context, peer rpc.Peer, command *wire.SiteCommand) (*wire.SiteResponse, error) {
	if peer.Role == rpc.RoleMeta {
		if err := s.config.Router.CheckCaller(peer); err != nil {
			return nil, err
		}
		if command.GetLearnEpoch() == 0 && command.GetLearnAddresses() == nil {
			return nil, errcode.New(errcode.PermissionDenied, "a metadata server may only report the epoch and addresses of the other site")
		}
	}
	if err := s.requireLevelEverywhere(ctx); err != nil {
		return nil, err
	}
	if err := s.prepareSiteCommand(ctx, peer, command); err != nil {
		return nil, err
	}
	if err := s.proposeCommand(ctx, rpc.NoMutation, &wire.ClusterCommand{Site: command, Caller: peer.Name}).err; err != nil {
		return nil, err
	}
	if err := s.completeSiteCommand(ctx, peer, command); err != nil {
		return nil, err
	}
	response := &wire.SiteResponse{}
	return response, s.group.ReadLocal(func(reader kv.Reader) error {
		response.Site = s.describeSite(reader)
		if volume := cmp.Or(command.GetPrepareRound(), command.GetAcknowledgeRound(), command.GetBeginRound()); volume != nil {
			response.Volume = loadMirrored(reader, volume.Id)
		}
		return nil
	})
}

// prepareSiteCommand authorizes command, and cuts the snapshot that it records.
func (s *service) prepareSiteCommand(ctx context.Context, peer rpc.Peer, command *wire.SiteCommand) error {
	if command.FeatureLevel = 0; s.features.HasLevel(format.FeatureLevel4) {
		command.FeatureLevel = format.FeatureLevel4
	} else if command.GetStageDeletions() != nil || command.GetLearnAddresses() != nil {
		return errcode.New(errcode.UnsupportedVersion, "stage_deletions and learn_addresses need feature level %d; upgrade every metadata server", format.FeatureLevel4)
	} else if page := command.GetApplyCatalog(); page != nil {
		page.Deletions = nil
	}
	if err := s.authorizeOverwrite(ctx, command); err != nil {
		return err
	}
	if volume := command.GetKeepChanges(); volume.GetNeedsSnapshot() && command.MayOverwrite {
		return s.createUnmirroredSnapshot(ctx, peer, volume.Id)
	}
	if volume := command.GetCommitRound(); volume != nil {
		return s.cutRound(ctx, volume, command.Session)
	}
	return nil
}

// completeSiteCommand returns once an applied command is in force.
func (s *service) completeSiteCommand(ctx context.Context, peer rpc.Peer, request *wire.SiteCommand) error {
	switch command := request.Command.(type) {
	case *wire.SiteCommand_PrepareRound:
		return s.ensurePendingSnapshot(ctx, peer, command.PrepareRound.Id)
	case *wire.SiteCommand_Fence, *wire.SiteCommand_LearnEpoch:
		if peer.Role == rpc.RoleMeta {
			return nil // Its gate waits for this answer.
		}
		return s.endAllSessions(ctx)
	case *wire.SiteCommand_Follow, *wire.SiteCommand_BeginPromotion, *wire.SiteCommand_FinishPromotion:
		if err := s.enforceAccessLog(ctx); err != nil {
			return err
		}
		return s.awaitShardSessions(ctx)
	}
	return nil
}

// endAllSessions returns once a fenced cluster can apply no change that has passed a gate. It spares the mirror that owns the cluster.
func (s *service) endAllSessions(ctx context.Context) error {
	if _, err := s.refreshGates(ctx); err != nil {
		return err
	}
	var ids []uint64
	err := s.group.Read(ctx, func(reader kv.Reader) error {
		if site := GetSite(reader); site.Role == wire.Site_FENCED {
			ids = slices.DeleteFunc(listSessionsAfter(reader, 0), func(id uint64) bool { return id == site.OwnerSession })
		}
		return nil
	})
	if err == nil && len(ids) > 0 {
		err = s.proposeCommand(ctx, rpc.NoMutation, &wire.ClusterCommand{EndSessions: ids}).err
	}
	if err != nil {
		return err
	}
	return s.awaitShardSessions(ctx)
}

// awaitShardSessions returns once every shard refuses the sessions whose end this server has applied.
func (s *service) awaitShardSessions(ctx context.Context) error {
	var version uint64
	err := s.group.ReadLocal(func(reader kv.Reader) error {
		version = sessionsVersion.get(reader)
		return nil
	})
	for shard := uint32(1); err == nil && shard <= s.config.Router.GetShardCount(); {
		response, callErr := routing.Call(ctx, s.config.Router, shard, wire.QueryShard, &wire.ShardQuery{Shard: shard})
		if err = callErr; response.GetSessionsVersion() >= version {
			shard++
		} else {
			time.Sleep(enforcementPollInterval)
		}
	}
	return err
}
