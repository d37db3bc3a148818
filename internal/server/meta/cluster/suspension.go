package cluster

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/chain"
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

// recoveredSuspensionSize is that of the record of suspendAfterRecovery, which has one byte after the volume's ID.
const recoveredSuspensionSize = 9

// suspendAfterRecovery also retires the key, which a device whose revocation was lost holds. Until the confirmation, the
// volume accepts ciphertext only under a private epoch, whose key no unconfirmed device gets.
func suspendAfterRecovery(tx kv.Writer, volume *wire.Volume) {
	if checkMembersConfirmed(tx, volume.Name) == nil {
		tx.Set(encodeSuspensionKey(volume.Name), append(binary.BigEndian.AppendUint64(nil, volume.Id), 0))
	}
	retireEpochs(tx, volume.Id, allEpochs)
}

func needsPrivateEpochs(reader kv.Reader, volumeName string) bool {
	return len(reader.Get(encodeSuspensionKey(volumeName))) == recoveredSuspensionSize
}

// hasWithheldGrant reports whether a device lacks the key of the volume's current epoch, which is then private.
func hasWithheldGrant(reader kv.Reader, id uint64) bool {
	volume := findVolume(reader, id)
	return volume != nil && slices.ContainsFunc(listKeys(reader, encodeGrantKey(id, volume.KeyCommitment, nil)), func(key []byte) bool {
		return string(reader.Get(key)) == chain.WithheldGrant
	})
}

func isSuspended(reader kv.Reader, volumeName string) bool {
	return reader.Get(encodeSuspensionKey(volumeName)) != nil
}

// checkMembersConfirmed fails if the members of a volume are suspended.
func checkMembersConfirmed(reader kv.Reader, volumeName string) error {
	switch {
	case !isSuspended(reader, volumeName):
		return nil
	case needsReview(reader, volumeName):
		return errcode.New(errcode.PermissionDenied, "volume %q is on a promoted standby, and admits no member until an administrator of the cluster runs 'blindfs mirror confirm --yes'", volumeName)
	}
	return errcode.New(errcode.PermissionDenied, "volume %q was restored from a backup or by force-rejoin, and admits no member until an administrator of the cluster runs 'blindfs backup confirm'", volumeName)
}

// getEffectiveRole returns the role that decides a device's requests.
func getEffectiveRole(reader kv.Reader, deviceKey []byte, volumeName string) wire.Role {
	if checkMembersConfirmed(reader, volumeName) != nil {
		return wire.Role_NONE
	}
	return getReviewedRole(reader, deviceKey, volumeName)
}

// confirmMembers with retiresKey also requires a new key epoch, which only the confirmed devices get.
func confirmMembers(tx kv.Writer, id uint64, retiresKey bool) error {
	// A promotion also suspends the members of deleted volumes. Every replica of a promoted cluster has feature level 3.
	volume, err := loadStoredVolume(tx, id, GetSite(tx).GetEpoch() > 0)
	if err != nil {
		return err
	}
	if retiresKey && checkMembersConfirmed(tx, volume.Name) != nil {
		retireEpochs(tx, id, volume.KeyEpoch)
		appendAccessChange(tx, &wire.AccessChange{Volume: id})
	}
	tx.Delete(encodeSuspensionKey(volume.Name))
	return nil
}

// allEpochs is retired between a restore or recovery and its confirmation, because a new key can be wrapped to devices
// that are revoked.
const allEpochs = math.MaxUint32 - 1

// retireEpochs makes the gates refuse ciphertext of the epochs through newest. A device that joined after the backup
// and was revoked since holds the restored key, although no list shows it.
func retireEpochs(tx kv.Writer, volume uint64, newest uint32) {
	tx.Set(encodeIDKey(prefixRetiredEpoch, volume), binary.BigEndian.AppendUint32(nil, newest))
}

// getLowestKeyEpoch returns the lowest epoch of new ciphertext, which can be one that has not started yet.
func getLowestKeyEpoch(reader kv.Reader, volume *wire.Volume) uint32 {
	if refused := max(getStoredEpoch(reader, prefixRetiredEpoch, volume.Id), getStoredEpoch(reader, prefixExposedEpoch, volume.Id)); refused != 0 {
		return max(volume.KeyEpoch, refused+1)
	}
	return volume.KeyEpoch
}

// getStoredEpoch returns 0 if the table with prefix has no epoch for volume.
func getStoredEpoch(reader kv.Reader, prefix byte, volume uint64) uint32 {
	if value := reader.Get(encodeIDKey(prefix, volume)); value != nil {
		return binary.BigEndian.Uint32(value)
	}
	return 0
}
