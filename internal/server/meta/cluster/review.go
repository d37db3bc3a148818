package cluster

// Only a volume's administrators know which of its revocations and walls an unplanned promotion has lost. So after the
// cluster's confirmation, a volume or group admits only them, until one starts a key epoch that accepts the promotion.

import (
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

func encodeReviewKey(volumeName string) []byte {
	return append([]byte{prefixPendingReview}, volumeName...)
}

func requireReview(tx kv.Writer, volumeName string, siteEpoch uint32) {
	tx.Set(encodeReviewKey(volumeName), binary.BigEndian.AppendUint32(nil, siteEpoch))
}

func needsReview(reader kv.Reader, volumeName string) bool {
	return reader.Get(encodeReviewKey(volumeName)) != nil
}

// finishReview is for a record that an administrator has signed.
func finishReview(tx kv.Writer, volumeName string, record *wire.KeyringRecord) {
	if siteEpoch := tx.Get(encodeReviewKey(volumeName)); siteEpoch != nil && record.SiteEpoch >= binary.BigEndian.Uint32(siteEpoch) {
		tx.Delete(encodeReviewKey(volumeName))
	}
}

// getReviewedRole is getRole without the roles that await a review.
func getReviewedRole(reader kv.Reader, deviceKey []byte, volumeName string) wire.Role {
	role := getRole(reader, deviceKey, volumeName)
	switch {
	case role == wire.Role_NONE || role == wire.Role_ADMIN:
		return role
	case needsReview(reader, volumeName):
		return wire.Role_NONE
	case role == getStoredRole(reader, deviceKey, volumeName):
		return role
	}
	return getRoleThroughGroups(reader, deviceKey, volumeName, slices.DeleteFunc(listDeviceGroups(reader, deviceKey), func(group deviceGroup) bool {
		return needsReview(reader, group.name) && getStoredRole(reader, deviceKey, group.name) != wire.Role_ADMIN
	}))
}

// checkRoleReviewed fails if a review withholds all of a device's role in a volume.
func checkRoleReviewed(reader kv.Reader, deviceKey []byte, volumeName string) error {
	if getReviewedRole(reader, deviceKey, volumeName) != wire.Role_NONE {
		return nil
	}
	subject := "it"
	if !needsReview(reader, volumeName) {
		subject = "this device's group"
	}
	return errcode.New(errcode.PermissionDenied, "a promotion may have lost revocations in volume %q, so %s admits only its administrators until one of them runs 'blindfs mirror confirm --yes'", volumeName, subject)
}
