package cluster

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func applyStageGrants(tx *auditWriter, request *wire.StageGrantsRequest) error {
	volume, err := loadVolumeAt(tx, request.Volume, request.KeyEpoch, tx.hasFeatureLevel2())
	if err != nil {
		return err
	}
	if len(request.KeyCommitment) != sha256.Size || bytes.Equal(request.KeyCommitment, volume.KeyCommitment) {
		return errcode.New(errcode.InvalidArgument, "key_commitment has %d bytes, expected the %d of a new key", len(request.KeyCommitment), sha256.Size)
	}
	if err := checkRenewable(tx, volume); request.IsRenewal && err != nil {
		return err
	}
	for _, staged := range request.Grants {
		setCopy(tx, encodeGrantKey(volume.Id, request.KeyCommitment, staged.DeviceKey), staged.Grant)
	}
	return nil
}

func (s *service) handleStageGrants(ctx context.Context, peer rpc.Peer, request *wire.StageGrantsRequest) (*wire.Empty, error) {
	if len(request.Grants) > wire.MaxMembersPerRequest {
		return nil, errcode.New(errcode.TooLarge, "request has %d grants, limit %d", len(request.Grants), wire.MaxMembersPerRequest)
	}
	for _, staged := range request.Grants {
		if len(staged.DeviceKey) != ed25519.PublicKeySize || len(staged.Grant) == 0 || len(staged.Grant) > maxKeyTextSize {
			return nil, errcode.New(errcode.InvalidArgument, "grant has %d bytes and a device key of %d, expected 1 to %d and %d",
				len(staged.Grant), len(staged.DeviceKey), maxKeyTextSize, ed25519.PublicKeySize)
		}
	}
	if request.IsRenewal {
		if err := s.features.RequireLevel(ctx, format.FeatureLevel3); err != nil {
			return nil, err
		}
	}
	return &wire.Empty{}, s.proposeMemberCommand(ctx, rpc.NoMutation, peer, &wire.MemberCommand{StageGrants: request})
}

// epochChange is a decoded wire.StartEpochRequest.
type epochChange struct {
	record *wire.KeyringRecord
	// approvals maps the key of each affected device to its new signed approval, or to nil.
	approvals map[string][]byte
}

func parseEpochChange(request *wire.StartEpochRequest) (*epochChange, error) {
	record, err := chain.DecodeRecord(request.Record)
	if err != nil {
		return nil, errcode.New(errcode.InvalidArgument, "%v", err)
	}
	if size := request.SizeVT(); size > MaxVolumeSize {
		return nil, errcode.New(errcode.TooLarge, "the change of members has %d bytes, limit %d", size, MaxVolumeSize)
	}
	if record.VolumeId != request.Volume || len(record.KeyCommitment) != sha256.Size {
		return nil, errcode.New(errcode.InvalidArgument, "keyring record has volume %016x and a commitment of %d bytes, expected %016x and %d",
			record.VolumeId, len(record.KeyCommitment), request.Volume, sha256.Size)
	}
	change := &epochChange{record: record, approvals: map[string][]byte{}}
	for _, signed := range request.Approvals {
		approval, err := parseApproval(request.Volume, signed)
		if err != nil {
			return nil, err
		}
		change.approvals[string(approval.DeviceKey)] = signed
	}
	for _, deviceKey := range request.RemovedDevices {
		change.approvals[string(deviceKey)] = nil
	}
	return change, nil
}

// applyStartEpoch takes time in proportion to the volume's devices.
func applyStartEpoch(tx *auditWriter, request *wire.StartEpochRequest) error {
	change, err := parseEpochChange(request)
	if err != nil {
		return err
	}
	record := change.record
	if bytes.Equal(tx.Get(encodeRecordKey(request.Volume, record.Epoch)), request.Record) {
		return nil
	}
	volume, err := loadVolumeAt(tx, request.Volume, record.Epoch-1, tx.hasFeatureLevel2())
	if err != nil {
		return err
	}
	isRenewal := len(request.RenewerProof) > 0
	if isRenewal {
		err = checkRenewal(tx, volume, request, record)
	} else {
		err = checkSigner(tx, volume, record.Signer)
	}
	if err != nil {
		return err
	}
	if !bytes.Equal(record.PreviousHash, chain.Hash(tx.Get(encodeRecordKey(volume.Id, volume.KeyEpoch)))) {
		return errcode.New(errcode.InvalidArgument, "keyring record %d does not continue the hash chain of volume %q", record.Epoch, volume.Name)
	}
	isUnconfirmed := needsPrivateEpochs(tx, volume.Name)
	if request.IsPrivate && tx.hasFeatureLevel2() && !isUnconfirmed {
		return errcode.New(errcode.Conflict, "is_private is set, but the members of volume %q are confirmed", volume.Name)
	}
	if isUnconfirmed && !request.IsPrivate {
		return errcode.New(errcode.Conflict, "force-rejoin may have lost revocations in volume %q, so its devices get no key until 'blindfs backup confirm'; upgrade this client", volume.Name)
	}

	var affectedKeys, remaining [][]byte
	isNeeded := map[string]bool{} // by grant key
	for _, stored := range listApprovals(tx, volume.Id) {
		if signed, isAffected := change.approvals[string(stored.deviceKey)]; isAffected {
			stored.signed, affectedKeys = signed, append(affectedKeys, stored.deviceKey)
		}
		if stored.signed != nil && !isRenewal && isDisabledIn(tx, stored.deviceKey, volume.Name) {
			return errcode.New(errcode.Conflict, "device %x of volume %q is disabled, so the next key epoch must remove it; upgrade this client", stored.deviceKey, volume.Name)
		}
		if stored.signed != nil {
			remaining = append(remaining, stored.signed)
			isNeeded[string(encodeGrantKey(volume.Id, record.KeyCommitment, stored.deviceKey))] = true
		}
	}
	// The obsolete grants are those of the old epoch, and of changes that were never completed.
	var obsoleteKeys [][]byte
	missingCount := len(isNeeded)
	for _, key := range listKeys(tx, encodeIDKey(prefixGrant, volume.Id)) {
		if isNeeded[string(key)] {
			missingCount--
		} else {
			obsoleteKeys = append(obsoleteKeys, key)
		}
	}
	if missingCount > 0 || !bytes.Equal(chain.HashMembers(remaining), record.MemberHash) {
		return errcode.New(errcode.Conflict, "the members of volume %q have changed; %d of %d devices have no grant", volume.Name, missingCount, len(remaining))
	}

	retainGrants(tx, volume, record, isRenewal)
	for _, key := range obsoleteKeys {
		tx.Delete(key)
	}
	if isUnconfirmed {
		retireEpochs(tx, volume.Id, volume.KeyEpoch)
	}
	volume.KeyEpoch, volume.KeyCommitment, volume.Delegations = record.Epoch, record.KeyCommitment, nil
	storeVolume(tx, volume)
	setCopy(tx, encodeRecordKey(volume.Id, record.Epoch), request.Record)
	entry := &wire.AccessChange{Volume: volume.Id, KeyEpoch: record.Epoch}
	for _, deviceKey := range affectedKeys {
		entry.Principals = append(entry.Principals, rpc.NewMemberPeer(deviceKey).Name)
		signed := change.approvals[string(deviceKey)]
		if approval, _ := chain.DecodeApproval(signed); approval != nil {
			storeApproval(tx, volume, approval, signed)
		} else {
			tx.Delete(encodeApprovalKey(volume.Id, deviceKey))
			tx.Delete(encodeRoleKey(deviceKey, volume.Name))
		}
	}
	appendAccessChange(tx, entry)
	if tx.hasFeatureLevel2() && len(affectedKeys) > 0 {
		deleteLapsedApprovals(tx, volume.Id)
		if len(request.RemovedDevices) > 0 {
			tx.Set(encodePendingRemovalKey(volume.Id, record.Epoch), wire.MustMarshal(entry))
		}
	}
	return nil
}

func (s *service) handleStartEpoch(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, request *wire.StartEpochRequest) (*wire.Empty, error) {
	change, err := parseEpochChange(request)
	if err != nil {
		return nil, err
	}
	if !chain.IsSignedBy(chain.KindRecord, request.Record, change.record.Signer) {
		return nil, errcode.New(errcode.InvalidArgument, "the signature on keyring record %d is invalid", change.record.Epoch)
	}
	if change.record.IsRenewal || len(request.RenewerProof) > 0 {
		return &wire.Empty{}, s.proposeRenewal(ctx, origin, peer, request)
	}
	if err := s.proposeAccessChange(ctx, origin, peer, &wire.MemberCommand{StartEpoch: request}); err != nil {
		return nil, err
	}
	// This outlasts the request, whose client may not repeat it.
	if err := s.finishRemoval(context.WithoutCancel(ctx), request.Volume, change.record.Epoch); err != nil {
		return nil, err
	}
	return &wire.Empty{}, s.awaitShardFences(ctx)
}
