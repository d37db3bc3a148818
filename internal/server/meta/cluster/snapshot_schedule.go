package cluster

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// Limits on the schedules of one volume.
const (
	maxSchedules = 8
	// maxScheduledSnapshots leaves room below MaxSnapshots for those that are held or created by hand.
	maxScheduledSnapshots = MaxSnapshots / 2
	// minIntervalSeconds is also the delay before a failed creation is repeated.
	minIntervalSeconds = 60
)

// maxCheckedSchedules is the number of schedules that one tick checks for a wrong due time.
const maxCheckedSchedules = 64

func encodeScheduleKey(volume uint64, intervalSeconds uint32) []byte {
	return binary.BigEndian.AppendUint32(encodeIDKey(prefixSchedule, volume), intervalSeconds)
}

func encodeDueKey(schedule *wire.SnapshotSchedule) []byte {
	return append(encodeIDKey(prefixDueSchedule, uint64(schedule.DueTime)), encodeScheduleKey(schedule.Volume, schedule.IntervalSeconds)...)
}

func findSchedule(reader kv.Reader, volume uint64, intervalSeconds uint32) *wire.SnapshotSchedule {
	return wire.DecodeStored[wire.SnapshotSchedule](reader.Get(encodeScheduleKey(volume, intervalSeconds)))
}

func listSchedules(reader kv.Reader, volume uint64) (schedules []*wire.SnapshotSchedule) {
	scanPrefix(reader, encodeIDKey(prefixSchedule, volume), nil, func(_, value []byte) bool {
		schedules = append(schedules, wire.DecodeStored[wire.SnapshotSchedule](value))
		return true
	})
	return schedules
}

func deleteSchedule(tx kv.Writer, schedule *wire.SnapshotSchedule) {
	if stored := findSchedule(tx, schedule.Volume, schedule.IntervalSeconds); stored != nil {
		tx.Delete(encodeDueKey(stored))
		tx.Delete(encodeScheduleKey(stored.Volume, stored.IntervalSeconds))
	}
}

func storeSchedule(tx kv.Writer, schedule *wire.SnapshotSchedule, dueTime int64) {
	deleteSchedule(tx, schedule)
	schedule.DueTime = dueTime
	tx.Set(encodeScheduleKey(schedule.Volume, schedule.IntervalSeconds), wire.MustMarshal(schedule))
	tx.Set(encodeDueKey(schedule), wire.MustMarshal(schedule))
}

func applySetSchedule(tx *auditWriter, schedule *wire.SnapshotSchedule) error {
	volume, err := loadVolume(tx, schedule.Volume)
	if err != nil || findSchedule(tx, schedule.Volume, schedule.IntervalSeconds).GetKeepCount() == schedule.KeepCount {
		return err
	}
	scheduleCount, keepCount := 1, uint64(schedule.KeepCount)
	for _, other := range listSchedules(tx, schedule.Volume) {
		if other.IntervalSeconds != schedule.IntervalSeconds {
			scheduleCount, keepCount = scheduleCount+1, keepCount+uint64(other.KeepCount)
		}
	}
	switch {
	case schedule.KeepCount == 0:
		deleteSchedule(tx, schedule)
	case scheduleCount > maxSchedules || keepCount > maxScheduledSnapshots:
		return errcode.New(errcode.TooLarge, "volume %q would have %d schedules that keep %d snapshots, expected at most %d and %d",
			volume.Name, scheduleCount, keepCount, maxSchedules, maxScheduledSnapshots)
	default:
		storeSchedule(tx, schedule, tx.time.Unix())
	}
	tx.appendEntry(&wire.AuditEntry{Action: wire.AuditEntry_SCHEDULE_SNAPSHOTS, Volume: volume.Id, VolumeName: volume.Name, Schedule: schedule})
	return nil
}

// postponeSchedule keeps a schedule whose snapshot fails from delaying the others.
func postponeSchedule(tx *auditWriter, volume uint64, intervalSeconds uint32) {
	if schedule := findSchedule(tx, volume, intervalSeconds); schedule != nil {
		storeSchedule(tx, schedule, tx.time.Unix()+minIntervalSeconds)
	}
}

// getNextDueTime takes the phase from the volume's random ID, which spreads the schedules of many volumes over their interval.
func getNextDueTime(schedule *wire.SnapshotSchedule, after time.Time) int64 {
	now, interval := after.Unix(), int64(schedule.IntervalSeconds)
	return now + interval - (now+int64(schedule.Volume%uint64(interval)))%interval
}

// advanceSchedule follows a scheduled snapshot.
func advanceSchedule(tx *auditWriter, volume uint64, intervalSeconds uint32) {
	schedule := findSchedule(tx, volume, intervalSeconds)
	if schedule == nil {
		return
	}
	storeSchedule(tx, schedule, getNextDueTime(schedule, tx.time))
	expireSnapshots(tx, volume, intervalSeconds)
}

// expireSnapshots deletes the snapshots that a schedule no longer keeps.
func expireSnapshots(tx *auditWriter, volume uint64, intervalSeconds uint32) {
	schedule := findSchedule(tx, volume, intervalSeconds)
	if schedule == nil || needsPrivateEpochs(tx, findVolume(tx, volume).GetName()) { // A recovery may have lost a hold.
		return
	}

	var expendable []*wire.SnapshotInfo
	for _, info := range listSnapshots(tx, volume) {
		if info.IntervalSeconds == intervalSeconds && info.Hold == nil {
			expendable = append(expendable, info)
		}
	}
	expired := expendable[:max(0, len(expendable)-int(schedule.KeepCount))]
	if tx.serviceTime != 0 {
		expired = expired[:min(len(expired), countAgedSnapshots(expendable, schedule, tx.serviceTime))]
	}
	for _, info := range expired {
		unpublishSnapshot(tx, volume, info)
		if tx.serviceTime != 0 {
			tx.recordSnapshot(wire.AuditEntry_DELETE_SNAPSHOT, volume, info)
		}
	}
}

// countAgedSnapshots returns how many of infos, which are oldest first, have existed for KeepCount-1 intervals of
// service time. Only those expire, so the extra snapshots that wrong clocks cause do not displace others. One
// from below feature level 2 counts as one interval older than its successor.
func countAgedSnapshots(infos []*wire.SnapshotInfo, schedule *wire.SnapshotSchedule, now time.Duration) int {
	ageSeconds, interval := int64(0), int64(schedule.IntervalSeconds)
	for index, info := range slices.Backward(infos) {
		if ageSeconds += interval; info.ServiceTimeNs != 0 {
			ageSeconds = int64((now - time.Duration(info.ServiceTimeNs)) / time.Second)
		}
		if ageSeconds >= int64(schedule.KeepCount-1)*interval {
			return index + 1
		}
	}
	return 0
}

func validateInterval(schedule *wire.SnapshotSchedule) error {
	if schedule.IntervalSeconds < minIntervalSeconds || schedule.IntervalSeconds%60 != 0 {
		return errcode.New(errcode.InvalidArgument, "interval is %d s, expected a positive number of minutes", schedule.IntervalSeconds)
	}
	return nil
}

func (s *service) handleSetSnapshotSchedule(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, schedule *wire.SnapshotSchedule) (*wire.Empty, error) {
	if err := validateInterval(schedule); err != nil {
		return nil, err
	}
	command := &wire.SnapshotCommand{Command: &wire.SnapshotCommand_SetSchedule{SetSchedule: schedule}}
	return &wire.Empty{}, s.proposeRetentionCommand(ctx, origin, peer, schedule.Volume, &schedule.DeviceProof, command)
}

// scheduler finds the due schedules during one term.
type scheduler struct {
	*service
	// cursor is the key suffix at which the search for stalled schedules continues.
	cursor []byte
}

// listJobs returns a creation for each of the next schedules that are due. If there are none, it checks a few
// others for a due time that was set by a clock that ran ahead.
func (s *scheduler) listJobs(reader kv.Reader) (jobs []snapshotJob) {
	now := s.config.WallClock()
	reader.Scan([]byte{prefixDueSchedule}, encodeIDKey(prefixDueSchedule, uint64(now.Unix())+1), func(_, value []byte) bool {
		jobs = append(jobs, s.newCreationJob(wire.DecodeStored[wire.SnapshotSchedule](value), now))
		return len(jobs) < maxSnapshotJobs
	})
	if len(jobs) > 0 {
		return jobs
	}
	start, checkedCount := s.cursor, 0
	s.cursor = nil
	scanPrefix(reader, []byte{prefixSchedule}, start, func(suffix, value []byte) bool {
		if checkedCount++; checkedCount > maxCheckedSchedules || len(jobs) == maxSnapshotJobs {
			s.cursor = suffix
			return false
		}
		if schedule := wire.DecodeStored[wire.SnapshotSchedule](value); schedule.DueTime > now.Unix()+int64(schedule.IntervalSeconds)+minIntervalSeconds {
			jobs = append(jobs, s.newCreationJob(schedule, now))
		}
		return true
	})
	return jobs
}

// newCreationJob names the snapshot like "2027-01-08T120000Z-1h".
func (s *service) newCreationJob(schedule *wire.SnapshotSchedule, now time.Time) snapshotJob {
	interval := strings.Replace(strings.TrimSuffix((time.Duration(schedule.IntervalSeconds)*time.Second).String(), "0s"), "h0m", "h", 1)
	info := &wire.SnapshotInfo{Name: now.UTC().Format("2006-01-02T150405Z-") + interval, Token: rand.Uint64(), IntervalSeconds: schedule.IntervalSeconds}
	return func(ctx context.Context) error {
		_, err := s.createSnapshot(ctx, rpc.NoMutation, "", &wire.PendingSnapshot{Volume: schedule.Volume, Info: info})
		return err
	}
}
