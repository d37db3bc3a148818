package cluster

import (
	"math"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// beginPromotion starts the next epoch, at which the primary fences itself.
func beginPromotion(tx kv.Writer, site *wire.Site, isPlanned bool, session uint64) error {
	switch {
	case site.Role == wire.Site_PROMOTING:
	case site.Role != wire.Site_STANDBY:
		return newRoleConflict(site)
	case !site.Catalog.IsConsistent():
		return errcode.New(errcode.InvalidArgument, "the standby has not got a whole list of volumes and members from its primary yet")
	case isPlanned && site.OwnerSession != session:
		return checkOwner(site, wire.Site_STANDBY, session)
	default:
		site.Role, site.Epoch, site.IsPlanned = wire.Site_PROMOTING, site.Epoch+1, isPlanned
	}
	return takeOwnership(tx, site, session)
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
		if !isFenced {
			if mirrored.Checkpoint == nil && len(volume.GroupKey) == 0 {
				purgeIncomplete(tx, volume)
				continue
			}
			forgetUncutSnapshots(tx, volume.Id, mirrored.Checkpoint.GetId(), math.MaxUint64)
			mirrored.Pending = nil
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
	startRepair(tx)
	site.Role, site.Epoch, site.OwnerSession = wire.Site_PRIMARY, epoch, 0
	return nil
}

// purgeIncomplete removes a volume without a checkpoint, which may be deleted already.
func purgeIncomplete(tx kv.Writer, volume *wire.Volume) {
	if purgeTime := getPurgeTime(tx, volume.Name); purgeTime != 0 {
		clearDeletion(tx, volume, purgeTime)
	}
	purgeVolume(tx, volume)
}
