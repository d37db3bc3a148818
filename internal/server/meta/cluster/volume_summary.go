package cluster

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// VolumeSummary is what the metrics show of all volumes that are not deleted. Its maps are by volume ID.
type VolumeSummary struct {
	LimitBlocks map[uint64]uint64
	// BackupTimes has the Unix time of each volume's newest completed backup.
	BackupTimes map[uint64]int64
	// PeopleBackupTime is 0 without a backup.
	PeopleBackupTime int64
	// ScheduleDelay is the longest time for which a scheduled snapshot has been due.
	ScheduleDelay time.Duration
	// StalledVolumeCount counts the volumes whose schedules have stopped at MaxSnapshots.
	StalledVolumeCount int
}

// SummarizeVolumes reads every quota and backup time.
func SummarizeVolumes(reader kv.Reader, now time.Time) *VolumeSummary {
	summary := &VolumeSummary{
		LimitBlocks: map[uint64]uint64{}, BackupTimes: map[uint64]int64{},
		PeopleBackupTime: getBackupTime(reader, 0), StalledVolumeCount: len(describeStalledSchedules(reader, now)),
	}
	isDeleted := map[uint64]bool{0: true}
	scanPrefix(reader, []byte{prefixDuePurge}, nil, func(suffix, _ []byte) bool {
		isDeleted[binary.BigEndian.Uint64(suffix[len(suffix)-8:])] = true
		return true
	})
	visitValues := func(prefix byte, visit func(volume, value uint64)) {
		scanPrefix(reader, []byte{prefix}, nil, func(suffix, encoded []byte) bool {
			if volume, value := binary.BigEndian.Uint64(suffix), binary.BigEndian.Uint64(encoded); value != 0 && !isDeleted[volume] {
				visit(volume, value)
			}
			return true
		})
	}
	visitValues(prefixQuota, func(volume, limit uint64) { summary.LimitBlocks[volume] = limit })
	visitValues(prefixBackupTime, func(volume, seconds uint64) { summary.BackupTimes[volume] = int64(seconds) })
	scanPrefix(reader, []byte{prefixDueSchedule}, nil, func(_, value []byte) bool {
		summary.ScheduleDelay = max(0, now.Sub(time.Unix(wire.DecodeStored[wire.SnapshotSchedule](value).DueTime, 0)))
		return false
	})
	return summary
}

func getBackupTime(reader kv.Reader, volume uint64) int64 {
	if value := reader.Get(encodeIDKey(prefixBackupTime, volume)); value != nil {
		return int64(binary.BigEndian.Uint64(value))
	}
	return 0
}

// applyRecordBackup keeps the newest time that is not in the future, so a wrong clock cannot hide later failures.
func applyRecordBackup(tx *auditWriter, backup *wire.CompletedBackup) {
	now, previous := tx.time.Unix(), getBackupTime(tx, backup.Volume)
	if (backup.Volume == 0 || findVolume(tx, backup.Volume) != nil) && backup.Time > 0 && (backup.Time > previous || previous > now) {
		tx.Set(encodeIDKey(prefixBackupTime, backup.Volume), binary.BigEndian.AppendUint64(nil, uint64(min(backup.Time, now))))
	}
}

func (s *service) handleRecordBackup(ctx context.Context, peer rpc.Peer, backup *wire.CompletedBackup) (*wire.Empty, error) {
	if err := s.requireLevelEverywhere(ctx); err != nil {
		return nil, err
	}
	_, err := s.proposeSnapshotCommand(ctx, rpc.NoMutation, peer.Name, &wire.SnapshotCommand{Command: &wire.SnapshotCommand_RecordBackup{RecordBackup: backup}})
	return &wire.Empty{}, err
}
