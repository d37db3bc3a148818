package chain

import (
	"encoding/binary"
	"strings"
)

// GroupPrefix starts the name of a group's keyring. No volume's name has a colon.
const GroupPrefix = "group:"

// GroupEpochSize is the size of the group's epoch with which a grant to a group starts.
const GroupEpochSize = 4

// IsGroupName reports whether name is that of a group's keyring.
func IsGroupName(name string) bool { return strings.HasPrefix(name, GroupPrefix) }

// GetGroupEpoch returns the epoch of the group's key to which grant is wrapped, or 0 if it is withheld or malformed.
func GetGroupEpoch(grant []byte) uint32 {
	if len(grant) < GroupEpochSize || string(grant) == WithheldGrant {
		return 0
	}
	return binary.BigEndian.Uint32(grant)
}
