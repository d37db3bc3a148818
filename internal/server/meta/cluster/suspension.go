package cluster

import (
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// A backup holds the members who were revoked after it was made, so a restore suspends all members, as does a
// recovery of the cluster group. They keep their roles, by which an administrator of the cluster can sign revocations meanwhile.

func encodeSuspensionKey(volumeName string) []byte {
	return append([]byte{prefixSuspension}, volumeName...)
}

func suspendMembers(tx kv.Writer, volume *wire.Volume) {
	tx.Set(encodeSuspensionKey(volume.Name), binary.BigEndian.AppendUint64(nil, volume.Id))
}

// checkMembersConfirmed fails if the members of a volume are suspended.
func checkMembersConfirmed(reader kv.Reader, volumeName string) error {
	if reader.Get(encodeSuspensionKey(volumeName)) != nil {
		return errcode.New(errcode.PermissionDenied, "volume %q was restored from a backup or by force-rejoin, and admits no member until an administrator of the cluster runs 'blindfs backup confirm'", volumeName)
	}
	return nil
}

// getEffectiveRole returns the role that decides a device's requests.
func getEffectiveRole(reader kv.Reader, deviceKey []byte, volumeName string) wire.Role {
	if checkMembersConfirmed(reader, volumeName) != nil {
		return wire.Role_NONE
	}
	return getRole(reader, deviceKey, volumeName)
}

// confirmMembers needs no entry in the access log, because it withdraws nothing.
func confirmMembers(tx kv.Writer, id uint64) error {
	volume, err := loadVolume(tx, id)
	if err == nil {
		tx.Delete(encodeSuspensionKey(volume.Name))
	}
	return err
}
