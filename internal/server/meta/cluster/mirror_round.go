package cluster

// The snapshots that a cluster retains for the mirror. Shards keep a snapshot while it is published or retained.

import (
	"cmp"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// issueSnapshotID also numbers legal holds.
func issueSnapshotID(tx kv.Writer, isHidden bool) uint64 {
	if last := snapshotSequence.get(tx); isHidden && last&format.HiddenSnapshotBit == 0 {
		snapshotSequence.raise(tx, last|format.HiddenSnapshotBit)
	}
	id := snapshotSequence.add(tx, 1)
	if format.IsHiddenSnapshot(id) != isHidden {
		return snapshotSequence.add(tx, 1)
	}
	return id
}

func loadMirrored(reader kv.Reader, volume uint64) *wire.MirroredVolume {
	mirrored := &wire.MirroredVolume{}
	wire.MustUnmarshal(mirrored, reader.Get(encodeIDKey(prefixMirroredVolume, volume)))
	return mirrored
}

func listMirroredIDs(reader kv.Reader) (ids []uint64) {
	for _, key := range listKeys(reader, []byte{prefixMirroredVolume}) {
		ids = append(ids, binary.BigEndian.Uint64(key[1:]))
	}
	return ids
}

func listRetained(mirrored *wire.MirroredVolume) []*wire.SnapshotInfo {
	if mirrored.Checkpoint == nil {
		return mirrored.Pending
	}
	return append([]*wire.SnapshotInfo{mirrored.Checkpoint}, mirrored.Pending...)
}

func containsSnapshot(infos []*wire.SnapshotInfo, id uint64) bool {
	return slices.ContainsFunc(infos, func(info *wire.SnapshotInfo) bool { return info.Id == id })
}

func isRetained(reader kv.Reader, volume, id uint64) bool {
	return containsSnapshot(listRetained(loadMirrored(reader, volume)), id)
}

// storeMirrored discards the snapshots that are then neither retained nor published.
func storeMirrored(tx kv.Writer, volume uint64, mirrored *wire.MirroredVolume) {
	key, retained, previous := encodeIDKey(prefixMirroredVolume, volume), listRetained(mirrored), loadMirrored(tx, volume)
	if previous.IsDiverged && !mirrored.IsDiverged {
		deleteCheckpointKeyring(tx, volume)
	}
	for _, info := range listRetained(previous) {
		if !containsSnapshot(retained, info.Id) && (format.IsHiddenSnapshot(info.Id) || !containsSnapshot(listSnapshots(tx, volume), info.Id)) {
			discardSnapshot(tx, volume, info)
		}
	}
	if mirrored.SizeVT() > 0 {
		tx.Set(key, wire.MustMarshal(mirrored))
	} else if tx.Get(key) != nil {
		tx.Delete(key)
	}
}

// acknowledgeRound makes the standby's checkpoint the primary's. If the primary lacks it, the mirror compares all keys.
func acknowledgeRound(tx kv.Writer, site *wire.Site, request *wire.SiteCommand_Volume) error {
	_, err := loadStoredVolume(tx, request.GetId(), true)
	if err := cmp.Or(checkSource(site), err); err != nil {
		return err
	}
	mirrored := loadMirrored(tx, request.Id)
	for _, info := range mirrored.Pending {
		if info.Id == request.Checkpoint {
			mirrored.Checkpoint = info
		}
	}
	mirrored.Pending = slices.DeleteFunc(mirrored.Pending, func(info *wire.SnapshotInfo) bool { return info.Id <= max(request.Checkpoint, request.SnapshotFloor) })
	storeMirrored(tx, request.Id, mirrored)
	return nil
}

// retainSnapshot publishes a hidden snapshot. The published ones since the checkpoint precede it.
func retainSnapshot(tx kv.Writer, volume uint64, hidden *wire.SnapshotInfo) error {
	_, err := loadStoredVolume(tx, volume, true)
	mirrored := loadMirrored(tx, volume)
	if err := cmp.Or(checkSource(GetSite(tx)), err); err != nil || len(mirrored.Pending) > 0 {
		discardSnapshot(tx, volume, hidden)
		return err
	}
	for _, info := range listSnapshots(tx, volume) {
		if mirrored.Checkpoint.GetId() < info.Id && info.Id < hidden.Id && !info.IsLocal {
			mirrored.Pending = append(mirrored.Pending, &wire.SnapshotInfo{Id: info.Id, TimeNs: info.TimeNs})
		}
	}
	mirrored.Pending = append(mirrored.Pending, hidden)
	storeMirrored(tx, volume, mirrored)
	return nil
}

func (s *service) ensurePendingSnapshot(ctx context.Context, peer rpc.Peer, volume uint64) error {
	var isPending bool
	err := s.group.ReadLocal(func(reader kv.Reader) error {
		isPending = len(loadMirrored(reader, volume).Pending) > 0
		return nil
	})
	if err == nil && !isPending {
		_, err = s.createSnapshot(ctx, rpc.NoMutation, peer.Name, &wire.PendingSnapshot{Volume: volume, Info: &wire.SnapshotInfo{Token: rand.Uint64()}, IsMirror: true})
	}
	return err
}

// beginRound precedes the first import, so that a promotion finds each volume that differs from its checkpoint.
func beginRound(tx kv.Writer, site *wire.Site, request *wire.SiteCommand_Volume) error {
	if _, err := loadStoredVolume(tx, request.GetId(), true); err != nil {
		return err
	}
	mirrored, id := loadMirrored(tx, request.Id), request.Snapshot.GetId()
	if id != 0 && id == mirrored.Checkpoint.GetId() {
		return nil // The mirror has missed the answer to its commit.
	}
	isOutdated := slices.ContainsFunc(listRetained(mirrored), func(info *wire.SnapshotInfo) bool { return info.Id > id })
	if mirrored.Checkpoint.GetId() != request.Checkpoint || id <= max(request.Checkpoint, site.SnapshotFloor) || isOutdated || !site.Catalog.IsConsistent() {
		return errcode.New(errcode.Conflict, "volume %016x cannot go from snapshot %d to %d: its checkpoint is %d", request.Id, request.Checkpoint, id, mirrored.Checkpoint.GetId())
	}
	if len(mirrored.Pending) > 0 && mirrored.Pending[0].Id != id {
		mirrored.IsDiverged = true
	}
	mirrored.Pending = []*wire.SnapshotInfo{{Id: id, TimeNs: request.Snapshot.TimeNs}}
	storeMirrored(tx, request.Id, mirrored)
	return nil
}

// CheckRound fails unless the import is part of the owner's round or rollback.
func CheckRound(reader kv.Reader, target *wire.ImportTarget) (err error) {
	site, role := GetSite(reader), wire.Site_STANDBY
	if target.Snapshot == 0 {
		role = wire.Site_PROMOTING
	} else if !containsSnapshot(loadMirrored(reader, target.Volume).Pending, target.Snapshot) {
		err = errcode.New(errcode.Conflict, "volume %016x has no round for snapshot %d", target.Volume, target.Snapshot)
	}
	return cmp.Or(checkOwner(site, role, target.Session), err)
}

// CheckStandbyOwner fails unless the cluster is a standby that session owns.
func CheckStandbyOwner(reader kv.Reader, session uint64) error {
	return checkOwner(GetSite(reader), wire.Site_STANDBY, session)
}

// cutRound needs no freeze, because the mirror's imports have ended, and a shard ignores a late one.
func (s *service) cutRound(ctx context.Context, request *wire.SiteCommand_Volume, session uint64) error {
	id, isCommitted := request.Snapshot.GetId(), false
	err := s.group.Read(ctx, func(reader kv.Reader) (err error) {
		if isCommitted = loadMirrored(reader, request.Id).Checkpoint.GetId() == id; !isCommitted {
			err = CheckRound(reader, &wire.ImportTarget{Volume: request.Id, Snapshot: id, Session: session})
		}
		return err
	})
	if err == nil && !isCommitted {
		_, err = s.stepShards(ctx, request.Id, id, wire.SnapshotStep_CUT_STANDBY)
	}
	return err
}

func commitRound(tx kv.Writer, site *wire.Site, request *wire.SiteCommand_Volume) error {
	mirrored, id := loadMirrored(tx, request.GetId()), request.GetSnapshot().GetId()
	if mirrored.Checkpoint.GetId() == id {
		return nil // The request is a duplicate.
	}
	if !containsSnapshot(mirrored.Pending, id) {
		return errcode.New(errcode.Conflict, "volume %016x has no round for snapshot %d", request.Id, id)
	}
	forgetUncutSnapshots(tx, request.Id, getCutBound(site, mirrored), id)
	storeMirrored(tx, request.Id, &wire.MirroredVolume{Checkpoint: mirrored.Pending[0], ReportCount: loadProgress(tx).ReportCount})
	return nil
}

// getCutBound returns the ID through which a standby has cut each snapshot that it publishes, and will cut no other.
func getCutBound(site *wire.Site, mirrored *wire.MirroredVolume) uint64 {
	if site.FeatureLevel < format.FeatureLevel4 {
		return mirrored.Checkpoint.GetId()
	}
	return max(mirrored.Checkpoint.GetId(), site.SnapshotFloor)
}

// forgetUncutSnapshots unpublishes the primary's snapshots between two IDs, which this cluster will never cut.
func forgetUncutSnapshots(tx kv.Writer, volume, after, before uint64) {
	for _, info := range listSnapshots(tx, volume) {
		if after < info.Id && info.Id < before && !info.IsLocal {
			tx.Delete(encodeSnapshotKey(volume, info.Name))
			snapshotCount.add(tx, -1)
		}
	}
}

func loadProgress(reader kv.Reader) *wire.MirrorProgress {
	progress := &wire.MirrorProgress{}
	wire.MustUnmarshal(progress, reader.Get([]byte{prefixMirrorProgress}))
	return progress
}

func compareException(exception *wire.MirrorProgress_Exception, volume uint64) int {
	return cmp.Compare(exception.Volume, volume)
}

// getInstant returns wire.MirroredVolume.InstantNs. The first report after a checkpoint may have been prepared before it.
func getInstant(progress *wire.MirrorProgress, volume uint64, mirrored *wire.MirroredVolume) int64 {
	instant := progress.TimeNs
	if index, isListed := slices.BinarySearchFunc(progress.Exceptions, volume, compareException); isListed {
		instant = progress.Exceptions[index].InstantNs
	} else if progress.ReportCount < mirrored.ReportCount+2 {
		instant = 0
	}
	if mirrored.Checkpoint == nil {
		return 0
	}
	return max(instant, mirrored.Checkpoint.TimeNs)
}

func reportProgress(tx kv.Writer, next *wire.MirrorProgress) error {
	if !slices.IsSortedFunc(next.GetExceptions(), func(a, b *wire.MirrorProgress_Exception) int { return compareException(a, b.Volume) }) {
		return errcode.New(errcode.InvalidArgument, "the exceptions of a progress report are not in ascending order")
	}
	previous := loadProgress(tx)
	if next.GetTimeNs() == previous.TimeNs {
		return nil // The request is a duplicate.
	}
	for _, exception := range next.Exceptions {
		exception.InstantNs = getInstant(previous, exception.Volume, loadMirrored(tx, exception.Volume))
	}
	next.ReportCount = previous.ReportCount + 1
	tx.Set([]byte{prefixMirrorProgress}, wire.MustMarshal(next))
	return nil
}

// ListMirroredVolumes answers a wire.ListMirroredVolumesRequest.
func ListMirroredVolumes(reader kv.Reader, after string) (volumes []*wire.MirroredVolume) {
	progress := loadProgress(reader)
	scanPrefix(reader, []byte{prefixVolume}, []byte(after+"\x00"), func(name, value []byte) bool {
		id := wire.DecodeStored[wire.Volume](value).Id
		mirrored := loadMirrored(reader, id)
		mirrored.Id, mirrored.Name, mirrored.IsDeleted = id, string(name), getPurgeTime(reader, string(name)) != 0
		mirrored.InstantNs, mirrored.Pending = getInstant(progress, id, mirrored), mirrored.Pending[:min(len(mirrored.Pending), 1)]
		volumes = append(volumes, mirrored)
		return len(volumes) < maxPageVolumes
	})
	return volumes
}

func (s *service) handleListMirroredVolumes(ctx context.Context, _ rpc.Peer, request *wire.ListMirroredVolumesRequest) (*wire.ListMirroredVolumesResponse, error) {
	if len(request.After) > MaxNameSize {
		return nil, errcode.New(errcode.InvalidArgument, "after has %d bytes, limit %d", len(request.After), MaxNameSize)
	}
	response := &wire.ListMirroredVolumesResponse{}
	return response, s.group.Read(ctx, func(reader kv.Reader) error {
		response.Volumes = ListMirroredVolumes(reader, request.After)
		size := 0
		for index, volume := range response.Volumes {
			for _, info := range listSnapshots(reader, volume.Id) {
				if volume.HasLocalHold = volume.HasLocalHold || info.IsLocal && info.Hold != nil; info.IsLocal {
					info.Name = ""
				}
				if request.IncludesSnapshots {
					volume.Snapshots = append(volume.Snapshots, &wire.SnapshotInfo{Id: info.Id, Name: info.Name})
				}
			}
			if size += volume.SizeVT(); request.IncludesSnapshots && size >= catalogPageSize {
				response.Volumes = response.Volumes[:index+1]
				break
			}
		}
		return nil
	})
}
