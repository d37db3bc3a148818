package cluster

// An operator holds no key, so it erases no snapshot but those that it has created, as for an incremental backup.

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// proposeRetentionCommand clears proof, which is a field of command, because a reader of the log could use it again.
func (s *service) proposeRetentionCommand(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, volume uint64, proof *[]byte, command *wire.SnapshotCommand) error {
	if !peer.IsMember {
		if err := s.group.Read(ctx, func(kv.Reader) error { return nil }); err != nil {
			return err
		}
		if s.features.HasLevel(format.FeatureLevel3) {
			err := s.checkDeviceProof(volume, *proof)
			if command.IsByOperator = errcode.GetCode(err) == errcode.PermissionDenied; err != nil && !command.IsByOperator {
				return err
			}
		}
	}
	*proof = nil
	_, err := s.proposeSnapshotCommand(ctx, origin, peer.Name, command)
	return err
}

func checkOperatorCommand(tx *auditWriter, command *wire.SnapshotCommand) error {
	if reference := command.GetDelete(); reference != nil {
		if info := findSnapshot(tx, reference.Volume, reference.Name); info != nil && info.Id == reference.Id && info.CreatedBy != tx.caller {
			return errcode.New(errcode.PermissionDenied, "%q has not created snapshot %q, so deleting it needs the identity of an administrator of the volume", tx.caller, info.Name)
		}
	}
	if schedule := command.GetSetSchedule(); schedule != nil {
		keptCount := findSchedule(tx, schedule.Volume, schedule.IntervalSeconds).GetKeepCount()
		if keptCount == 0 && schedule.KeepCount > 0 { // A removed schedule has left its snapshots, which a new one would expire.
			for _, info := range listSnapshots(tx, schedule.Volume) {
				if info.IntervalSeconds == schedule.IntervalSeconds {
					keptCount++
				}
			}
		}
		if schedule.KeepCount < keptCount {
			return errcode.New(errcode.PermissionDenied, "keeping %d snapshots instead of %d needs the identity of an administrator of the volume", schedule.KeepCount, keptCount)
		}
	}
	return nil
}
