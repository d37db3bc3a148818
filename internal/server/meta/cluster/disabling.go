package cluster

// A disabled device keeps its approvals, which only an administrator of each volume can remove, but has no role.

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// maxSearchedApprovals is the number of approvals and keyring records at which a page of FindMemberDevices ends.
const maxSearchedApprovals = 1 << 16

func encodeDisabledKey(deviceKey []byte) []byte {
	return append([]byte{prefixDisabledDevice}, deviceKey...)
}

func isDisabled(reader kv.Reader, deviceKey []byte) bool {
	return reader.Get(encodeDisabledKey(deviceKey)) != nil
}

func checkNotDisabled(reader kv.Reader, deviceKey []byte) error {
	if isDisabled(reader, deviceKey) {
		return errcode.New(errcode.PermissionDenied, "device %x is disabled; join with a new identity", deviceKey)
	}
	return nil
}

// isDisabledIn exempts the root key of the volume.
func isDisabledIn(reader kv.Reader, deviceKey []byte, volumeName string) bool {
	return isDisabled(reader, deviceKey) && !bytes.Equal(deviceKey, getRootKey(reader, findVolumeByName(reader, volumeName).GetId()))
}

// listOpenInvitations returns the open invitations of a member in all volumes.
func listOpenInvitations(reader kv.Reader, memberName string) (invitations []*wire.Invitation) {
	const volumeIDSize = 8
	nameHash := chain.Hash([]byte(memberName))
	scanPrefix(reader, []byte{prefixInvitation}, nil, func(suffix, value []byte) bool {
		if bytes.HasPrefix(suffix[volumeIDSize:], nameHash) {
			if invitation := wire.DecodeStored[wire.Invitation](value); !invitation.Closed {
				invitations = append(invitations, invitation)
			}
		}
		return true
	})
	return invitations
}

func applyDisableDevices(tx *auditWriter, request *wire.DisableDevicesRequest) {
	if request.IsWholePerson {
		for _, invitation := range listOpenInvitations(tx, request.MemberName) {
			closeInvitations(tx, invitation.Volume, request.MemberName, nil)
		}
	}
	var approvals []*wire.Approval
	for _, d := range request.Devices {
		approvals = append(approvals, &wire.Approval{MemberName: request.MemberName, DeviceName: d.Name, DeviceKey: d.Key})
	}
	// A stolen device may have enrolled others, even through one that is disabled already.
	isSelected := map[string]bool{}
	for _, d := range request.Devices {
		isSelected[string(d.Key)] = true
	}
	for _, enrolment := range listEnrolments(tx, request.MemberName) {
		isKept := slices.ContainsFunc(request.KeptDeviceKeys, func(key []byte) bool { return bytes.Equal(key, enrolment.DeviceKey) })
		if request.IsWholePerson || isSelected[string(enrolment.Signer)] && !isKept {
			approvals, isSelected[string(enrolment.DeviceKey)] = append(approvals, enrolment), true
		}
	}
	disableDevices(tx, approvals)
}

// disableDevices takes the key and the names of each device from its approval.
func disableDevices(tx *auditWriter, approvals []*wire.Approval) {
	change, isOwner := &wire.AccessChange{}, map[string]bool{}
	for _, d := range approvals {
		if isDisabled(tx, d.DeviceKey) {
			continue
		}
		tx.Set(encodeDisabledKey(d.DeviceKey), nil)
		tx.appendEntry(&wire.AuditEntry{Action: wire.AuditEntry_DISABLE_DEVICE, MemberName: d.MemberName, DeviceName: d.DeviceName, DeviceKey: d.DeviceKey})
		beginExposure(tx, d.DeviceKey)
		principal := rpc.NewMemberPeer(d.DeviceKey).Name
		change.Devices, isOwner[principal] = append(change.Devices, principal), true
	}
	if len(change.Devices) > 0 {
		appendAccessChange(tx, change)
		applyEndSessions(tx, listOwnedSessions(tx, isOwner))
	}
}

// requireLevelEverywhere precedes a command that can add AccessChange.Devices, which the gate of an older storage server ignores.
func (s *service) requireLevelEverywhere(ctx context.Context) error {
	placementMap, err := s.readPlacement(ctx)
	if err == nil && placementMap.FeatureLevel < format.FeatureLevel3 {
		return errcode.New(errcode.UnsupportedVersion, "the request needs feature level %d, but the cluster is at level %d; upgrade every server", format.FeatureLevel3, placementMap.FeatureLevel)
	}
	return err
}

func (s *service) handleDisableDevices(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, request *wire.DisableDevicesRequest) (*wire.Empty, error) {
	if err := chain.ValidateName("member name", request.MemberName); err != nil {
		return nil, err
	}
	if count := max(len(request.Devices), len(request.KeptDeviceKeys)); count > wire.MaxMembersPerRequest {
		return nil, errcode.New(errcode.TooLarge, "request has %d devices, limit %d", count, wire.MaxMembersPerRequest)
	}
	for _, d := range request.Devices {
		if len(d.GetKey()) != ed25519.PublicKeySize || len(d.Name) > chain.MaxNameSize {
			return nil, errcode.New(errcode.InvalidArgument, "device has a key of %d bytes and a name of %d, expected %d and at most %d",
				len(d.GetKey()), len(d.GetName()), ed25519.PublicKeySize, chain.MaxNameSize)
		}
	}
	if err := s.requireLevelEverywhere(ctx); err != nil {
		return nil, err
	}
	err := s.group.ReadLocal(func(reader kv.Reader) error {
		isForeign := func(d *wire.FindMemberDevicesResponse_Device) bool {
			return getPersonName(reader, d.Key) != request.MemberName
		}
		if peer.IsMember && (request.IsWholePerson || slices.ContainsFunc(request.Devices, isForeign)) {
			return errcode.New(errcode.PermissionDenied, "a person can disable only their own enrolled devices, one at a time")
		}
		return checkOwnPerson(reader, peer, request.MemberName)
	})
	if err != nil {
		return nil, err
	}
	if err := s.proposeAccessChange(ctx, origin, peer, &wire.MemberCommand{DisableDevices: request}); err != nil {
		return nil, err
	}
	if err := s.finishExposures(ctx); err != nil {
		return nil, err
	}
	return &wire.Empty{}, s.enforceAccessLog(ctx)
}

// findOtherMemberName searches the first volumes of a device that is not enrolled. An administrator can approve anyone's key under any name.
func findOtherMemberName(reader kv.Reader, approval *wire.Approval) (otherName string) {
	if name := getPersonName(reader, approval.DeviceKey); name == approval.MemberName {
		return ""
	} else if name != "" {
		return name
	}
	const maxVolumeCount = 64
	volumeCount := 0
	scanPrefix(reader, encodeRoleKey(approval.DeviceKey, ""), nil, func(name, _ []byte) bool {
		if other := findApproval(reader, findVolumeByName(reader, string(name)).GetId(), approval.DeviceKey); other.GetMemberName() != approval.MemberName {
			otherName = other.GetMemberName()
		}
		volumeCount++
		return otherName == "" && volumeCount < maxVolumeCount
	})
	return otherName
}

// handleFindMemberDevices reads every approval, because those of earlier releases have no index by name. A member gets
// only its own enrolled devices.
func (s *service) handleFindMemberDevices(ctx context.Context, peer rpc.Peer, request *wire.FindMemberDevicesRequest) (*wire.FindMemberDevicesResponse, error) {
	if err := validateToken("page_token", request.PageToken); err != nil {
		return nil, err
	}
	if err := chain.ValidateName("member name", request.MemberName); err != nil {
		return nil, err
	}
	if len(request.SignerKeys) > wire.MaxMembersPerRequest {
		return nil, errcode.New(errcode.TooLarge, "request has %d signer_keys, limit %d", len(request.SignerKeys), wire.MaxMembersPerRequest)
	}
	response := &wire.FindMemberDevicesResponse{}
	return response, s.group.Read(ctx, func(reader kv.Reader) error {
		if err := checkOwnPerson(reader, peer, request.MemberName); err != nil {
			return err
		}
		if len(request.SignerKeys) > 0 {
			return findApprovedDevices(reader, peer, request, response)
		}
		if len(request.PageToken) == 0 {
			response.HasInvitations = !peer.IsMember && len(listOpenInvitations(reader, request.MemberName)) > 0
			response.IsClusterAdministrator = reader.Get(encodeAdministratorKey(request.MemberName)) != nil &&
				!slices.Contains(readRevokedAdministrators(reader), request.MemberName)
		}
		isListed := map[string]bool{}
		addDevice := func(approval *wire.Approval) {
			if key := string(approval.DeviceKey) + approval.DeviceName; !isListed[key] {
				isListed[key] = true
				response.Devices = append(response.Devices, &wire.FindMemberDevicesResponse_Device{
					Key: approval.DeviceKey, Name: approval.DeviceName, RecipientHash: approval.RecipientHash,
					IsDisabled: isDisabled(reader, approval.DeviceKey), OtherMemberName: findOtherMemberName(reader, approval),
				})
			}
		}
		for _, enrolment := range listEnrolments(reader, request.MemberName) {
			addDevice(enrolment)
		}
		if peer.IsMember {
			return nil
		}
		name := []byte(request.MemberName)
		scanApprovalPage(reader, request, response, new(int), func(uint64) bool { return false }, func(signed []byte) {
			if bytes.Contains(signed, name) {
				if approval, _ := chain.DecodeApproval(signed); approval.GetMemberName() == request.MemberName && !approval.IsGroup {
					addDevice(approval)
				}
			}
		})
		return nil
	})
}

// scanApprovalPage visits one page of the approvals of all volumes, and sets the token of the next. visit can add
// its own reads to searchedCount. No page starts or ends inside a hidden volume, because its token would reveal a device key.
func scanApprovalPage(reader kv.Reader, request *wire.FindMemberDevicesRequest, response *wire.FindMemberDevicesResponse, searchedCount *int, isHidden func(volume uint64) bool, visit func(signed []byte)) {
	const volumeIDSize = 8
	truncateToken := func(token []byte) []byte {
		if len(token) > volumeIDSize && isHidden(binary.BigEndian.Uint64(token)) {
			return token[:volumeIDSize]
		}
		return token
	}
	var previousToken []byte
	scanPrefix(reader, []byte{prefixApproval}, truncateToken(request.PageToken), func(suffix, signed []byte) bool {
		token := truncateToken(suffix)
		*searchedCount++
		if (*searchedCount > maxSearchedApprovals || len(response.Devices) >= maxPageVolumes) && !bytes.Equal(token, previousToken) {
			response.NextPageToken = bytes.Clone(token)
			return false
		}
		previousToken = append(previousToken[:0], token...)
		visit(signed)
		return true
	})
}

// listDelegations returns the approvals of the present and former administrators of a volume.
func listDelegations(reader kv.Reader, volume *wire.Volume) []*wire.Approval {
	var records []*wire.KeyringRecord
	scanPrefix(reader, encodeIDKey(prefixKeyringRecord, volume.GetId()), nil, func(_, signed []byte) bool {
		if record, _ := chain.DecodeRecord(signed); len(record.GetDelegations()) > 0 {
			records = append(records, record)
		}
		return true
	})
	return chain.DecodeDelegations(volume, records)
}

// findApprovedDevices leaves out enrolled devices, because a signer cannot have chosen their keys. A member can ask about the
// devices of its own person, and gets only a count for the volumes that it does not administer.
func findApprovedDevices(reader kv.Reader, peer rpc.Peer, request *wire.FindMemberDevicesRequest, response *wire.FindMemberDevicesResponse) error {
	isAdministered := map[uint64]bool{}
	isHidden := func(volume uint64) bool {
		if _, isCached := isAdministered[volume]; peer.IsMember && !isCached {
			isAdministered[volume] = getEffectiveRole(reader, decodePrincipal(peer.Name), findVolume(reader, volume).GetName()) == wire.Role_ADMIN
		}
		return peer.IsMember && !isAdministered[volume]
	}
	if peer.IsMember {
		if slices.ContainsFunc(request.SignerKeys, func(key []byte) bool { return getPersonName(reader, key) != request.MemberName }) {
			return errcode.New(errcode.PermissionDenied, "signer_keys has a device that is not enrolled as %q", request.MemberName)
		}
	}
	isSigner, isListed, delegatesByVolume := map[string]bool{}, map[string]bool{}, map[uint64]map[string]bool{}
	for _, key := range request.SignerKeys {
		isSigner[string(key)] = true
	}
	searchedCount := 0
	scanApprovalPage(reader, request, response, &searchedCount, isHidden, func(signed []byte) {
		approval := storedApproval{signed: signed}.decode()
		key, signer := approval.GetDeviceKey(), approval.GetSigner()
		isIndependent := func(key []byte) bool {
			return getPersonName(reader, key) != "" || bytes.Equal(key, getRootKey(reader, approval.VolumeId))
		}
		if approval == nil || approval.IsGroup || approval.IsPerson || isDisabled(reader, key) || isIndependent(key) {
			return
		}
		isDelegate, isCached := delegatesByVolume[approval.VolumeId]
		if !isCached {
			volume := findVolume(reader, approval.VolumeId)
			isDelegate = chain.FindDelegates(listDelegations(reader, volume), isSigner, isIndependent)
			delegatesByVolume[approval.VolumeId] = isDelegate
			searchedCount += int(volume.GetKeyEpoch())
		}
		if !isSigner[string(signer)] && !isDelegate[string(signer)] && !isDelegate[string(key)] {
			return
		}
		if isHidden(approval.VolumeId) {
			response.HiddenApprovalCount++
		} else if !isListed[string(key)] {
			isListed[string(key)] = true
			response.Devices = append(response.Devices, &wire.FindMemberDevicesResponse_Device{
				Key: key, Name: approval.DeviceName, RecipientHash: approval.RecipientHash,
				OtherMemberName: approval.MemberName, VolumeName: findVolume(reader, approval.VolumeId).GetName(),
			})
		}
	})
	return nil
}
