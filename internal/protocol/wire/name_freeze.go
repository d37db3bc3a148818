package wire

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// DeriveNameFreezeID returns the ID of the lock table whose freezes keep the entries of inode in place, from feature level 4 on.
// It starts with volume, so the table is in the shard of those entries.
func DeriveNameFreezeID(volume format.VolumeID, inode format.FileID) format.FileID {
	digest := sha256.Sum256(append(inode[:], "names"...))
	binary.BigEndian.PutUint64(digest[:], uint64(volume))
	return format.FileID(digest[:format.IDSize])
}
