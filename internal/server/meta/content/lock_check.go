package content

import (
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// These belong to package lock, which writes the records.
const (
	prefixLockTable  byte = 0x21
	prefixTombstones byte = 0x2d
)

// MakeTombstonesKey returns the key that has the sessions of the tombstones of an encoded FileKey, as 8 bytes each.
func MakeTombstonesKey(file []byte) []byte { return slices.Concat([]byte{prefixTombstones}, file) }

// MakeLockTableKey returns the key of the wire.LockTable of an encoded FileKey.
func MakeLockTableKey(file []byte) []byte { return slices.Concat([]byte{prefixLockTable}, file) }

func loadLockTable(reader kv.Reader, key FileKey) *wire.LockTable {
	return wire.DecodeStored[wire.LockTable](reader.Get(MakeLockTableKey(key.Encode())))
}

// HasLaterLocks reports whether table has an acquisition of another session than sessionID above observedVersion.
func HasLaterLocks(table *wire.LockTable, sessionID, observedVersion uint64) bool {
	return slices.ContainsFunc(table.GetRecords(), func(other *wire.LockRecord) bool {
		return other.Session != sessionID && other.Version > observedVersion
	})
}

// isLockCheckOutdated reports whether a lock that the writer of sessionID has not seen may cover its bytes, now or after a recovery.
func isLockCheckOutdated(reader kv.Reader, key FileKey, sessionID uint64, check *wire.LockCheck) bool {
	return HasLaterLocks(loadLockTable(reader, key), sessionID, check.ObservedVersion) || check.IncludesTombstones && reader.Get(MakeTombstonesKey(key.Encode())) != nil
}
