package cluster

// The catalog of snapshots. A snapshot is pending while the shards cut it, then published under its name, and
// pending again, as discarded, until every shard has dropped it. A temporary snapshot stays pending, so nobody can
// list or hold it, and it does not delay the deletion of its volume.

import (
	"cmp"
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// MaxSnapshots is the number of snapshots that a volume can have.
const MaxSnapshots = 1024

// maxTemporarySnapshots bounds the backups without a named snapshot that run at once in a cluster.
const maxTemporarySnapshots = 256

func encodeSnapshotKey(volume uint64, name string) []byte {
	return append(encodeIDKey(prefixSnapshot, volume), name...)
}

func findSnapshot(reader kv.Reader, volume uint64, name string) *wire.SnapshotInfo {
	return wire.DecodeStored[wire.SnapshotInfo](reader.Get(encodeSnapshotKey(volume, name)))
}

func loadSnapshot(reader kv.Reader, reference *wire.SnapshotReference) (*wire.SnapshotInfo, error) {
	if _, err := loadVolume(reader, reference.GetVolume()); err != nil {
		return nil, err
	}
	info := findSnapshot(reader, reference.GetVolume(), reference.GetName())
	if info == nil || info.Id != reference.Id {
		return nil, errcode.New(errcode.NotFound, "snapshot %q", reference.GetName())
	}
	return info, nil
}

func storeSnapshot(tx kv.Writer, volume uint64, info *wire.SnapshotInfo) {
	tx.Set(encodeSnapshotKey(volume, info.Name), wire.MustMarshal(info))
}

// listSnapshots returns the published snapshots of a volume, oldest first.
func listSnapshots(reader kv.Reader, volume uint64) (infos []*wire.SnapshotInfo) {
	scanPrefix(reader, encodeSnapshotKey(volume, ""), nil, func(_, value []byte) bool {
		infos = append(infos, wire.DecodeStored[wire.SnapshotInfo](value))
		return true
	})
	slices.SortFunc(infos, func(a, b *wire.SnapshotInfo) int { return cmp.Compare(a.Id, b.Id) })
	return infos
}

// IsShardNewerThanSnapshot reports whether a published snapshot is known to predate a shard.
func IsShardNewerThanSnapshot(reader kv.Reader, shard uint32, volume, id uint64) bool {
	return slices.ContainsFunc(listSnapshots(reader, volume), func(info *wire.SnapshotInfo) bool {
		return info.Id == id && info.ShardCount != 0 && info.ShardCount < shard
	})
}

func findPendingSnapshot(reader kv.Reader, id uint64) *wire.PendingSnapshot {
	return wire.DecodeStored[wire.PendingSnapshot](reader.Get(encodeIDKey(prefixPendingSnapshot, id)))
}

func listTemporarySnapshots(reader kv.Reader) (temporary []*wire.PendingSnapshot) {
	scanPrefix(reader, []byte{prefixPendingSnapshot}, nil, func(_, value []byte) bool {
		if pending := wire.DecodeStored[wire.PendingSnapshot](value); pending.Session != 0 {
			temporary = append(temporary, pending)
		}
		return true
	})
	return temporary
}

// HasUnpublishedSnapshot reports whether shards may have a snapshot of volume that is temporary, unfinished or discarded.
func HasUnpublishedSnapshot(reader kv.Reader, volume uint64) (isFound bool) {
	scanPrefix(reader, []byte{prefixPendingSnapshot}, nil, func(_, value []byte) bool {
		isFound = wire.DecodeStored[wire.PendingSnapshot](value).Volume == volume
		return !isFound
	})
	return isFound
}

func discardSnapshot(tx kv.Writer, volume uint64, info *wire.SnapshotInfo) {
	tx.Set(encodeIDKey(prefixPendingSnapshot, info.Id), wire.MustMarshal(&wire.PendingSnapshot{Volume: volume, Info: info, Discarded: true}))
}

func discardTemporarySnapshots(tx kv.Writer, volume uint64) {
	for _, pending := range listTemporarySnapshots(tx) {
		if pending.Volume == volume {
			discardSnapshot(tx, volume, pending.Info)
		}
	}
}

func unpublishSnapshot(tx kv.Writer, volume uint64, info *wire.SnapshotInfo) {
	tx.Delete(encodeSnapshotKey(volume, info.Name))
	snapshotCount.add(tx, -1)
	if info.HasOwnKeyring {
		deleteSnapshotKeyring(tx, info.Id)
	}
	if !isRetained(tx, volume, info.Id) {
		discardSnapshot(tx, volume, info)
	}
}

// applySnapshotCommand returns the snapshot that the command concerns, if any.
func applySnapshotCommand(tx *auditWriter, command *wire.SnapshotCommand) (*wire.SnapshotInfo, error) {
	if command.IsByOperator {
		if err := checkOperatorCommand(tx, command); err != nil {
			return nil, err
		}
	}
	freezeTimeNs := command.FreezeTimeNs
	switch command := command.Command.(type) {
	case *wire.SnapshotCommand_Begin:
		return applyBeginSnapshot(tx, command.Begin)
	case *wire.SnapshotCommand_Publish:
		return applyPublishSnapshot(tx, command.Publish, freezeTimeNs)
	case *wire.SnapshotCommand_Discard:
		if pending := findPendingSnapshot(tx, command.Discard); pending != nil {
			discardSnapshot(tx, pending.Volume, pending.Info)
		}
	case *wire.SnapshotCommand_Forget:
		tx.Delete(encodeIDKey(prefixPendingSnapshot, command.Forget))
	case *wire.SnapshotCommand_Delete:
		return nil, applyDeleteSnapshot(tx, command.Delete)
	case *wire.SnapshotCommand_PlaceHold:
		return applyPlaceHold(tx, command.PlaceHold)
	case *wire.SnapshotCommand_ReleaseHold:
		return applyReleaseHold(tx, command.ReleaseHold)
	case *wire.SnapshotCommand_SetSchedule:
		return nil, applySetSchedule(tx, command.SetSchedule)
	case *wire.SnapshotCommand_SetDefaultSchedule:
		applySetDefaultSchedule(tx, command.SetDefaultSchedule)
	case *wire.SnapshotCommand_RecordBackup:
		applyRecordBackup(tx, command.RecordBackup)
	case *wire.SnapshotCommand_EndDeletion:
		return nil, applyEndDeletion(tx, command.EndDeletion)
	default:
		return nil, errcode.New(errcode.UnsupportedVersion, "snapshot command has no known field")
	}
	return nil, nil
}

func applyBeginSnapshot(tx *auditWriter, pending *wire.PendingSnapshot) (*wire.SnapshotInfo, error) {
	info := pending.Info
	if info == nil {
		return nil, errcode.New(errcode.InvalidArgument, "pending snapshot has no info")
	}
	volume, err := loadStoredVolume(tx, pending.Volume, pending.IsMirror)
	if err != nil {
		return nil, err // The schedules of a deleted volume must not become due.
	}
	postponeSchedule(tx, pending.Volume, info.IntervalSeconds)
	switch {
	case pending.IsMirror:
	case volume.HasLostNames: // The snapshot would be empty, and outlast the mark in a failback.
		return nil, errcode.New(errcode.DataMissing, "volume %q: %s", volume.Name, wire.LostNamesMessage)
	case pending.Session == 0:
		// The snapshots that accumulate before a confirmation would otherwise prevent the publication that expires them.
		if tx.serviceTime != 0 && isAtSnapshotLimit(tx, pending.Volume) {
			expireSnapshots(tx, pending.Volume, info.IntervalSeconds)
		}
		if _, err := checkPublishable(tx, pending); err != nil {
			return nil, err
		}
	case len(listTemporarySnapshots(tx)) >= maxTemporarySnapshots:
		return nil, errcode.New(errcode.TooLarge, "the cluster has %d temporary snapshots, which is the limit; wait for a backup to end", maxTemporarySnapshots)
	}
	info.Id, info.TimeNs = issueSnapshotID(tx, pending.IsMirror && info.Name == ""), tx.time.UnixNano()
	if info.IntervalSeconds != 0 {
		info.ServiceTimeNs = int64(tx.serviceTime)
	}
	tx.Set(encodeIDKey(prefixPendingSnapshot, info.Id), wire.MustMarshal(pending))
	return info, nil
}

// checkPublishable returns the snapshot that another copy of the same request has published, if any.
func checkPublishable(reader kv.Reader, pending *wire.PendingSnapshot) (duplicate *wire.SnapshotInfo, err error) {
	volume, err := loadStoredVolume(reader, pending.Volume, pending.IsMirror)
	if err != nil {
		return nil, err
	}
	switch existing := findSnapshot(reader, pending.Volume, pending.Info.Name); {
	case existing != nil && existing.Token == pending.Info.Token:
		return existing, nil
	case existing != nil:
		return nil, errcode.New(errcode.Exists, "snapshot %q", existing.Name)
	case isAtSnapshotLimit(reader, pending.Volume) && !pending.IsMirror:
		return nil, errcode.New(errcode.TooLarge, "volume %q has %d snapshots, which is the limit", volume.Name, MaxSnapshots)
	}
	return nil, nil
}

func applyPublishSnapshot(tx *auditWriter, id uint64, freezeTimeNs int64) (*wire.SnapshotInfo, error) {
	pending := findPendingSnapshot(tx, id)
	if pending == nil || pending.Discarded {
		return nil, errcode.New(errcode.Unavailable, "snapshot %d was discarded during its creation", id)
	}
	if format.IsHiddenSnapshot(id) {
		tx.Delete(encodeIDKey(prefixPendingSnapshot, id))
		return pending.Info, retainSnapshot(tx, pending.Volume, &wire.SnapshotInfo{Id: id, TimeNs: freezeTimeNs})
	}
	if duplicate, err := checkPublishable(tx, pending); duplicate != nil || err != nil {
		discardSnapshot(tx, pending.Volume, pending.Info)
		return duplicate, err
	}
	tx.Delete(encodeIDKey(prefixPendingSnapshot, id))
	pending.Info.TimeNs = cmp.Or(freezeTimeNs, pending.Info.TimeNs)
	storeSnapshot(tx, pending.Volume, pending.Info)
	snapshotCount.add(tx, 1)
	if pending.Info.IntervalSeconds == 0 || tx.serviceTime != 0 { // Below feature level 2, schedules are not audited.
		tx.recordSnapshot(wire.AuditEntry_CREATE_SNAPSHOT, pending.Volume, pending.Info)
	}
	advanceSchedule(tx, pending.Volume, pending.Info.IntervalSeconds)
	return pending.Info, nil
}

// applyDeleteSnapshot ignores a snapshot that does not exist, because the request may be a duplicate.
func applyDeleteSnapshot(tx *auditWriter, reference *wire.SnapshotReference) error {
	info := findSnapshot(tx, reference.Volume, reference.Name)
	if info == nil || info.Id != reference.Id {
		return nil
	}
	if err := checkNotHeld(info); err != nil {
		return err
	}
	unpublishSnapshot(tx, reference.Volume, info)
	tx.recordSnapshot(wire.AuditEntry_DELETE_SNAPSHOT, reference.Volume, info)
	return nil
}

// deleteAllSnapshots deletes the snapshots and schedules of a volume without a hold.
func deleteAllSnapshots(tx kv.Writer, volume uint64) {
	for _, info := range listSnapshots(tx, volume) {
		unpublishSnapshot(tx, volume, info)
	}
	discardTemporarySnapshots(tx, volume)
	for _, schedule := range listSchedules(tx, volume) {
		deleteSchedule(tx, schedule)
	}
}

func (w *auditWriter) recordSnapshot(action wire.AuditEntry_Action, volume uint64, info *wire.SnapshotInfo) {
	w.appendEntry(&wire.AuditEntry{
		Action: action, Volume: volume, VolumeName: findVolume(w, volume).GetName(), SnapshotName: info.Name, HoldReason: info.Hold.GetReason(),
	})
}

func (s *service) proposeSnapshotCommand(ctx context.Context, origin *rpc.Mutation, caller string, command *wire.SnapshotCommand) (*wire.SnapshotInfo, error) {
	if size := command.SizeVT(); size > 4*MaxNameSize {
		return nil, errcode.New(errcode.InvalidArgument, "snapshot request has %d bytes, limit %d", size, 4*MaxNameSize)
	}
	result := s.proposeCommand(ctx, origin, &wire.ClusterCommand{Snapshot: command, Caller: caller})
	if id := command.GetPublish(); id != 0 && result.err == nil && result.snapshot.GetId() != id { // Another copy has published its cut.
		_ = s.proposeDiscard(ctx, id) // Otherwise it is discarded after creationTimeout.
	}
	return result.snapshot, result.err
}

func (s *service) handleDeleteSnapshot(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, reference *wire.SnapshotReference) (*wire.Empty, error) {
	command := &wire.SnapshotCommand{Command: &wire.SnapshotCommand_Delete{Delete: reference}}
	return &wire.Empty{}, s.proposeRetentionCommand(ctx, origin, peer, reference.Volume, &reference.DeviceProof, command)
}

func (s *service) handleListSnapshots(ctx context.Context, _ rpc.Peer, request *wire.ListSnapshotsRequest, memory rpc.ResponseMemory) (*wire.ListSnapshotsResponse, error) {
	response := &wire.ListSnapshotsResponse{}
	if request.Name == "" {
		var err error
		if response.RetainedBlocks, err = s.config.CountSnapshotBlocks(ctx, request.Volume); err != nil {
			return nil, err
		}
	} else if len(request.Name) > MaxNameSize {
		return nil, errcode.New(errcode.NameTooLong, "snapshot name has %d bytes, limit %d", len(request.Name), MaxNameSize)
	}
	return response, s.group.ReadResponse(ctx, memory, func(reader kv.Reader) error {
		if _, err := loadVolume(reader, request.Volume); err != nil {
			return err
		}
		if request.Name == "" {
			response.Snapshots, response.Schedules = listSnapshots(reader, request.Volume), listSchedules(reader, request.Volume)
		} else if info := findSnapshot(reader, request.Volume, request.Name); info != nil {
			response.Snapshots = []*wire.SnapshotInfo{info}
		} else {
			return errcode.New(errcode.NotFound, "snapshot %q", request.Name)
		}
		// An approval stays stored after the revocation of a certificate, which is permanent.
		for _, info := range response.Snapshots {
			clearLapsedApproval(reader, request.Volume, info.Hold)
		}
		return nil
	})
}
