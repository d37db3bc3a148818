package cluster

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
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

func validateGrant(deviceKey, grant []byte) error {
	if len(deviceKey) != ed25519.PublicKeySize || len(grant) == 0 || len(grant) > maxKeyTextSize {
		return errcode.New(errcode.InvalidArgument, "grant has %d bytes and a device key of %d, expected 1 to %d and %d", len(grant), len(deviceKey), maxKeyTextSize, ed25519.PublicKeySize)
	}
	return nil
}

func (s *service) handleStageGrants(ctx context.Context, peer rpc.Peer, request *wire.StageGrantsRequest) (*wire.Empty, error) {
	if len(request.Grants) > wire.MaxMembersPerRequest {
		return nil, errcode.New(errcode.TooLarge, "request has %d grants, limit %d", len(request.Grants), wire.MaxMembersPerRequest)
	}
	for _, staged := range request.Grants {
		if err := validateGrant(staged.DeviceKey, staged.Grant); err != nil {
			return nil, err
		}
	}
	if request.IsRenewal {
		if err := s.features.RequireLevel(ctx, format.FeatureLevel3); err != nil {
			return nil, err
		}
		_ = s.renewalLeases.acquireLease(request.Volume, request.KeyEpoch, peer.Name) // A renewer that has come this far goes on.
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

	next := proto.CloneOf(volume)
	next.KeyEpoch, next.KeyCommitment, next.Delegations = record.Epoch, record.KeyCommitment, nil
	if !isRenewal && (request.ChangesWalls || len(volume.DeniedNames) > 0) {
		next.DeniedNames = record.DeniedNames
	}
	members, err := change.listNextMembers(tx, next, isRenewal)
	if err != nil {
		return err
	}
	obsoleteKeys, err := members.checkGrants(tx, next, record)
	if err != nil {
		return err
	}

	entry := &wire.AccessChange{Volume: volume.Id, KeyEpoch: record.Epoch, Principals: members.listChangedPrincipals(tx, volume, next)}
	retainGrants(tx, volume, record, isRenewal)
	for _, key := range obsoleteKeys {
		tx.Delete(key)
	}
	if isUnconfirmed {
		retireEpochs(tx, volume.Id, volume.KeyEpoch)
	}
	if !isRenewal {
		finishReview(tx, volume.Name, record)
	}
	storeVolume(tx, next)
	setCopy(tx, encodeRecordKey(volume.Id, record.Epoch), request.Record)
	for _, group := range members.groups {
		storeRole(tx, next, group)
	}
	for _, previous := range members.affected {
		deviceKey := previous.DeviceKey
		if signed := change.approvals[string(deviceKey)]; signed != nil {
			storeApproval(tx, next, storedApproval{signed: signed}.decode(), signed)
			continue
		}
		tx.Delete(encodeApprovalKey(volume.Id, deviceKey))
		tx.Delete(encodeRoleKey(deviceKey, volume.Name))
		if len(volume.GroupKey) > 0 && !isDisabled(tx, deviceKey) { // Disabling has done both.
			entry.Devices = append(entry.Devices, rpc.NewMemberPeer(deviceKey).Name)
			beginExposure(tx, volume.GroupKey)
		}
	}
	appendAccessChange(tx, entry)
	if tx.hasFeatureLevel2() && len(entry.Principals) > 0 {
		deleteLapsedApprovals(tx, volume.Id)
		if len(request.RemovedDevices) > 0 || request.ChangesWalls {
			tx.Set(encodePendingRemovalKey(volume.Id, record.Epoch), wire.MustMarshal(entry))
		}
	}
	return nil
}

// nextMembers describes the members of a volume's next epoch.
type nextMembers struct {
	// signed has their approvals, and groups those of the groups among them.
	signed [][]byte
	groups []*wire.Approval
	// affected has the current approvals that are replaced or removed.
	affected []*wire.Approval
	// needsGrant is keyed by encodeGrantKey.
	needsGrant map[string]bool
}

func (c *epochChange) listNextMembers(reader kv.Reader, next *wire.Volume, isRenewal bool) (*nextMembers, error) {
	members := &nextMembers{needsGrant: map[string]bool{}}
	for _, stored := range listApprovals(reader, next.Id) {
		previous := stored.decode()
		if signed, isAffected := c.approvals[string(stored.deviceKey)]; isAffected {
			stored.signed, members.affected = signed, append(members.affected, previous)
		}
		if stored.signed == nil {
			continue
		}
		approval, grantees := stored.decode(), [][]byte{stored.deviceKey}
		switch {
		case approval.IsGroup != previous.IsGroup:
			return nil, errcode.New(errcode.InvalidArgument, "the new approval of %q changes is_group", approval.MemberName)
		case isDenied(next, approval.MemberName), !isRenewal && isDisabledIn(reader, stored.deviceKey, next.Name):
			return nil, errcode.New(errcode.Conflict, "device %x of volume %q is disabled or denied, so the next key epoch must remove it; upgrade this client", stored.deviceKey, next.Name)
		case approval.IsGroup:
			expanded, err := listExpandedDevices(reader, next, approval)
			if err != nil {
				return nil, err
			}
			members.groups, grantees = append(members.groups, approval), append(grantees, expanded...)
		}
		members.signed = append(members.signed, stored.signed)
		for _, key := range grantees {
			members.needsGrant[string(encodeGrantKey(next.Id, next.KeyCommitment, key))] = true
		}
	}
	return members, nil
}

// checkGrants returns the obsolete grants, which are those of the old epoch, and of changes that were never completed.
func (m *nextMembers) checkGrants(reader kv.Reader, next *wire.Volume, record *wire.KeyringRecord) (obsoleteKeys [][]byte, err error) {
	missingCount, nextPrefix := len(m.needsGrant), encodeGrantKey(next.Id, next.KeyCommitment, nil)
	for _, key := range listKeys(reader, encodeIDKey(prefixGrant, next.Id)) {
		switch {
		case m.needsGrant[string(key)]:
			missingCount--
		case len(m.groups) > 0 && bytes.HasPrefix(key, nextPrefix): // The member hash does not cover the devices of groups.
			return nil, errcode.New(errcode.Conflict, "device %x has lost its access to volume %q since its grant was staged", key[len(nextPrefix):], next.Name)
		default:
			obsoleteKeys = append(obsoleteKeys, key)
		}
	}
	if missingCount > 0 || !bytes.Equal(chain.HashMembers(m.signed), record.MemberHash) {
		return nil, errcode.New(errcode.Conflict, "the members of volume %q have changed; %d of %d devices have no grant", next.Name, missingCount, len(m.needsGrant))
	}
	return obsoleteKeys, nil
}

// listChangedPrincipals returns the certificate names whose role can be lower in next than in current.
func (m *nextMembers) listChangedPrincipals(reader kv.Reader, current, next *wire.Volume) (principals []string) {
	for _, approval := range m.affected {
		principals = append(principals, listPrincipals(reader, approval)...)
	}
	if slices.Equal(current.DeniedNames, next.DeniedNames) {
		return principals
	}
	for _, group := range m.groups {
		for _, device := range listGroupDevices(reader, findGroup(reader, group)) {
			if isDenied(next, device.MemberName) && !isDenied(current, device.MemberName) {
				principals = append(principals, rpc.NewMemberPeer(device.DeviceKey).Name)
			}
		}
	}
	return principals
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
	if request.ChangesWalls || slices.ContainsFunc(request.Approvals, func(signed []byte) bool { return storedApproval{signed: signed}.decode().IsGroup }) {
		if err := s.requireLevelEverywhere(ctx); err != nil {
			return nil, err
		}
	}
	if err := s.proposeAccessChange(ctx, origin, peer, &wire.MemberCommand{StartEpoch: request}); err != nil {
		return nil, err
	}
	if len(change.record.GroupPublicKey) > 0 {
		if err := s.finishExposures(ctx); err != nil {
			return nil, err
		}
	}
	// This outlasts the request, whose client may not repeat it.
	if err := s.finishRemoval(context.WithoutCancel(ctx), request.Volume, change.record.Epoch); err != nil {
		return nil, err
	}
	return &wire.Empty{}, s.awaitShardFences(ctx)
}
