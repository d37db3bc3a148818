package cluster

// A device has a role in a volume by its own approval, or through a group, which is a volume whose members are devices.

import (
	"crypto/ed25519"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// expandedMarker follows the role of a group whose devices need grants of their own.
const expandedMarker = 1

func encodeRoleKey(holder []byte, volumeName string) []byte {
	return slices.Concat([]byte{prefixRole}, holder, []byte(volumeName))
}

// getStoredRole returns the role in the approval of a device or group.
func getStoredRole(reader kv.Reader, holder []byte, volumeName string) wire.Role {
	if value := reader.Get(encodeRoleKey(holder, volumeName)); value != nil {
		return wire.Role(value[0])
	}
	return wire.Role_NONE
}

// getCallerDevice returns the device of a member's certificate, or else the one that the request names, which may be nil.
func getCallerDevice(peer rpc.Peer, requestedKey []byte) []byte {
	if peer.IsMember {
		return decodePrincipal(peer.Name)
	}
	return requestedKey
}

// getRole returns the highest role of a device, whether or not the volume's members are suspended.
func getRole(reader kv.Reader, deviceKey []byte, volumeName string) wire.Role {
	if len(deviceKey) != ed25519.PublicKeySize || isDisabledIn(reader, deviceKey, volumeName) {
		return wire.Role_NONE
	}
	role := getStoredRole(reader, deviceKey, volumeName)
	if role < wire.Role_WRITER {
		return getRoleThroughGroups(reader, deviceKey, volumeName, listDeviceGroups(reader, deviceKey))
	}
	return role
}

// MayHaveRole reports whether the device with a member's certificate name has a role in a volume, or may regain one by the
// confirmation of a suspended group.
func MayHaveRole(reader kv.Reader, principal string, volumeID uint64) bool {
	volume, deviceKey := findVolume(reader, volumeID), decodePrincipal(principal)
	hasSuspendedGroup := len(listKeys(reader, encodeRoleKey(deviceKey, chain.GroupPrefix))) > len(listDeviceGroups(reader, deviceKey))
	return volume != nil && (hasSuspendedGroup || getRole(reader, deviceKey, volume.Name) != wire.Role_NONE)
}

// getRoleThroughGroups returns the highest of a device's own role and those of groups.
func getRoleThroughGroups(reader kv.Reader, deviceKey []byte, volumeName string, groups []deviceGroup) wire.Role {
	role := getStoredRole(reader, deviceKey, volumeName)
	for _, group := range selectGrantedGroups(reader, deviceKey, groups, volumeName) {
		role = max(role, getStoredRole(reader, group.key, volumeName))
	}
	return role
}

// deviceGroup is a group of which a device is a member.
type deviceGroup struct {
	name string
	key  []byte
}

// listDeviceGroups leaves out the groups whose members are suspended.
func listDeviceGroups(reader kv.Reader, deviceKey []byte) (groups []deviceGroup) {
	scanPrefix(reader, encodeRoleKey(deviceKey, chain.GroupPrefix), nil, func(suffix, value []byte) bool {
		if name := chain.GroupPrefix + string(suffix); !isSuspended(reader, name) {
			groups = append(groups, deviceGroup{name, value[1:]})
		}
		return true
	})
	return groups
}

// selectGrantedGroups returns those of a device's groups that give it a role in the volume.
func selectGrantedGroups(reader kv.Reader, deviceKey []byte, groups []deviceGroup, volumeName string) (granted []deviceGroup) {
	for _, group := range groups {
		if getStoredRole(reader, group.key, volumeName) == wire.Role_NONE {
			continue
		}
		if volume := findVolumeByName(reader, volumeName); len(volume.DeniedNames) > 0 &&
			isDenied(volume, findApproval(reader, findVolumeByName(reader, group.name).GetId(), deviceKey).GetMemberName()) {
			continue
		}
		granted = append(granted, group)
	}
	return granted
}

func isDenied(volume *wire.Volume, memberName string) bool {
	return slices.Contains(volume.DeniedNames, memberName)
}

// listRoleNames returns, in ascending order, up to limit names above after in which one of holders has a role whose
// stored value is accepted.
func listRoleNames(reader kv.Reader, holders [][]byte, after string, limit int, accept func(value []byte) bool) (names []string) {
	for _, holder := range holders {
		count := 0
		scanPrefix(reader, encodeRoleKey(holder, ""), []byte(after+"\x00"), func(name, value []byte) bool {
			if accept(value) {
				names, count = append(names, string(name)), count+1
			}
			return count < limit
		})
	}
	slices.Sort(names)
	names = slices.Compact(names)
	return names[:min(len(names), limit)]
}

// visitRoleNames is listRoleNames without a limit. It ends when visit returns false.
func visitRoleNames(reader kv.Reader, holders [][]byte, after string, accept func(value []byte) bool, visit func(name string) bool) {
	for {
		names := listRoleNames(reader, holders, after, maxPageVolumes, accept)
		for _, name := range names {
			if !visit(name) {
				return
			}
		}
		if len(names) < maxPageVolumes {
			return
		}
		after = names[len(names)-1]
	}
}

func acceptAnyRole([]byte) bool { return true }

func listGroupKeys(groups []deviceGroup) (keys [][]byte) {
	for _, group := range groups {
		keys = append(keys, group.key)
	}
	return keys
}

// findGrant returns the grant by which a device gets the current key, and the group to which it is wrapped, if any.
func findGrant(reader kv.Reader, volume *wire.Volume, deviceKey []byte) (grant []byte, groupName string) {
	if grant = reader.Get(encodeGrantKey(volume.Id, volume.KeyCommitment, deviceKey)); grant != nil || len(deviceKey) == 0 {
		return grant, ""
	}
	for _, group := range selectGrantedGroups(reader, deviceKey, listDeviceGroups(reader, deviceKey), volume.Name) {
		if grant := reader.Get(encodeGrantKey(volume.Id, volume.KeyCommitment, group.key)); chain.GetGroupEpoch(grant) != 0 {
			return grant, group.name
		}
	}
	return nil, ""
}
