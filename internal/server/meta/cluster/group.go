package cluster

// A volume's key is wrapped to a group's newest key. If a device without access holds that key, the group is expanded
// instead: its grant is withheld, and each of its devices with access gets one.

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// findGroup returns nil if the cluster lacks the group that approval names, as after the restore of a volume.
func findGroup(reader kv.Reader, approval *wire.Approval) *wire.Volume {
	if group := findVolumeByName(reader, approval.MemberName); approval.IsGroup && bytes.Equal(group.GetGroupKey(), approval.DeviceKey) {
		return group
	}
	return nil
}

// listGroupDevices returns the approvals in group, which may be nil.
func listGroupDevices(reader kv.Reader, group *wire.Volume) (devices []*wire.Approval) {
	if group != nil {
		for _, stored := range listApprovals(reader, group.Id) {
			devices = append(devices, stored.decode())
		}
	}
	return devices
}

// listPrincipals returns the certificate names that get a role by approval.
func listPrincipals(reader kv.Reader, approval *wire.Approval) (principals []string) {
	if !approval.IsGroup {
		return []string{rpc.NewMemberPeer(approval.DeviceKey).Name}
	}
	for _, device := range listGroupDevices(reader, findGroup(reader, approval)) {
		principals = append(principals, rpc.NewMemberPeer(device.DeviceKey).Name)
	}
	return principals
}

// getGrantableEpoch returns the epoch of group to which the key of volume may be wrapped, or 0 for none.
func getGrantableEpoch(reader kv.Reader, volume, group *wire.Volume) uint32 {
	if group == nil || len(volume.DeniedNames) > 0 || needsPrivateEpochs(reader, volume.Name) || getLowestKeyEpoch(reader, group) > group.KeyEpoch {
		return 0
	}
	return group.KeyEpoch
}

func newGroupGrantError(volume *wire.Volume, approval *wire.Approval) error {
	return errcode.New(errcode.Conflict, "the key of %q or the walls of volume %q have changed", approval.MemberName, volume.Name)
}

// listExpandedDevices checks the staged grant of a group in the next epoch of volume, and returns the devices that
// need their own.
func listExpandedDevices(reader kv.Reader, next *wire.Volume, approval *wire.Approval) (deviceKeys [][]byte, err error) {
	group := findGroup(reader, approval)
	epoch := getGrantableEpoch(reader, next, group)
	if chain.GetGroupEpoch(reader.Get(encodeGrantKey(next.Id, next.KeyCommitment, approval.DeviceKey))) != epoch {
		return nil, newGroupGrantError(next, approval)
	}
	if epoch != 0 || group == nil || isSuspended(reader, group.Name) || needsPrivateEpochs(reader, next.Name) {
		return nil, nil
	}
	for _, device := range listGroupDevices(reader, group) {
		if !isDisabledIn(reader, device.DeviceKey, group.Name) && !isDenied(next, device.MemberName) {
			deviceKeys = append(deviceKeys, device.DeviceKey)
		}
	}
	return deviceKeys, nil
}

// storeRole follows the storing of the approval's grant in the current epoch.
func storeRole(tx kv.Writer, volume *wire.Volume, approval *wire.Approval) {
	value := append([]byte{byte(approval.Role)}, volume.GroupKey...)
	if approval.IsGroup && chain.GetGroupEpoch(tx.Get(encodeGrantKey(volume.Id, volume.KeyCommitment, approval.DeviceKey))) == 0 {
		value = append(value, expandedMarker)
	}
	tx.Set(encodeRoleKey(approval.DeviceKey, volume.Name), value)
}

func isExpandedRole(value []byte) bool { return len(value) == 2 }

// checkSignersNotDenied keeps a person who is denied in one of a group's volumes from giving other names access to it.
// group may be an ordinary volume. Every volume with a denied name has an expanded role.
func checkSignersNotDenied(reader kv.Reader, group *wire.Volume, devices []device, isOwnPerson bool) (err error) {
	if len(group.GroupKey) == 0 || isOwnPerson {
		return nil
	}
	var signerNames []string
	for _, d := range devices {
		signerName := findApproval(reader, group.Id, d.Signer).GetMemberName()
		if findApproval(reader, group.Id, d.DeviceKey) == nil && !slices.Contains(signerNames, signerName) {
			signerNames = append(signerNames, signerName)
		}
	}
	if len(signerNames) == 0 {
		return nil
	}
	visitRoleNames(reader, [][]byte{group.GroupKey}, "", isExpandedRole, func(volumeName string) bool {
		for _, signerName := range signerNames {
			if slices.Contains(findVolumeByName(reader, volumeName).GetDeniedNames(), signerName) {
				err = errcode.New(errcode.PermissionDenied, "%q is denied in volume %q, so another administrator of %q must add people", signerName, volumeName, group.Name)
			}
		}
		return err == nil
	})
	return err
}

// handleListMissingGrants names to a member only its own keyrings, and the volumes of its own groups.
func (s *service) handleListMissingGrants(ctx context.Context, peer rpc.Peer, request *wire.ListMissingGrantsRequest) (*wire.ListMissingGrantsResponse, error) {
	if len(request.DeviceKey) != ed25519.PublicKeySize || len(request.ApprovedDeviceKey)%ed25519.PublicKeySize != 0 ||
		len(request.ApprovedDeviceKey) > ed25519.PublicKeySize || len(request.After) > MaxNameSize {
		return nil, errcode.New(errcode.InvalidArgument, "device keys must have %d bytes, and after at most %d", ed25519.PublicKeySize, MaxNameSize)
	}
	response, callerKey, hasLevel4 := &wire.ListMissingGrantsResponse{}, decodePrincipal(peer.Name), s.features.HasLevel(format.FeatureLevel4)
	addVolume := func(reader kv.Reader, volume *wire.Volume, holder []byte) {
		response.Volumes = append(response.Volumes, &wire.ListMissingGrantsResponse_Volume{Name: volume.Name, Approval: reader.Get(encodeApprovalKey(volume.Id, holder))})
	}
	return response, s.group.Read(ctx, func(reader kv.Reader) error {
		if approvedKey := request.ApprovedDeviceKey; len(approvedKey) > 0 {
			if peer.IsMember && !bytes.Equal(callerKey, approvedKey) {
				return errcode.New(errcode.PermissionDenied, "approved_device_key is not that of this device")
			}
			visitRoleNames(reader, [][]byte{approvedKey}, request.After, acceptAnyRole, func(name string) bool {
				if getStoredRole(reader, request.DeviceKey, name) != wire.Role_NONE {
					return true
				}
				volume := findVolumeByName(reader, name)
				if approval := findApproval(reader, volume.Id, approvedKey); approval.GetIsPerson() || hasLevel4 && approval.GetRole() == wire.Role_ADMIN {
					addVolume(reader, volume, approvedKey)
				}
				return len(response.Volumes) < maxPageVolumes
			})
			return nil
		}
		groups := listDeviceGroups(reader, request.DeviceKey)
		groups = slices.DeleteFunc(groups, func(group deviceGroup) bool {
			return len(request.GroupKey) > 0 && !bytes.Equal(group.key, request.GroupKey) || peer.IsMember && getRole(reader, callerKey, group.name) == wire.Role_NONE
		})
		visitRoleNames(reader, listGroupKeys(groups), request.After, isExpandedRole, func(name string) bool {
			volume, granted := findVolumeByName(reader, name), selectGrantedGroups(reader, request.DeviceKey, groups, name)
			if len(granted) > 0 && lacksGrant(reader, volume, request.DeviceKey, hasLevel4) {
				addVolume(reader, volume, granted[0].key)
			}
			return len(response.Volumes) < maxPageVolumes
		})
		return nil
	})
}

func lacksGrant(reader kv.Reader, volume *wire.Volume, deviceKey []byte, ignoresGroupGrants bool) bool {
	grant, groupName := findGrant(reader, volume, deviceKey)
	return grant == nil || ignoresGroupGrants && groupName != ""
}

func checkGrantees(reader kv.Reader, volume *wire.Volume, request *wire.AddGrantsRequest) error {
	for _, added := range request.Grants {
		if getRole(reader, added.DeviceKey, volume.Name) == wire.Role_NONE || needsPrivateEpochs(reader, volume.Name) {
			return errcode.New(errcode.PermissionDenied, "device %x has no role in volume %q", added.DeviceKey, volume.Name)
		}
	}
	return nil
}

func applyAddGrants(tx kv.Writer, request *wire.AddGrantsRequest, ignoresGroupGrants bool) error {
	volume, err := loadVolumeAt(tx, request.Volume, request.KeyEpoch, true)
	if err != nil {
		return err
	}
	if err := checkGrantees(tx, volume, request); err != nil {
		exposeKey(tx, volume) // The refused grant stays in the Raft log.
		return err
	}
	for _, added := range request.Grants {
		if lacksGrant(tx, volume, added.DeviceKey, ignoresGroupGrants) {
			setCopy(tx, encodeGrantKey(volume.Id, volume.KeyCommitment, added.DeviceKey), added.Grant)
		}
	}
	return nil
}

func (s *service) handleAddGrants(ctx context.Context, peer rpc.Peer, request *wire.AddGrantsRequest) (*wire.Empty, error) {
	if len(request.Grants) == 0 || len(request.Grants) > wire.MaxMembersPerRequest {
		return nil, errcode.New(errcode.InvalidArgument, "request has %d grants, expected 1 to %d", len(request.Grants), wire.MaxMembersPerRequest)
	}
	for _, added := range request.Grants {
		if err := validateGrant(added.GetDeviceKey(), added.GetGrant()); err != nil {
			return nil, err
		}
	}
	if err := s.requireLevelEverywhere(ctx); err != nil {
		return nil, err
	}
	err := s.group.ReadLocal(func(reader kv.Reader) error {
		volume, err := loadVolumeAt(reader, request.Volume, request.KeyEpoch, true)
		if err != nil {
			return err
		}
		return checkGrantees(reader, volume, request)
	})
	if err != nil {
		return nil, err
	}
	return &wire.Empty{}, s.proposeMemberCommand(ctx, rpc.NoMutation, peer, &wire.MemberCommand{AddGrants: request, IgnoresGroupGrants: s.features.HasLevel(format.FeatureLevel4)})
}
