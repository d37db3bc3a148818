package cluster

// From feature level 4 on, a standby matches its snapshots with the primary's by ID, and keeps one record of each. It
// destroys a snapshot or a hold only if the primary has logged the deletion of that ID. Whatever else the primary lacks becomes local.

import (
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// isCut reports whether the shards have a published snapshot. The others await their rounds.
func (u *catalogUpdate) isCut(volume uint64, info *wire.SnapshotInfo) bool {
	return info.IsLocal || info.Id <= getCutBound(u.site, loadMirrored(u.tx, volume))
}

// isHeld reports whether a snapshot has a hold that the primary has not released.
func (u *catalogUpdate) isHeld(info *wire.SnapshotInfo) bool {
	return info.Hold != nil && !u.isDeleted[info.Hold.Id]
}

func (u *catalogUpdate) importSnapshot(record *wire.CatalogRecord) {
	volume, name := binary.BigEndian.Uint64(record.Key[1:]), string(record.Key[9:])
	own, next := findSnapshot(u.tx, volume, name), wire.DecodeStored[wire.SnapshotInfo](getRecordValue(record))
	if own != nil && own.Id != next.GetId() {
		if next != nil || !own.IsLocal {
			u.removeSnapshot(volume, own)
		}
		own = nil
	}
	if next == nil {
		return
	}
	next.Name, next.IsLocal, next.ServiceTimeNs, next.ShardCount = name, false, int64(GetServiceTime(u.tx)), 0
	if own == nil && u.isCut(volume, next) {
		published := listSnapshots(u.tx, volume)
		if index := slices.IndexFunc(published, func(info *wire.SnapshotInfo) bool { return info.Id == next.Id }); index >= 0 {
			own = published[index]
		} else if !isRetained(u.tx, volume, next.Id) {
			return // The shards have cut a later one, so only the primary can have it.
		}
	}
	switch {
	case own == nil:
		snapshotCount.add(u.tx, 1)
	case own.HasOwnKeyring || u.isCut(volume, own) && u.isHeld(own) && own.Hold.Id != next.Hold.GetId():
		if !own.IsLocal {
			u.makeLocal(volume, own)
		}
		return
	default:
		next.ServiceTimeNs, next.ShardCount = own.ServiceTimeNs, own.ShardCount
		u.tx.Delete(encodeSnapshotKey(volume, own.Name))
	}
	storeSnapshot(u.tx, volume, next)
}

// removeSnapshot frees the name of a record. It is the only step of an import that destroys a snapshot of a remaining volume.
func (u *catalogUpdate) removeSnapshot(volume uint64, info *wire.SnapshotInfo) {
	switch {
	case !u.isCut(volume, info):
		u.tx.Delete(encodeSnapshotKey(volume, info.Name))
		snapshotCount.add(u.tx, -1)
	case u.isDeleted[info.Id] && !u.isHeld(info):
		unpublishSnapshot(u.tx, volume, info)
	default:
		u.makeLocal(volume, info)
	}
}

// makeLocal gives a snapshot an unused name, and takes it out of its schedule.
func (u *catalogUpdate) makeLocal(volume uint64, info *wire.SnapshotInfo) {
	previousKey := encodeSnapshotKey(volume, info.Name)
	info.Name, info.IsLocal, info.IntervalSeconds = chooseLocalName(u.tx, u.site, volume, info.Name), true, 0
	u.tx.Delete(previousKey)
	storeSnapshot(u.tx, volume, info)
}
