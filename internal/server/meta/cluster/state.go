package cluster

import (
	"encoding/binary"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/access"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// Key prefixes. Integers are big-endian.
const (
	prefixCounter      = 1  // counter -> uint64
	prefixSession      = 2  // session ID -> the owner's certificate name
	prefixVolume       = 3  // volume name -> wire.Volume, without its keyring
	prefixVolumeName   = 4  // volume ID -> volume name, empty once it is deleted
	prefixPlacement    = 5  // -> wire.PlacementMap
	prefixQuota        = 6  // volume ID -> limit in blocks
	prefixRestore      = 7  // volume ID -> the ID of the backup that it is or was restored from, and any wire.RestoreID.generation
	prefixAuditEntry   = 8  // sequence -> wire.AuditEntry
	prefixDowntimes    = 9  // -> wire.Downtimes
	prefixSessionOwner = 10 // certificate name -> the number of its live sessions
	prefixQuotaShares  = 11 // volume ID -> wire.QuotaShares

	prefixSessionSilences = 12 // -> wire.SessionSilences
	prefixPlacementChange = 13 // epoch -> wire.PlacementChange
	prefixSessionEnd      = 14 // version of the live sessions -> the ID of the session that it has ended

	prefixSuspension       = 15 // volume name -> volume ID, from its restore until its members are confirmed
	prefixKeyringRecord    = 16 // volume ID, epoch -> signed wire.KeyringRecord
	prefixApproval         = 17 // volume ID, device key -> signed wire.Approval
	prefixRole             = 18 // device or group key, volume name -> wire.Role, then the key of a group or expandedMarker
	prefixGrant            = 19 // volume ID, key commitment, device key -> age file
	prefixRecipient        = 20 // recipient hash -> age recipient
	prefixInvitation       = 21 // volume ID, hash of the member name, invitation key -> wire.Invitation
	prefixInvitationExpiry = 22 // expiry, the invitation's key in this table -> empty
	prefixAccessChange     = 23 // version -> wire.AccessChange

	prefixDisabledDevice  = 24 // device key -> empty
	prefixPendingExposure = 25 // device or group key -> the name of the last of its volumes whose key is exposed
	prefixExposedEpoch    = 26 // volume ID -> the newest key epoch that a disabled device holds
	prefixRetainedGrant   = 27 // volume ID, epoch, device key -> an administrator's grant, if only renewals have followed
	prefixPerson          = 28 // name -> wire.Person
	prefixDevicePerson    = 29 // device key -> the name under which it is enrolled
	prefixSessionDevice   = 30 // the session ID of a cluster administrator -> the certificate name that its device has as a member

	prefixSnapshot        = 40 // volume ID, name -> wire.SnapshotInfo
	prefixPendingSnapshot = 41 // snapshot ID -> wire.PendingSnapshot
	prefixSchedule        = 42 // volume ID, interval -> wire.SnapshotSchedule
	prefixDueSchedule     = 43 // due time, the schedule's key -> wire.SnapshotSchedule
	prefixHoldApprover    = 44 // hold ID, device key -> member name
	prefixDeletion        = 45 // volume name -> purge time
	prefixDuePurge        = 46 // purge time, volume ID -> empty

	prefixRepairVersion = 85 // -> the version of the newest wire.AccessChange for a recovery
	prefixShardRecovery = 86 // shard -> wire.ShardRecovery

	prefixRetiredEpoch  = 90 // volume ID -> the newest key epoch that a revoked device may hold after a restore or recovery
	prefixAdministrator = 91 // the certificate name of an administrator of the cluster that has connected -> empty

	prefixPendingRemoval = 92 // volume ID, epoch -> its wire.AccessChange, until the sessions of the removed devices have ended

	prefixBackupTime      = 110 // volume ID, or 0 for people -> the Unix time of the newest completed backup
	prefixDefaultSchedule = 111 // the ID 0 -> the wire.SnapshotSchedule of new volumes

	prefixServiceTime         = 70 // -> the replicated service time
	prefixDeletionServiceTime = 71 // volume ID -> the service time of its deletion

	prefixSite           = 100 // -> wire.Site
	prefixMirroredVolume = 101 // volume ID -> wire.MirroredVolume
	prefixMirrorProgress = 102 // -> wire.MirrorProgress
	prefixCatalogLog     = 103 // position -> wire.CatalogRecord

	prefixSnapshotKeyring = 104 // snapshot ID -> volume ID; snapshot ID, a key of the keyring tables -> its value before a failback
	prefixPendingReview   = 105 // volume name -> the site epoch of an unplanned promotion that no administrator of it has accepted

	prefixCheckpointKeyring = 106 // volume ID, a key of the keyring tables -> its value before a failback, until the first round ends

	prefixStagedRecord   = 140 // a key of the catalog -> the wire.CatalogRecord that replaces it once the staged catalog is whole
	prefixStagedDeletion = 141 // the ID of a snapshot or hold -> empty, if the primary has logged its deletion
)

// counter names a stored integer that starts at 0.
type counter byte

const (
	sessionsVersion counter = iota
	highestSessionID
	sessionCount
	volumeCount
	placementEpoch
	accessVersion
	invitationCount
	auditSequence
	snapshotSequence
	snapshotCount
	firstLoggedSessionsVersion

	catalogPosition counter = 40
	// promotionSessionID is the highestSessionID of the last promotion, from feature level 4 on.
	promotionSessionID counter = 41
)

func (c counter) get(reader kv.Reader) uint64 {
	if value := reader.Get([]byte{prefixCounter, byte(c)}); value != nil {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

// add changes the counter by delta and returns its new value.
func (c counter) add(tx kv.Writer, delta int) uint64 {
	value := c.get(tx) + uint64(delta)
	tx.Set([]byte{prefixCounter, byte(c)}, binary.BigEndian.AppendUint64(nil, value))
	return value
}

func encodeIDKey(prefix byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, id)
}

// StateMachine applies the commands of the cluster group.
type StateMachine struct{}

// Apply implements consensus.StateMachine. Each result is a commandResult.
func (StateMachine) Apply(tx kv.Writer, entry consensus.Entry, commands [][]byte, results []any) {
	for index, command := range commands {
		results[index] = applyCommand(tx, entry, command)
	}
}

type commandResult struct {
	sessionID uint64
	isResumed bool
	// clearID is wire.RestoreResponse.ClearId.
	clearID  *wire.RestoreID
	snapshot *wire.SnapshotInfo
	err      error
}

func applyCommand(tx kv.Writer, entry consensus.Entry, encoded []byte) (result commandResult) {
	if len(encoded) > 0 && encoded[0] == kindMutation {
		return applyMutation(tx, entry, encoded[1:])
	}
	site := GetSite(tx)
	tx = logCatalog(tx, site)
	if len(encoded) > 0 && encoded[0] == kindRestore {
		if err := access.CheckPrimary(site.Role); err != nil {
			return commandResult{err: err}
		}
		return applyRestore(tx, entry.Time, encoded[1:])
	}
	var command wire.ClusterCommand
	err := command.UnmarshalVTUnsafe(encoded)
	audited := &auditWriter{Writer: tx, time: entry.Time, caller: command.Caller}
	audited.serviceTime = advanceServiceTime(tx, time.Duration(command.ServiceTimeNs))
	tx = audited
	switch {
	case err != nil:
		result.err = errcode.New(errcode.InvalidArgument, "decode cluster command: %v", err)
	case checkSiteAccepts(site, &command) != nil:
		result.err = checkSiteAccepts(site, &command)
	case command.Site != nil:
		result.err = applySiteCommand(audited, command.Site)
	case command.SessionDevice != nil:
		result.sessionID, result.err = applySessionDevice(tx, command.GetOpenSession(), command.SessionDevice)
	case command.OpenSession != nil:
		result.sessionID, result.err = applyOpenSession(tx, *command.OpenSession)
	case command.SetQuota != nil:
		result.err = applySetQuota(tx, command.SetQuota)
	case command.ChangeQuotaShares != nil:
		result.err = applyQuotaShares(tx, command.ChangeQuotaShares)
	case len(command.EndSessions) > 0:
		applyEndSessions(tx, command.EndSessions)
	case command.SetSessionSilences != nil:
		result.err = applySessionSilences(tx, entry.Term, command.SetSessionSilences)
	case command.CreateVolume != nil:
		result.err = applyCreateVolume(audited, command.CreateVolume)
	case command.Member != nil:
		result.err = applyMemberCommand(audited, entry.Time, command.Member)
	case command.Snapshot != nil:
		result.snapshot, result.err = applySnapshotCommand(audited, command.Snapshot)
	case command.ShardRecovery != nil:
		applyShardRecovery(tx, command.ShardRecovery)
	case command.SetPlacement != nil:
		result.err = applySetPlacement(tx, command.SetPlacement)
	case command.ChangePlacement != nil:
		result.err = applyChangePlacement(tx, command.ChangePlacement)
	case command.StartSessionLog:
		applyStartSessionLog(tx)
	case command.SetDowntimes != nil:
		tx.Set([]byte{prefixDowntimes}, wire.MustMarshal(command.SetDowntimes))
	case command.RecordAdministrator != "":
		tx.Set(encodeAdministratorKey(command.RecordAdministrator), nil)
	case command.RecordTrashAudit != nil:
		audited.recordTrash(command.RecordTrashAudit)
	case command.RecordServiceTime:
	default:
		result.err = errcode.New(errcode.UnsupportedVersion, "cluster command of %d bytes has no known field", len(encoded))
	}
	return result
}

func applySetPlacement(tx kv.Writer, placementMap *wire.PlacementMap) error {
	if expected := placementEpoch.get(tx) + 1; placementMap.Epoch != expected {
		return errcode.New(errcode.Conflict, "set placement map: epoch %d, expected %d", placementMap.Epoch, expected)
	}
	tx.Set([]byte{prefixPlacement}, wire.MustMarshal(placementMap))
	placementEpoch.add(tx, 1)
	return nil
}

// GetPlacementEpoch returns the epoch of the placement map without decoding the map.
func GetPlacementEpoch(reader kv.Reader) uint64 {
	return placementEpoch.get(reader)
}

// GetPlacement returns a copy of the placement map. It is empty, at epoch 0, until the first leader
// has created it.
func GetPlacement(reader kv.Reader) *wire.PlacementMap {
	placementMap := &wire.PlacementMap{}
	wire.MustUnmarshal(placementMap, reader.Get([]byte{prefixPlacement}))
	return placementMap
}
