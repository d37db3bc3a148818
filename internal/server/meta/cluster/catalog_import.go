package cluster

// A standby stores the primary's catalog as it is, and derives its own counters, fences and service times from it.

import (
	"bytes"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// applyCatalogPage ignores a page that does not continue the standby's cursor, because it may be a duplicate.
func applyCatalogPage(audited *auditWriter, site *wire.Site, page *wire.CatalogPage) error {
	if !proto.Equal(page.GetFrom(), site.Catalog) {
		return nil
	}
	if page.GetTo() == nil {
		return errcode.New(errcode.InvalidArgument, "the catalog page has no end")
	}
	isListed := map[string]bool{}
	for _, record := range page.Records {
		if !isValidCatalogRecord(record) {
			return errcode.New(errcode.InvalidArgument, "the catalog record with the key %.64x is malformed; if the primary has a later release, upgrade the standby", record.Key)
		}
		isListed[string(record.Key)] = true
	}
	var removed []*wire.CatalogRecord
	tx := audited.Writer // The primary's audit entries are among the records.
	if len(page.FirstScannedKey) > 0 {
		visitCatalog(tx, mirroredPrefixes, page.FirstScannedKey, func(key, _ []byte) bool {
			isInPage := len(page.To.ScanKey) == 0 || bytes.Compare(key, page.To.ScanKey) < 0
			// A former primary keeps its own audit entries, and the approvers of its local snapshots' holds.
			if isInPage && !isListed[string(key)] && key[0] != prefixAuditEntry && key[0] != prefixHoldApprover {
				removed = append(removed, &wire.CatalogRecord{Key: key, IsDeleted: true})
			}
			return isInPage
		})
	}
	if records := slices.Concat(removed, page.Records); site.FeatureLevel < format.FeatureLevel4 {
		for _, record := range records {
			importCatalogRecord(tx, record)
		}
	} else if err := importCatalogPage(tx, site, page, records); err != nil {
		return err
	}
	if len(page.RevokedAdministrators) > 0 {
		revoked := readRevokedAdministrators(tx)
		if names := slices.DeleteFunc(page.RevokedAdministrators, func(name string) bool { return slices.Contains(revoked, name) }); len(names) > 0 {
			appendAccessChange(tx, &wire.AccessChange{Principals: names})
		}
	}
	site.Catalog = page.To
	return nil
}

// isValidCatalogRecord checks what the readers of each table assume.
func isValidCatalogRecord(record *wire.CatalogRecord) bool {
	if len(record.Key) == 0 || !slices.Contains(mirroredPrefixes, record.Key[0]) {
		return false
	}
	suffixSize, valueSize := len(record.Key)-1, len(record.Value)
	canDecode := func(message rpc.Message) bool {
		return record.IsDeleted || valueSize > 0 && message.UnmarshalVTUnsafe(record.Value) == nil
	}
	switch record.Key[0] {
	case prefixVolume:
		var volume wire.Volume // A purge finds the key from the name.
		return suffixSize > 0 && canDecode(&volume) && (record.IsDeleted || volume.Name == string(record.Key[1:]))
	case prefixSnapshot:
		return suffixSize > 8 && canDecode(&wire.SnapshotInfo{})
	case prefixAuditEntry:
		return canDecode(&wire.AuditEntry{})
	case prefixInvitation:
		return suffixSize > 8 && canDecode(&wire.Invitation{})
	case prefixPerson:
		return canDecode(&wire.Person{})
	case prefixSchedule, prefixDueSchedule, prefixDefaultSchedule:
		return canDecode(&wire.SnapshotSchedule{})
	case prefixApproval:
		_, err := chain.DecodeApproval(record.Value)
		return suffixSize > 8 && (record.IsDeleted || err == nil)
	case prefixVolumeName:
		return suffixSize == 8
	case prefixQuota:
		return suffixSize == 8 && (record.IsDeleted || valueSize == 8)
	case prefixExposedEpoch, prefixRetiredEpoch:
		return suffixSize == 8 && (record.IsDeleted || valueSize == 4)
	case prefixPendingReview:
		return suffixSize > 0 && (record.IsDeleted || valueSize == 4)
	case prefixSuspension, prefixDeletion:
		return record.IsDeleted || valueSize >= 8
	case prefixDuePurge:
		return suffixSize == 16
	case prefixInvitationExpiry:
		return suffixSize > 8
	case prefixRole:
		return record.IsDeleted || valueSize > 0
	}
	return suffixSize > 0
}

// getRecordValue returns a copy, which is nil only if record deletes its key.
func getRecordValue(record *wire.CatalogRecord) []byte {
	if record.IsDeleted {
		return nil
	}
	return append([]byte{}, record.Value...)
}

func isRecordApplied(reader kv.Reader, record *wire.CatalogRecord) bool {
	stored := reader.Get(record.Key)
	return (stored == nil) == record.IsDeleted && (record.IsDeleted || bytes.Equal(stored, record.Value))
}

func importCatalogRecord(tx kv.Writer, record *wire.CatalogRecord) {
	if isRecordApplied(tx, record) {
		return
	}
	key, previous, value := record.Key, tx.Get(record.Key), getRecordValue(record)
	var counted *counter
	switch key[0] {
	case prefixVolume:
		counted = new(volumeCount)
		if before, after := wire.DecodeStored[wire.Volume](previous), wire.DecodeStored[wire.Volume](value); after.GetKeyEpoch() > 1 && (before.GetId() != after.Id || before.KeyEpoch != after.KeyEpoch) {
			appendAccessChange(tx, &wire.AccessChange{Volume: after.Id, KeyEpoch: after.KeyEpoch})
		}
	case prefixVolumeName:
		if len(value) == 0 {
			importPurge(tx, binary.BigEndian.Uint64(key[1:]), previous)
			return
		}
	case prefixQuota:
		if volume := binary.BigEndian.Uint64(key[1:]); GetQuotaShares(tx, volume).Version > 0 {
			storeQuotaShares(tx, &wire.QuotaShares{Volume: volume, Version: GetQuotaShares(tx, volume).Version + 1})
		}
	case prefixInvitation:
		counted = new(invitationCount)
	case prefixExposedEpoch:
		if value != nil {
			appendAccessChange(tx, &wire.AccessChange{Volume: binary.BigEndian.Uint64(key[1:]), ExposedKeyEpoch: binary.BigEndian.Uint32(value)})
		}
	case prefixSnapshot:
		counted, value = new(snapshotCount), importSnapshotAtLevel3(tx, key, previous, value)
	case prefixDuePurge:
		if serviceTimeKey := append([]byte{prefixDeletionServiceTime}, key[9:]...); value == nil {
			tx.Delete(serviceTimeKey)
		} else {
			tx.Set(serviceTimeKey, encodeServiceTime(GetServiceTime(tx)))
		}
	}
	if value == nil {
		tx.Delete(key)
	} else {
		tx.Set(key, value)
	}
	if counted != nil && previous == nil && value != nil {
		counted.add(tx, 1)
	} else if counted != nil && previous != nil && value == nil {
		counted.add(tx, -1)
	}
}

// importPurge deletes the files of a volume that the primary has purged or never had.
func importPurge(tx kv.Writer, volume uint64, previousName []byte) {
	if len(previousName) == 0 {
		tx.Set(encodeIDKey(prefixVolumeName, volume), nil)
		return
	}
	deleteAllSnapshots(tx, volume)
	retireVolumeID(tx, volume)
}

// importSnapshotAtLevel3 returns the record to store, or nil. Shards have cut the snapshots through the checkpoint, and never cut another of those.
func importSnapshotAtLevel3(tx kv.Writer, key, previous, value []byte) []byte {
	volume := binary.BigEndian.Uint64(key[1:])
	before, after, checkpoint := wire.DecodeStored[wire.SnapshotInfo](previous), wire.DecodeStored[wire.SnapshotInfo](value), loadMirrored(tx, volume).Checkpoint.GetId()
	switch {
	case before.GetIsLocal():
		return previous
	case before != nil && before.Id == after.GetId():
		after.ServiceTimeNs, after.ShardCount = before.ServiceTimeNs, before.ShardCount
		return wire.MustMarshal(after)
	case before != nil && before.Id <= checkpoint && !isRetained(tx, volume, before.Id):
		discardSnapshot(tx, volume, before)
	}
	if after == nil || after.Id <= checkpoint && !isRetained(tx, volume, after.Id) {
		return nil
	}
	after.ServiceTimeNs, after.ShardCount = int64(GetServiceTime(tx)), 0
	return wire.MustMarshal(after)
}
