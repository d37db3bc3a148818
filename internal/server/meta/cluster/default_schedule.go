package cluster

import (
	"cmp"
	"context"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

func findDefaultSchedule(reader kv.Reader) *wire.SnapshotSchedule {
	return wire.DecodeStored[wire.SnapshotSchedule](reader.Get(encodeIDKey(prefixDefaultSchedule, 0)))
}

func applySetDefaultSchedule(tx *auditWriter, schedule *wire.SnapshotSchedule) {
	if schedule.KeepCount == 0 {
		tx.Delete(encodeIDKey(prefixDefaultSchedule, 0))
	} else {
		tx.Set(encodeIDKey(prefixDefaultSchedule, 0), wire.MustMarshal(schedule))
	}
	tx.appendEntry(&wire.AuditEntry{Action: wire.AuditEntry_SCHEDULE_SNAPSHOTS, Schedule: schedule})
}

// inheritDefaultSchedule follows the creation of volume. No snapshot is due at once, because it is empty.
func inheritDefaultSchedule(tx *auditWriter, volume *wire.Volume) {
	if schedule := findDefaultSchedule(tx); schedule != nil && !chain.IsGroupName(volume.Name) {
		schedule.Volume = volume.Id
		storeSchedule(tx, schedule, getNextDueTime(schedule, tx.time))
	}
}

func (s *service) handleSetDefaultSchedule(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, request *wire.SnapshotSchedule) (*wire.Empty, error) {
	if request.KeepCount > maxScheduledSnapshots {
		return nil, errcode.New(errcode.TooLarge, "the schedule keeps %d snapshots, expected at most %d", request.KeepCount, maxScheduledSnapshots)
	}
	if err := cmp.Or(validateInterval(request), s.requireLevelEverywhere(ctx)); err != nil {
		return nil, err
	}
	schedule := &wire.SnapshotSchedule{IntervalSeconds: request.IntervalSeconds, KeepCount: request.KeepCount}
	_, err := s.proposeSnapshotCommand(ctx, origin, peer.Name, &wire.SnapshotCommand{Command: &wire.SnapshotCommand_SetDefaultSchedule{SetDefaultSchedule: schedule}})
	return &wire.Empty{}, err
}
