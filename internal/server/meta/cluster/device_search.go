package cluster

import (
	"context"
	"crypto/ed25519"
	"maps"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// maxFoundVolumeNames bounds FindDevicesResponse.VolumeNames.
const maxFoundVolumeNames = 32

// listDeviceVolumes returns the names of the volumes in which a device has a role.
func listDeviceVolumes(reader kv.Reader, deviceKey []byte) (names []string) {
	scanPrefix(reader, encodeRoleKey(deviceKey, ""), nil, func(name, _ []byte) bool {
		names = append(names, string(name))
		return true
	})
	return names
}

// findDeviceVolumes returns the names of the volumes in which one of deviceKeys has a role or awaits its approval.
func findDeviceVolumes(reader kv.Reader, deviceKeys [][]byte) []string {
	isFound, isRequested := map[string]bool{}, map[string]bool{}
	for _, key := range deviceKeys {
		isRequested[string(key)] = true
		for _, name := range listDeviceVolumes(reader, key) {
			isFound[name] = true
		}
	}
	scanPrefix(reader, []byte{prefixInvitation}, nil, func(_, value []byte) bool {
		if invitation := wire.DecodeStored[wire.Invitation](value); isRequested[string(invitation.Device.GetKey())] {
			offer, _ := chain.DecodeApproval(invitation.Offer)
			if volume := findVolume(reader, invitation.Volume); volume != nil && offer.GetExpiryUnixSeconds() >= time.Now().Unix() {
				isFound[volume.Name] = true
			}
		}
		return true
	})
	return slices.Sorted(maps.Keys(isFound))
}

// handleFindDevices names to a member only its own volumes.
func (s *service) handleFindDevices(ctx context.Context, peer rpc.Peer, request *wire.FindDevicesRequest) (*wire.FindDevicesResponse, error) {
	if len(request.DeviceKeys) > wire.MaxMembersPerRequest || slices.ContainsFunc(request.DeviceKeys, func(key []byte) bool { return len(key) != ed25519.PublicKeySize }) {
		return nil, errcode.New(errcode.InvalidArgument, "device_keys must have at most %d keys of %d bytes", wire.MaxMembersPerRequest, ed25519.PublicKeySize)
	}
	response, callerKey := &wire.FindDevicesResponse{}, decodePrincipal(peer.Name)
	return response, s.group.Read(ctx, func(reader kv.Reader) error {
		isAdministered := func(name string) bool { return getEffectiveRole(reader, callerKey, name) == wire.Role_ADMIN }
		if peer.IsMember && !slices.ContainsFunc(listDeviceVolumes(reader, callerKey), isAdministered) {
			return errcode.New(errcode.PermissionDenied, "this device administers no volume")
		}
		for _, name := range findDeviceVolumes(reader, request.DeviceKeys) {
			response.VolumeCount++
			if len(response.VolumeNames) < maxFoundVolumeNames && (!peer.IsMember || getRole(reader, callerKey, name) != wire.Role_NONE) {
				response.VolumeNames = append(response.VolumeNames, name)
			}
		}
		return nil
	})
}
