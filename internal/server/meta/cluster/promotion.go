package cluster

import (
	"math"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// beginPromotion starts the next epoch, at which the primary fences itself.
func beginPromotion(tx kv.Writer, site *wire.Site, isPlanned bool, session uint64) error {
	switch {
	case site.Role == wire.Site_PROMOTING:
		// Only a switch knows that the primary is still fenced. Otherwise it may have served again, and revoked a member.
		site.IsPlanned = site.IsPlanned && (isPlanned || site.FeatureLevel < format.FeatureLevel4)
	case site.Role != wire.Site_STANDBY:
		return newRoleConflict(site)
	case !site.HasWholeCatalog():
		return errcode.New(errcode.InvalidArgument, "the standby has not got a whole list of volumes and members from its primary yet")
	case isPlanned && site.OwnerSession != session:
		return checkOwner(site, wire.Site_STANDBY, session)
	default:
		site.Role, site.Epoch, site.IsPlanned = wire.Site_PROMOTING, site.Epoch+1, isPlanned
		if site.FeatureLevel >= format.FeatureLevel4 {
			adoptLocalCheckpoints(tx)
		}
	}
	return takeOwnership(tx, site, session)
}

// adoptLocalCheckpoints gives each volume without a checkpoint its newest local snapshot as one, so that no promotion
// purges a volume that was whole here. Only a failback by a mirror of feature level 3 leaves such a volume.
func adoptLocalCheckpoints(tx kv.Writer) {
	for _, id := range listMirroredIDs(tx) {
		if mirrored := loadMirrored(tx, id); mirrored.Checkpoint == nil {
			if local := slices.DeleteFunc(listSnapshots(tx, id), func(info *wire.SnapshotInfo) bool { return !info.IsLocal }); len(local) > 0 {
				mirrored.Checkpoint, mirrored.IsDiverged = &wire.SnapshotInfo{Id: local[len(local)-1].Id}, true
				storeMirrored(tx, id, mirrored)
			}
		}
	}
}

// finishPromotion follows the rollback of every unfinished round. It also makes a fenced cluster the primary again.
func finishPromotion(tx kv.Writer, site *wire.Site, epoch uint32, session uint64) error {
	isFenced := site.Role == wire.Site_FENCED
	switch {
	case site.Role == wire.Site_PRIMARY && site.Epoch == epoch:
		return nil // The request is a duplicate.
	case isFenced && epoch == site.GetNextEpoch():
		site.IsPlanned = false
	case isFenced || epoch != site.Epoch:
		return newRoleConflict(site)
	default:
		if err := checkOwner(site, wire.Site_PROMOTING, session); err != nil {
			return err
		}
	}
	snapshotSequence.raise(tx, format.GetSiteBase(epoch))
	auditSequence.raise(tx, format.GetSiteBase(epoch))
	for _, key := range listKeys(tx, []byte{prefixVolume}) {
		volume := wire.DecodeStored[wire.Volume](tx.Get(key))
		mirrored := loadMirrored(tx, volume.Id)
		if !isFenced && !site.HasOwnCatalog {
			if mirrored.Checkpoint == nil && len(volume.GroupKey) == 0 {
				purgeIncomplete(tx, volume)
				continue
			}
			forgetUncutSnapshots(tx, volume.Id, getCutBound(site, mirrored), math.MaxUint64)
			mirrored.Pending = nil
			volume = restoreCheckpointKeyring(tx, volume)
		}
		if version := GetQuotaShares(tx, volume.Id).Version; version > 0 && site.FeatureLevel >= format.FeatureLevel4 { // Imports ignore the shares.
			storeQuotaShares(tx, &wire.QuotaShares{Volume: volume.Id, Version: version + 1})
		}
		mirrored.IsDiverged, mirrored.IsForked = false, false
		if storeMirrored(tx, volume.Id, mirrored); !site.IsPlanned { // A revocation may be among the lost changes.
			suspendAfterRecovery(tx, volume)
			requireReview(tx, volume.Name, epoch)
		}
	}
	if !isFenced {
		trimCatalogLog(tx, site, catalogPosition.add(tx, 1), catalogPosition.get(tx))
	}
	if site.FeatureLevel >= format.FeatureLevel4 {
		promotionSessionID.raise(tx, highestSessionID.get(tx))
	}
	endStaging(tx, site)
	startRepair(tx)
	site.Role, site.Epoch, site.OwnerSession = wire.Site_PRIMARY, epoch, 0
	return nil
}

// PrecedesPromotion reports whether a session was opened before the cluster last became the primary.
func PrecedesPromotion(reader kv.Reader, sessionID uint64) bool {
	return sessionID <= promotionSessionID.get(reader)
}

// purgeIncomplete removes a volume without a checkpoint, which may be deleted already.
func purgeIncomplete(tx kv.Writer, volume *wire.Volume) {
	if purgeTime := getPurgeTime(tx, volume.Name); purgeTime != 0 {
		clearDeletion(tx, volume, purgeTime)
	}
	purgeVolume(tx, volume)
}
