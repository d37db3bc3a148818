package cluster

// From feature level 4 on, a standby's tables go from one whole instant to another in one command, so it can always be
// promoted. It stages the pages in between, and checks what their sum would destroy before it applies any.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// catalogUpdate is the difference between a standby's tables and its primary's.
type catalogUpdate struct {
	tx   kv.Writer
	site *wire.Site
	// records has the last write of each key.
	records map[string]*wire.CatalogRecord
	// isDeleted has the IDs of the snapshots and holds whose deletion the primary has logged.
	isDeleted map[uint64]bool
}

// importCatalogPage stages or applies records, which are those of page and the removals that it implies. It can change page.To.
func importCatalogPage(tx kv.Writer, site *wire.Site, page *wire.CatalogPage, records []*wire.CatalogRecord) error {
	isScan := len(page.FirstScannedKey) > 0
	if bytes.Equal(page.FirstScannedKey, mirroredPrefixes[:1]) {
		deleteTable(tx, prefixStagedRecord)
	}
	u := &catalogUpdate{tx: tx, site: site, records: map[string]*wire.CatalogRecord{}, isDeleted: map[uint64]bool{}}
	deletedIDs, isWhole := page.Deletions.GetIds(), site.HasWholeCatalog()
	site.IsScanning = site.IsScanning || isScan
	for _, record := range records {
		if isWhole && !site.IsScanning { // The log continues from these tables, so it names what they have.
			deletedIDs = append(deletedIDs, listDeletedIDs(tx, record)...)
		}
		if !isScan || !isRecordApplied(tx, record) {
			u.records[string(record.Key)] = record
		}
	}
	if site.IsScanning && page.HasMore { // After a refusal, the last page then grows until it has the remedy.
		page.To.ConsistentPosition = max(page.To.ConsistentPosition, page.To.Position+1)
	}
	if !page.To.IsConsistent() {
		stageDeletions(tx, deletedIDs)
		if isWhole {
			u.stageRecords()
			return nil
		}
	}
	u.loadStaged(deletedIDs)
	if err := u.checkNothingIsUndone(); err != nil {
		return err
	}
	if u.applyRecords(); page.To.IsConsistent() {
		endStaging(tx, site)
	}
	return nil
}

// listDeletedIDs is getDeletedID for a write that may follow others of its key. A primary deletes no held snapshot, so it has released that hold.
func listDeletedIDs(reader kv.Reader, write *wire.CatalogRecord) []uint64 {
	id := getDeletedID(reader, write)
	if id == 0 {
		return nil
	}
	return []uint64{id, wire.DecodeStored[wire.SnapshotInfo](reader.Get(write.Key)).Hold.GetId()}
}

func stageDeletions(tx kv.Writer, ids []uint64) {
	for _, id := range ids {
		tx.Set(encodeIDKey(prefixStagedDeletion, id), nil)
	}
}

func deleteTable(tx kv.Writer, prefix byte) {
	for _, key := range listKeys(tx, []byte{prefix}) {
		tx.Delete(key)
	}
}

func endStaging(tx kv.Writer, site *wire.Site) {
	deleteTable(tx, prefixStagedRecord)
	deleteTable(tx, prefixStagedDeletion)
	site.IsStaging, site.IsScanning, site.HasOwnCatalog = false, false, false
}

// listRecords returns the records in the order of their keys.
func (u *catalogUpdate) listRecords() []*wire.CatalogRecord {
	return slices.SortedFunc(maps.Values(u.records), func(a, b *wire.CatalogRecord) int { return bytes.Compare(a.Key, b.Key) })
}

// stageRecords applies audit entries at once, because there can be millions, and nothing depends on them.
func (u *catalogUpdate) stageRecords() {
	u.site.IsStaging = true
	for _, record := range u.listRecords() {
		if record.Key[0] == prefixAuditEntry {
			importCatalogRecord(u.tx, record)
		} else {
			u.tx.Set(append([]byte{prefixStagedRecord}, record.Key...), wire.MustMarshal(record))
		}
	}
}

func (u *catalogUpdate) loadStaged(deletedIDs []uint64) {
	scanPrefix(u.tx, []byte{prefixStagedRecord}, nil, func(key, value []byte) bool {
		if u.records[string(key)] == nil {
			u.records[string(key)] = wire.DecodeStored[wire.CatalogRecord](value)
		}
		return true
	})
	for _, key := range listKeys(u.tx, []byte{prefixStagedDeletion}) {
		u.isDeleted[binary.BigEndian.Uint64(key[1:])] = true
	}
	for _, id := range deletedIDs {
		u.isDeleted[id] = true
	}
}

func (u *catalogUpdate) applyRecords() {
	for _, record := range u.listRecords() {
		if record.Key[0] == prefixSnapshot {
			u.importSnapshot(record)
			continue
		}
		if record.Key[0] == prefixVolumeName && len(getRecordValue(record)) > 0 {
			// The shards have keys of an unfinished restore, which the first round must compare.
			if volume := binary.BigEndian.Uint64(record.Key[1:]); isRestoring(u.tx, volume) {
				storeMirrored(u.tx, volume, &wire.MirroredVolume{IsDiverged: true, IsForked: true})
			}
		}
		importCatalogRecord(u.tx, record)
	}
}

// checkNothingIsUndone refuses an update that would end a legal hold, a disabling or a wall of which the primary knows nothing,
// or take one snapshot for another.
func (u *catalogUpdate) checkNothingIsUndone() (err error) {
	records, ownSnapshots := u.listRecords(), map[uint64][]*wire.SnapshotInfo{}
	for _, record := range records {
		switch key, value := record.Key, getRecordValue(record); {
		case key[0] == prefixVolumeName && len(value) == 0:
			err = u.checkPurge(binary.BigEndian.Uint64(key[1:]))
		case key[0] == prefixDisabledDevice && value == nil && u.site.HasOwnCatalog:
			err = u.checkDisabling(key[1:], records)
		case key[0] == prefixVolume && value != nil && u.site.HasOwnCatalog:
			err = u.checkWalls(findVolumeByName(u.tx, string(key[1:])), wire.DecodeStored[wire.Volume](value))
		case key[0] == prefixSnapshot && value != nil && u.site.HasOwnCatalog:
			err = u.checkSnapshotID(binary.BigEndian.Uint64(key[1:]), wire.DecodeStored[wire.SnapshotInfo](value), ownSnapshots)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (u *catalogUpdate) checkPurge(volume uint64) error {
	for _, info := range listSnapshots(u.tx, volume) {
		if u.isCut(volume, info) && u.isHeld(info) {
			return errcode.New(errcode.InvalidArgument,
				"the primary lacks volume %q, whose snapshot %q is under the legal hold %q in this cluster; keep this cluster for the hold, and mirror to an empty one after 'blindfs mirror detach'",
				findVolume(u.tx, volume).GetName(), info.Name, info.Hold.Reason)
		}
	}
	return nil
}

// checkSnapshotID fails if this cluster and a third one have started the same site epoch, and issued one ID twice in a volume.
// ownSnapshots caches the published and then the retained snapshots of each volume.
func (u *catalogUpdate) checkSnapshotID(volume uint64, next *wire.SnapshotInfo, ownSnapshots map[uint64][]*wire.SnapshotInfo) error {
	if _, isCached := ownSnapshots[volume]; !isCached {
		ownSnapshots[volume] = append(listSnapshots(u.tx, volume), listRetained(loadMirrored(u.tx, volume))...)
	}
	own := ownSnapshots[volume]
	if index := slices.IndexFunc(own, func(info *wire.SnapshotInfo) bool { return info.Id == next.Id }); index < 0 || own[index].TimeNs == next.TimeNs {
		return nil
	}
	return errcode.New(errcode.InvalidArgument,
		"in volume %q, the primary's snapshot %q and another of this cluster have the same ID, because two standbys were promoted; mirror to an empty cluster after 'blindfs mirror detach'",
		findVolume(u.tx, volume).GetName(), next.Name)
}

// checkDisabling accepts a disabled device to which the primary gives nothing, because it cannot be disabled there.
func (u *catalogUpdate) checkDisabling(deviceKey []byte, records []*wire.CatalogRecord) error {
	if !isDisabled(u.tx, deviceKey) {
		return nil
	}
	rolePrefix := encodeRoleKey(deviceKey, "")
	keys := append(listKeys(u.tx, rolePrefix), encodeDevicePersonKey(deviceKey))
	index, _ := slices.BinarySearchFunc(records, rolePrefix, func(record *wire.CatalogRecord, key []byte) int { return bytes.Compare(record.Key, key) })
	for ; index < len(records) && bytes.HasPrefix(records[index].Key, rolePrefix); index++ {
		keys = append(keys, records[index].Key)
	}
	if !slices.ContainsFunc(keys, u.willHaveKey) {
		return nil
	}
	return errcode.New(errcode.InvalidArgument, "the failback would enable device %x of %q, whose disabling was not mirrored; repeat 'blindfs person disable' in the primary", deviceKey, u.findMemberName(deviceKey, records))
}

// findMemberName returns the name under which a device is enrolled here, or approved in either cluster.
func (u *catalogUpdate) findMemberName(deviceKey []byte, records []*wire.CatalogRecord) string {
	var signed []byte
	for _, volumeName := range listDeviceVolumes(u.tx, deviceKey) {
		signed = u.tx.Get(encodeApprovalKey(findVolumeByName(u.tx, volumeName).GetId(), deviceKey))
	}
	for _, record := range records {
		if record.Key[0] == prefixApproval && !record.IsDeleted && bytes.HasSuffix(record.Key, deviceKey) {
			signed = record.Value
		}
	}
	approval, _ := chain.DecodeApproval(signed)
	return cmp.Or(getPersonName(u.tx, deviceKey), approval.GetMemberName())
}

func (u *catalogUpdate) willHaveKey(key []byte) bool {
	if record := u.records[string(key)]; record != nil {
		return !record.IsDeleted
	}
	return u.tx.Get(key) != nil
}

// checkWalls accepts the removal of a wall if the primary's keyring continues this cluster's, because each wall starts a key epoch.
func (u *catalogUpdate) checkWalls(own, next *wire.Volume) error {
	if own == nil || own.Id != next.Id {
		return nil
	}
	lost := slices.DeleteFunc(slices.Clone(own.DeniedNames), func(name string) bool { return slices.Contains(next.DeniedNames, name) })
	if newest := u.records[string(encodeRecordKey(own.Id, own.KeyEpoch))]; len(lost) == 0 || newest == nil || isRecordApplied(u.tx, newest) {
		return nil
	}
	return errcode.New(errcode.InvalidArgument, "the failback would remove the walls of volume %q against %s, which were not mirrored; repeat them in the primary, after 'blindfs member invite' for a name that it does not know", own.Name, strings.Join(lost, ", "))
}
