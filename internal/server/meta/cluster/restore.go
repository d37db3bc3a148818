package cluster

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// kindRestore is the first byte of a command that is a wire.RestoreRequest. No wire.ClusterCommand
// starts with it, because 0 is not a protobuf tag.
const kindRestore = 0

// abandonedBackup is the backup of a restore that any backup of its volume may replace. The IDs that clients derive are odd.
const abandonedBackup = 2

// getRestore returns the restore that a volume ID was reserved for. Its backup is 0 if there is none.
func getRestore(reader kv.Reader, volume uint64) *wire.RestoreID {
	var value [16]byte
	copy(value[:], reader.Get(encodeIDKey(prefixRestore, volume)))
	return &wire.RestoreID{Volume: volume, Backup: binary.BigEndian.Uint64(value[:]), Generation: binary.BigEndian.Uint64(value[8:])}
}

func getRestoredBackup(reader kv.Reader, volume uint64) uint64 {
	return getRestore(reader, volume).Backup
}

func storeRestore(tx kv.Writer, id *wire.RestoreID) {
	value := binary.BigEndian.AppendUint64(nil, id.Backup)
	if id.Generation != 0 {
		value = binary.BigEndian.AppendUint64(value, id.Generation)
	}
	tx.Set(encodeIDKey(prefixRestore, id.Volume), value)
}

// isRestoring reports whether a volume ID is reserved, and its volume neither published nor retired.
func isRestoring(reader kv.Reader, volume uint64) bool {
	return getRestoredBackup(reader, volume) != 0 && reader.Get(encodeIDKey(prefixVolumeName, volume)) == nil
}

// CheckRestoring fails unless the restore with the given ID is in progress.
func CheckRestoring(reader kv.Reader, id *wire.RestoreID) error {
	if stored := getRestore(reader, id.GetVolume()); !isRestoring(reader, stored.Volume) || stored.Backup != id.Backup || stored.Generation != id.Generation {
		return errcode.New(errcode.Conflict, "volume %016x is not being restored from backup %016x", id.GetVolume(), id.GetBackup())
	}
	return nil
}

func (s *service) handleRestoreVolume(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, request *wire.RestoreRequest) (*wire.RestoreResponse, error) {
	request.Caller, request.SuspendMembers, request.RetireKey = peer.Name, request.Publish != nil, request.Publish != nil || request.Confirm
	staged, _ := parseMembers(request.Id.GetVolume(), request.Stage.GetVolume().GetMembers())
	stagesLevel3 := slices.ContainsFunc(staged, device.needsFeatureLevel3) || chain.HasNameFolding(request.Stage.GetVolume().GetKeyring())
	if published := request.Publish.GetVolume(); stagesLevel3 || chain.IsGroupName(published.GetName()) || len(published.GetDeniedNames()) > 0 {
		if err := s.requireLevelEverywhere(ctx); err != nil {
			return nil, err
		}
	}
	request.InheritsSchedule = request.Publish != nil && s.features.RequireLevel(ctx, format.FeatureLevel4) == nil
	request.KeepsId = request.KeepsId && s.features.RequireLevel(ctx, format.FeatureLevel4) == nil
	if request.Abandon && request.Id != nil { // The backup with which the restore began may be gone.
		err := s.group.Read(ctx, func(reader kv.Reader) error {
			if stored := getRestore(reader, request.Id.Volume); stored.Backup != 0 {
				request.Id = stored
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	encoded, err := request.MarshalVT()
	if err != nil {
		return nil, err
	}
	result := proposeEncoded(ctx, origin, s.group, append([]byte{kindRestore}, encoded...))
	if request.Begin != "" && errors.Is(result.err, errcode.Exists) {
		return s.checkFinishedRestore(ctx, request, result.err)
	}
	if result.clearID != nil {
		return &wire.RestoreResponse{ClearId: result.clearID}, nil
	}
	if result.err == nil && request.Begin != "" && request.Id.Generation != 0 {
		result.err = s.enforceAccessLog(ctx)
	}
	if result.err != nil || request.Publish == nil && !request.Abandon && !request.Confirm {
		return &wire.RestoreResponse{Resumed: result.isResumed}, result.err
	}
	s.config.Logger.Info("restore ended", "caller", peer.Name, "volume_id", request.Id.Volume, "abandoned", request.Abandon, "confirmed", request.Confirm)
	return &wire.RestoreResponse{}, s.enforceAccessLog(ctx)
}

// checkFinishedRestore returns refusal unless the volume is the complete restore of the same backup, and
// still awaits the confirmation of its members.
func (s *service) checkFinishedRestore(ctx context.Context, request *wire.RestoreRequest, refusal error) (*wire.RestoreResponse, error) {
	err := s.group.Read(ctx, func(reader kv.Reader) error {
		suspended := reader.Get(encodeSuspensionKey(request.Begin))
		if suspended == nil || binary.BigEndian.Uint64(suspended) != request.Id.Volume || getRestoredBackup(reader, request.Id.Volume) != request.Id.Backup {
			return refusal
		}
		if GetRepairVersion(reader) != 0 {
			return errcode.New(errcode.Exists, "volume %q was restored from this backup, but the cluster has had a force-rejoin, which may have lost parts of it; confirm its members, and run 'backup extract' for the files", request.Begin)
		}
		return checkNotDeleted(reader, request.Begin, errcode.Exists)
	})
	if err != nil {
		return nil, err
	}
	return &wire.RestoreResponse{Finished: true}, s.enforceAccessLog(ctx)
}

func applyRestore(tx kv.Writer, now time.Time, encoded []byte) (result commandResult) {
	var request wire.RestoreRequest
	if err := request.UnmarshalVTUnsafe(encoded); err != nil || request.Id.GetVolume() == 0 || request.Id.Backup == 0 && !request.Confirm {
		return commandResult{err: errcode.New(errcode.InvalidArgument, "restore request is malformed or has no ID")}
	}
	id := request.Id
	audited := &auditWriter{Writer: tx, time: now, caller: request.Caller}
	tx = audited
	name, inProgress := tx.Get(encodeIDKey(prefixVolumeName, id.Volume)), CheckRestoring(tx, id)
	hasEnded := name != nil && getRestoredBackup(tx, id.Volume) == id.Backup
	switch {
	case request.Confirm && request.RetireKey && !request.HandlesPrivateEpoch && hasWithheldGrant(tx, id.Volume):
		result.err = errcode.New(errcode.Conflict, "volume %016x was changed after force-rejoin, so its members need a new key epoch, which this client does not start; upgrade this client", id.Volume)
	case request.Confirm:
		result.err = confirmMembers(tx, id.Volume, request.RetireKey)
	case request.RetireKey && request.Publish == nil: // Only retireRestoredKeys proposes this.
		applyRetireRestoredKey(tx, id.Volume)
	case request.Begin != "" && request.KeepsId && isRestoring(tx, id.Volume) && getRestore(tx, id.Volume).Generation != id.Generation:
		result.clearID = getRestore(tx, id.Volume)
	case request.Begin != "":
		if result.isResumed = inProgress == nil; !result.isResumed {
			result.err = beginRestore(tx, id, request.Begin)
		}
	case hasEnded && (request.Publish != nil && len(name) > 0 || request.Abandon && len(name) == 0):
		// The request is a duplicate.
	case inProgress != nil:
		result.err = inProgress
	case request.Stage != nil:
		result.err = stageKeyring(audited, id.Volume, request.Stage)
	case request.Publish != nil && request.FirstSession != 0 && format.IsRecoveryBetween(request.FirstSession, highestSessionID.get(tx)):
		result.err = errcode.New(errcode.Conflict, "force-rejoin may have lost parts of this restore; run it again to resume it")
	case request.Publish != nil:
		if result.err = publishVolume(tx, id.Volume, request.Publish); result.err == nil && request.SuspendMembers {
			suspendMembers(tx, request.Publish.Volume)
			if request.RetireKey {
				retireEpochs(tx, id.Volume, allEpochs)
			}
			if request.InheritsSchedule {
				inheritDefaultSchedule(audited, request.Publish.Volume)
			}
		}
	case request.Abandon && request.KeepsId:
		deleteVolumeTables(tx, id.Volume)
		// Unlike a count, the IDs of sessions also rise across a recovery.
		result.clearID = &wire.RestoreID{Volume: id.Volume, Backup: abandonedBackup, Generation: max(id.Generation+1, highestSessionID.get(tx))}
		storeRestore(tx, result.clearID)
	case request.Abandon:
		retireVolumeID(tx, id.Volume)
	default:
		result.err = errcode.New(errcode.InvalidArgument, "restore request has no step")
	}
	return result
}

func beginRestore(tx kv.Writer, id *wire.RestoreID, name string) error {
	stored := getRestore(tx, id.Volume)
	switch existing := tx.Get(encodeIDKey(prefixVolumeName, id.Volume)); {
	case len(existing) > 0 || tx.Get(encodeVolumeKey(name)) != nil:
		return errcode.New(errcode.Exists, "volume %q; restore it into another cluster", name)
	case existing != nil:
		// Storage servers may still delete its blocks, whose write IDs the backup shares.
		return errcode.New(errcode.Exists, "volume %q was deleted from this cluster, which never reuses its ID; restore it into another cluster", name)
	case stored.Generation != id.Generation:
		return errcode.New(errcode.Exists, "a restore of volume %q was abandoned; upgrade this client to restore it again", name)
	case stored.Backup == abandonedBackup:
		appendAccessChange(tx, &wire.AccessChange{Volume: id.Volume, RepeatsWriteIds: true})
	case stored.Backup != 0:
		return errcode.New(errcode.Exists, "the restore of another backup of volume %q is unfinished; resume it with a backup of the same snapshot, or delete it with --abandon", name)
	}
	storeRestore(tx, id)
	return nil
}

// stageKeyring stores records and members without their roles, so that nobody has access yet.
func stageKeyring(tx *auditWriter, volume uint64, page *wire.KeyringPage) error {
	devices, err := parseMembers(volume, page.Volume.GetMembers())
	if err != nil {
		return err
	}
	if err := validateToken("key_commitment", page.Volume.GetKeyCommitment()); err != nil {
		return err
	}
	for index, record := range page.Volume.GetKeyring() {
		setCopy(tx, encodeRecordKey(volume, page.FirstEpoch+uint32(index)), record)
	}
	for _, d := range devices {
		setCopy(tx, encodeApprovalKey(volume, d.DeviceKey), d.member.Approval)
		setCopy(tx, encodeGrantKey(volume, page.Volume.KeyCommitment, d.DeviceKey), d.member.Grant)
		tx.Set(encodeRecipientKey(d.RecipientHash), []byte(d.member.Recipient))
		if d.member.IsDisabled {
			disableDevices(tx, []*wire.Approval{d.Approval})
		}
	}
	return nil
}

func publishVolume(tx kv.Writer, id uint64, trailer *wire.BackupTrailer) error {
	exported := trailer.Volume
	if exported.GetId() != id {
		return errcode.New(errcode.InvalidArgument, "the trailer is for volume %016x, expected %016x", exported.GetId(), id)
	}
	volume := &wire.Volume{
		Id: id, Name: exported.Name, BlockSize: exported.BlockSize,
		KeyEpoch: exported.KeyEpoch, KeyCommitment: exported.KeyCommitment, Delegations: exported.Delegations, DeniedNames: exported.DeniedNames,
	}
	if chain.IsGroupName(volume.Name) {
		volume.GroupKey, volume.CreatorGrant = chain.Hash(tx.Get(encodeRecordKey(id, 1))), exported.CreatorGrant
	}
	if err := validateVolume(volume); err != nil {
		return err
	}
	switch recordCount := len(listKeys(tx, encodeIDKey(prefixKeyringRecord, id))); {
	case recordCount == 0 || recordCount != int(volume.KeyEpoch):
		return errcode.New(errcode.InvalidArgument, "volume %q has %d keyring records, expected %d", volume.Name, recordCount, volume.KeyEpoch)
	case tx.Get(encodeVolumeKey(volume.Name)) != nil:
		return errcode.New(errcode.Exists, "volume %q", volume.Name)
	case volumeCount.get(tx) >= MaxVolumes:
		return errcode.New(errcode.TooLarge, "restore volume %q: the limit of %d volumes is reached", volume.Name, MaxVolumes)
	}
	storeVolume(tx, volume)
	tx.Set(encodeIDKey(prefixVolumeName, id), []byte(volume.Name))
	volumeCount.add(tx, 1)
	for _, stored := range listApprovals(tx, id) {
		approval, _ := parseApproval(id, stored.signed) // stageKeyring has parsed it.
		storeApproval(tx, volume, approval, stored.signed)
	}
	// From this entry on, servers refuse ciphertext of earlier epochs and the requests of the restore.
	appendAccessChange(tx, &wire.AccessChange{Volume: id, KeyEpoch: volume.KeyEpoch})
	return applySetQuota(tx, &wire.Quota{Volume: id, LimitBlocks: trailer.LimitBlocks})
}
