package cluster

import (
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func checkNotHeld(infos ...*wire.SnapshotInfo) error {
	for _, info := range infos {
		if info.Hold != nil {
			return errcode.New(errcode.PermissionDenied, "snapshot %q is under the legal hold %q", info.Name, info.Hold.Reason)
		}
	}
	return nil
}

func encodeHoldApproverKey(holdID uint64, deviceKey []byte) []byte {
	return slices.Concat(encodeIDKey(prefixHoldApprover, holdID), deviceKey)
}

// applyPlaceHold records the volume's administrators, so that none can invite a second one to release the hold.
func applyPlaceHold(tx *auditWriter, request *wire.PlaceHoldRequest) (*wire.SnapshotInfo, error) {
	info, err := loadSnapshot(tx, request.Snapshot)
	switch {
	case err != nil || info.Hold != nil && info.Hold.Reason == request.Reason:
		return info, err
	case info.Hold != nil:
		return nil, errcode.New(errcode.Exists, "snapshot %q has the legal hold %q", info.Name, info.Hold.Reason)
	}
	volume := request.Snapshot.Volume
	info.Hold = &wire.LegalHold{Id: snapshotSequence.add(tx, 1), Reason: request.Reason, TimeNs: tx.time.UnixNano()}
	for _, stored := range listApprovals(tx, volume) {
		if approval, _ := chain.DecodeApproval(stored.signed); approval.GetRole() == wire.Role_ADMIN {
			tx.Set(encodeHoldApproverKey(info.Hold.Id, stored.deviceKey), []byte(approval.MemberName))
		}
	}
	info.Hold.PlacedBy, _ = getApproverName(tx, info.Hold)
	storeSnapshot(tx, volume, info)
	tx.recordSnapshot(wire.AuditEntry_PLACE_HOLD, volume, info)
	return info, nil
}

// getApproverName returns the caller's member name if the hold recorded its device, and else its certificate name.
func getApproverName(tx *auditWriter, hold *wire.LegalHold) (name string, isRecorded bool) {
	if member := tx.Get(encodeHoldApproverKey(hold.Id, decodePrincipal(tx.caller))); member != nil {
		return string(member), true
	}
	return tx.caller, false
}

// applyReleaseHold ignores a hold that does not exist, because the request may be a duplicate.
func applyReleaseHold(tx *auditWriter, request *wire.ReleaseHoldRequest) (*wire.SnapshotInfo, error) {
	info, err := loadSnapshot(tx, request.Snapshot)
	if err != nil || info.Hold == nil || info.Hold.Id != request.HoldId {
		return info, err
	}
	volume, hold := request.Snapshot.Volume, info.Hold
	switch name, isRecorded := getApproverName(tx, hold); {
	case request.IsMember && !isRecorded:
		return nil, errcode.New(errcode.PermissionDenied, "this device did not administer the volume when the legal hold %q was placed", hold.Reason)
	case hold.ReleaseApprovedBy == "":
		hold.ReleaseApprovedBy = name
		tx.recordSnapshot(wire.AuditEntry_APPROVE_RELEASE, volume, info)
	case hold.ReleaseApprovedBy != name:
		tx.recordSnapshot(wire.AuditEntry_RELEASE_HOLD, volume, info)
		for _, key := range listKeys(tx, encodeHoldApproverKey(hold.Id, nil)) {
			tx.Delete(key)
		}
		info.Hold = nil
	}
	storeSnapshot(tx, volume, info)
	return info, nil
}

func (s *service) handlePlaceHold(ctx context.Context, peer rpc.Peer, request *wire.PlaceHoldRequest) (*wire.SnapshotInfo, error) {
	if err := validateName("reason", request.Reason); err != nil {
		return nil, err
	}
	return s.proposeSnapshotCommand(ctx, peer.Name, &wire.SnapshotCommand{Command: &wire.SnapshotCommand_PlaceHold{PlaceHold: request}})
}

func (s *service) handleReleaseHold(ctx context.Context, peer rpc.Peer, request *wire.ReleaseHoldRequest) (*wire.SnapshotInfo, error) {
	request.IsMember = peer.IsMember
	return s.proposeSnapshotCommand(ctx, peer.Name, &wire.SnapshotCommand{Command: &wire.SnapshotCommand_ReleaseHold{ReleaseHold: request}})
}
