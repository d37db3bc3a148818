package content

import (
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// prefixLockTable belongs to package lock, which writes the tables.
const prefixLockTable byte = 0x21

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
