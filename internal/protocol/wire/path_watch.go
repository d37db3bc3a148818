package wire

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// MaxWatchingFiles bounds LockRecord.WatchingFiles.
const MaxWatchingFiles = 8192

// DerivePathWatchID returns the ID of the lock table that has the watches of the entries of inode. It starts with volume, so
// the table is in the shard of those entries.
func DerivePathWatchID(volume format.VolumeID, inode format.FileID) format.FileID {
	digest := sha256.Sum256(append(inode[:], "path watch"...))
	binary.BigEndian.PutUint64(digest[:], uint64(volume))
	return format.FileID(digest[:format.IDSize])
}
