package cluster

// The catalog is the tables that a standby shares with its primary. A primary with a standby logs each write to them.

import (
	"bytes"
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// mirroredPrefixes is the catalog, in ascending order.
var mirroredPrefixes = slices.Sorted(slices.Values([]byte{
	prefixVolume, prefixVolumeName, prefixQuota, prefixAuditEntry, prefixSuspension, prefixKeyringRecord, prefixApproval, prefixRole,
	prefixGrant, prefixRecipient, prefixInvitation, prefixInvitationExpiry, prefixDisabledDevice, prefixPendingExposure, prefixExposedEpoch,
	prefixRetainedGrant, prefixPerson, prefixDevicePerson, prefixSnapshot, prefixSchedule, prefixDueSchedule, prefixHoldApprover,
	prefixDeletion, prefixDuePurge, prefixRetiredEpoch, prefixAdministrator, prefixDefaultSchedule, prefixPendingReview,
}))

// memberPrefixes are the tables of the catalog that decide on access, and that a standby never changes by itself.
var memberPrefixes = slices.Sorted(slices.Values([]byte{
	prefixKeyringRecord, prefixApproval, prefixRole, prefixGrant, prefixRecipient, prefixDisabledDevice, prefixRetainedGrant, prefixPerson, prefixDevicePerson,
}))

const (
	// A page ends at this size, but one of the log goes on to the end of its command, up to maxPageSize.
	catalogPageSize = 256 << 10
	// maxTrimmedRecords bounds one trim.
	maxTrimmedRecords = 8192
)

// isLocalSnapshot reports whether a record is a snapshot that only this cluster has.
func isLocalSnapshot(key, value []byte) bool {
	return key[0] == prefixSnapshot && wire.DecodeStored[wire.SnapshotInfo](value).GetIsLocal()
}

// catalogLogger logs the writes of one command.
type catalogLogger struct {
	kv.Writer
	hasLogged bool
	// logsDeletedIDs is not set in a fenced cluster, which removes a record to rename it.
	logsDeletedIDs bool
}

// logCatalog returns tx, which it makes log its writes if the cluster is mirrored.
func logCatalog(tx kv.Writer, site *wire.Site) kv.Writer {
	if site.PeerId == 0 || site.Role != wire.Site_PRIMARY && site.Role != wire.Site_FENCED {
		return tx
	}
	return &catalogLogger{Writer: tx, logsDeletedIDs: site.Role == wire.Site_PRIMARY && site.FeatureLevel >= format.FeatureLevel4}
}

// Set implements kv.Writer.
func (l *catalogLogger) Set(key, value []byte) {
	isRevocation := key[0] == prefixAccessChange && len(listRevocations(value)) > 0
	if isRevocation || slices.Contains(mirroredPrefixes, key[0]) && !isLocalSnapshot(key, value) {
		l.appendRecord(&wire.CatalogRecord{Key: key, Value: value})
	}
	l.Writer.Set(key, value)
}

// Delete implements kv.Writer.
func (l *catalogLogger) Delete(key []byte) {
	if slices.Contains(mirroredPrefixes, key[0]) && l.Get(key) != nil && !isLocalSnapshot(key, l.Get(key)) {
		l.appendRecord(&wire.CatalogRecord{Key: key, IsDeleted: true})
	}
	l.Writer.Delete(key)
}

func (l *catalogLogger) appendRecord(record *wire.CatalogRecord) {
	record.IsFirst, l.hasLogged = !l.hasLogged, true
	if l.logsDeletedIDs {
		record.DeletedId = getDeletedID(l, record)
	}
	l.Writer.Set(encodeIDKey(prefixCatalogLog, catalogPosition.add(l.Writer, 1)), wire.MustMarshal(record))
}

// getDeletedID returns the ID of the snapshot that a write deletes from reader, or else of the legal hold that it releases, or 0.
func getDeletedID(reader kv.Reader, write *wire.CatalogRecord) uint64 {
	if write.Key[0] != prefixSnapshot {
		return 0
	}
	before, after := wire.DecodeStored[wire.SnapshotInfo](reader.Get(write.Key)), wire.DecodeStored[wire.SnapshotInfo](getRecordValue(write))
	switch {
	case before == nil || before.IsLocal:
		return 0
	case before.Id != after.GetId():
		return before.Id
	case before.Hold.GetId() != after.GetHold().GetId():
		return before.Hold.GetId()
	}
	return 0
}

// listRevocations returns the administrators that an entry of the access log revokes.
func listRevocations(encoded []byte) []string {
	if change := wire.DecodeStored[wire.AccessChange](encoded); change.Volume == 0 {
		return change.Principals
	}
	return nil
}

func trimCatalogLog(tx kv.Writer, site *wire.Site, position, limit uint64) {
	for end := min(position, catalogPosition.get(tx), site.TrimmedPosition+limit); site.TrimmedPosition < end; {
		site.TrimmedPosition++
		tx.Delete(encodeIDKey(prefixCatalogLog, site.TrimmedPosition))
	}
}

// visitCatalog visits the records of the tables with prefixes from the key first on, until visit returns false.
func visitCatalog(reader kv.Reader, prefixes, first []byte, visit func(key, value []byte) bool) {
	more := true
	for _, prefix := range prefixes {
		if lower := slices.MaxFunc([][]byte{{prefix}, first}, bytes.Compare); more && lower[0] == prefix {
			reader.Scan(lower, []byte{prefix + 1}, func(key, value []byte) bool {
				more = isLocalSnapshot(key, value) || visit(key, value)
				return more
			})
		}
	}
}

func (s *service) handleReadCatalog(ctx context.Context, _ rpc.Peer, request *wire.ReadCatalogRequest) (*wire.CatalogPage, error) {
	page := &wire.CatalogPage{From: request.Cursor}
	err := s.group.Read(ctx, func(reader kv.Reader) error {
		site, cursor, end := GetSite(reader), request.Cursor, catalogPosition.get(reader)
		switch err := checkSource(site); {
		case request.ScansMembers:
			scanCatalog(reader, page, end, memberPrefixes, cursor.GetScanKey())
		case err != nil:
			return err
		case cursor.GetPosition() > end:
			return errcode.New(errcode.InvalidArgument, "the standby is at position %d of the catalog log, which ends at %d", cursor.Position, end)
		case cursor == nil || cursor.Position < site.TrimmedPosition:
			page.RevokedAdministrators = readRevokedAdministrators(reader)
			scanCatalog(reader, page, end, mirroredPrefixes, mirroredPrefixes[:1])
		case len(cursor.ScanKey) > 0:
			scanCatalog(reader, page, cursor.Position, mirroredPrefixes, cursor.ScanKey)
		default:
			if request.IncludesDeletions {
				page.Deletions = &wire.LoggedDeletions{}
			}
			readCatalogLog(reader, page, end)
		}
		page.HasMore = len(page.To.ScanKey) > 0 || page.To.Position < end
		return nil
	})
	for _, record := range page.Records {
		if record.Key[0] == prefixVolume && !record.IsDeleted {
			page.Volumes = append(page.Volumes, &wire.MirroredVolume{Id: wire.DecodeStored[wire.Volume](record.Value).Id, Name: string(record.Key[1:])})
		} else if record.Key[0] == prefixAuditEntry && len(page.FirstScannedKey) == 0 {
			if entry := wire.DecodeStored[wire.AuditEntry](record.Value); entry.GetAction() == wire.AuditEntry_SET_TRASH_POLICY {
				page.Volumes = append(page.Volumes, &wire.MirroredVolume{Id: entry.Volume, Name: entry.VolumeName})
			}
		}
	}
	return page, err
}

func scanCatalog(reader kv.Reader, page *wire.CatalogPage, position uint64, prefixes, first []byte) {
	page.FirstScannedKey, page.To = first, &wire.CatalogCursor{Position: position, ConsistentPosition: catalogPosition.get(reader)}
	size := 0
	visitCatalog(reader, prefixes, first, func(key, value []byte) bool {
		if size >= catalogPageSize {
			page.To.ScanKey = key
			return false
		}
		page.Records, size = append(page.Records, &wire.CatalogRecord{Key: key, Value: value}), size+len(key)+len(value)
		return true
	})
}

func readCatalogLog(reader kv.Reader, page *wire.CatalogPage, end uint64) {
	to := &wire.CatalogCursor{Position: page.From.Position, ConsistentPosition: page.From.ConsistentPosition}
	page.To = to
	for size := 0; to.Position < end; to.Position++ {
		value := reader.Get(encodeIDKey(prefixCatalogLog, to.Position+1))
		record := wire.DecodeStored[wire.CatalogRecord](value)
		if record.IsFirst && size >= catalogPageSize {
			return
		} else if size >= maxPageSize {
			to.ConsistentPosition = max(to.ConsistentPosition, to.Position+1)
			return
		}
		if record.DeletedId != 0 && page.Deletions != nil {
			page.Deletions.Ids = append(page.Deletions.Ids, record.DeletedId)
		}
		record.DeletedId = 0 // The mirror forwards the page to a standby, which may refuse the field.
		if size += len(value); record.Key[0] == prefixAccessChange {
			page.RevokedAdministrators = append(page.RevokedAdministrators, listRevocations(record.Value)...)
		} else {
			page.Records = append(page.Records, record)
		}
	}
}
