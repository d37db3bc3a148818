package cluster

// The deletion of a volume only ends all access at first. It keeps its name, keys and data until it is purged, which
// only one of its own administrators can ask for before wire.UndeletePeriod has passed.

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// getPurgeTime returns Unix seconds, or 0 unless the volume is deleted and not yet purged.
func getPurgeTime(reader kv.Reader, volumeName string) int64 {
	if value := reader.Get(encodeDeletionKey(volumeName)); value != nil {
		return int64(binary.BigEndian.Uint64(value))
	}
	return 0
}

func encodeDeletionKey(volumeName string) []byte {
	return append([]byte{prefixDeletion}, volumeName...)
}

func encodeDuePurgeKey(purgeTime int64, volume uint64) []byte {
	return binary.BigEndian.AppendUint64(encodeIDKey(prefixDuePurge, uint64(purgeTime)), volume)
}

// checkNotDeleted fails with code if the volume is deleted and not yet purged.
func checkNotDeleted(reader kv.Reader, volumeName string, code errcode.Code) error {
	if getPurgeTime(reader, volumeName) != 0 {
		return errcode.New(code, "volume %q is deleted but not yet purged; see 'blindfs volume undelete' and 'blindfs volume purge'", volumeName)
	}
	return nil
}

// applyDeleteVolume purges a volume without snapshots at once, unless alwaysDefersPurge is set.
func applyDeleteVolume(tx *auditWriter, id uint64, alwaysDefersPurge bool) error {
	volume, snapshots := findVolume(tx, id), listSnapshots(tx, id)
	if err := checkVolumeNotHeld(tx, id); err != nil || volume == nil || getPurgeTime(tx, volume.Name) != 0 {
		return err
	}
	if len(volume.GroupKey) > 0 {
		return errcode.New(errcode.InvalidArgument, "%q cannot be deleted; remove its people instead", volume.Name)
	}
	if len(snapshots) == 0 && !alwaysDefersPurge {
		purgeVolume(tx, volume)
		return nil
	}
	purgeTime := tx.time.Add(wire.UndeletePeriod).Unix()
	tx.Set(encodeDeletionKey(volume.Name), binary.BigEndian.AppendUint64(nil, uint64(purgeTime)))
	tx.Set(encodeDuePurgeKey(purgeTime, id), nil)
	if tx.serviceTime != 0 {
		tx.Set(encodeIDKey(prefixDeletionServiceTime, id), encodeServiceTime(tx.serviceTime))
	}
	for _, schedule := range listSchedules(tx, id) {
		tx.Delete(encodeDueKey(schedule))
	}
	var principals []string
	for _, stored := range listApprovals(tx, id) {
		principals = append(principals, listPrincipals(tx, stored.decode())...)
	}
	for chunk := range slices.Chunk(principals, wire.MaxMembersPerRequest) {
		appendAccessChange(tx, &wire.AccessChange{Volume: id, Principals: chunk})
	}
	tx.appendEntry(&wire.AuditEntry{Action: wire.AuditEntry_BEGIN_DELETION, Volume: id, VolumeName: volume.Name})
	return nil
}

// applyEndDeletion changes only a volume that is deleted and not yet purged. Its result can precede it, because
// the request may be a duplicate.
func applyEndDeletion(tx *auditWriter, request *wire.EndDeletionRequest) error {
	volume := findVolume(tx, request.Volume)
	purgeTime := getPurgeTime(tx, volume.GetName())
	if purgeTime == 0 && request.Purge == (volume == nil) {
		return nil
	}
	if purgeTime == 0 || purgeTime != request.PurgeTime {
		return errcode.New(errcode.Conflict, "volume %016x was purged or undeleted meanwhile", request.Volume)
	}
	// A failback can bring a hold to a volume that was deleted before.
	if err := checkVolumeNotHeld(tx, volume.Id); err != nil && request.Purge {
		return err
	}
	clearDeletion(tx, volume, purgeTime)
	if request.Purge {
		purgeVolume(tx, volume)
		return nil
	}
	for _, schedule := range listSchedules(tx, volume.Id) {
		storeSchedule(tx, schedule, schedule.DueTime)
	}
	tx.appendEntry(&wire.AuditEntry{Action: wire.AuditEntry_UNDELETE_VOLUME, Volume: volume.Id, VolumeName: volume.Name})
	return nil
}

func clearDeletion(tx kv.Writer, volume *wire.Volume, purgeTime int64) {
	tx.Delete(encodeDeletionKey(volume.Name))
	tx.Delete(encodeDuePurgeKey(purgeTime, volume.Id))
	tx.Delete(encodeIDKey(prefixDeletionServiceTime, volume.Id))
}

func (s *service) handleEndDeletion(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, request *wire.EndDeletionRequest) (*wire.Empty, error) {
	isPurged, err := s.authorizeDeletion(ctx, peer, request.Volume)
	if err == nil && !isPurged && request.Purge && !peer.IsMember && s.features.HasLevel(format.FeatureLevel3) {
		err = s.checkDeviceProof(request.Volume, request.DeviceProof)
	}
	request.DeviceProof = nil // A reader of the log could use it again.
	switch {
	case err == nil && !isPurged:
		if err = s.proposeEndDeletion(ctx, origin, peer.Name, request); err == nil && request.Purge {
			err = s.enforceAccessLog(ctx)
		}
	case err == nil && !request.Purge:
		err = errcode.New(errcode.NotFound, "volume %016x was purged", request.Volume)
	}
	return &wire.Empty{}, err
}

// checkDeviceProof follows a linearizable read. Like any signature, the proof also counts while the members are suspended.
func (s *service) checkDeviceProof(volumeID uint64, proof []byte) error {
	deviceKey, err := chain.VerifyDeviceProof(volumeID, proof)
	if err != nil {
		return err
	}
	return s.group.ReadLocal(func(reader kv.Reader) error {
		if volume := findVolume(reader, volumeID); volume != nil {
			return checkSigner(reader, volume, deviceKey)
		}
		return nil
	})
}

func (s *service) proposeEndDeletion(ctx context.Context, origin *rpc.Mutation, caller string, request *wire.EndDeletionRequest) error {
	_, err := s.proposeSnapshotCommand(ctx, origin, caller, &wire.SnapshotCommand{Command: &wire.SnapshotCommand_EndDeletion{EndDeletion: request}})
	return err
}

// purger finds the due purges during one term.
type purger struct {
	*service
	// nextScanTime is the service time before which no purge is due.
	nextScanTime time.Duration
}

// listJobs returns a purge for each of the next volumes that were deleted UndeletePeriod of service time ago.
// The stored purge time is only an estimate for users. A deletion from below feature level 2 counts from that level.
func (s *purger) listJobs(reader kv.Reader) (jobs []snapshotJob) {
	now := GetServiceTime(reader)
	if now < s.nextScanTime {
		return nil
	}
	s.nextScanTime = now + s.config.UndeletePeriod
	scanPrefix(reader, []byte{prefixDuePurge}, nil, func(suffix, _ []byte) bool {
		request := &wire.EndDeletionRequest{PurgeTime: int64(binary.BigEndian.Uint64(suffix)), Volume: binary.BigEndian.Uint64(suffix[8:]), Purge: true}
		dueTime := decodeServiceTime(reader.Get(encodeIDKey(prefixDeletionServiceTime, request.Volume))) + s.config.UndeletePeriod
		if s.nextScanTime = min(s.nextScanTime, dueTime); dueTime > now {
			return true
		}
		// A recovery may have lost an undeletion.
		if !needsPrivateEpochs(reader, findVolume(reader, request.Volume).GetName()) && checkVolumeNotHeld(reader, request.Volume) == nil {
			jobs = append(jobs, func(ctx context.Context) error { return s.proposeEndDeletion(ctx, rpc.NoMutation, "", request) })
		}
		return len(jobs) < maxSnapshotJobs
	})
	return jobs
}
