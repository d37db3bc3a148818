package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// DeriveEntryReservationID returns the ReserveInodeRequest.File that delays changes of a directory entry instead of
// attributes. No inode has that ID, so it has no effect on a leader of an earlier release.
func DeriveEntryReservationID(parent, nameHash []byte) format.FileID {
	digest := sha256.Sum256(slices.Concat(parent, nameHash))
	return format.FileID(digest[:format.IDSize])
}

// DigestEntry identifies an entry in a NameChange, by the hash under which it is stored. It is never 0.
func DigestEntry(parent, nameHash []byte) uint64 {
	id := DeriveEntryReservationID(parent, nameHash)
	return binary.BigEndian.Uint64(id[:]) | 1
}
