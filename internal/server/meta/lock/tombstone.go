package lock

// A tombstone replaces the dropped record of an expired session. It proves that no lock on the file has
// been acquired since, so the session's client may recover its locks under a new session.

import (
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

const (
	// prefixTombstoneCount has the number of tombstones ever added.
	prefixTombstoneCount byte = 0x2c
	// prefixTombstoneRing and an index below maxTombstones have the session and file of a tombstone.
	prefixTombstoneRing byte = 0x2e
)

// maxTombstones bounds the tombstones of a shard, since a crashed client never returns. The oldest is evicted.
const maxTombstones = 1 << 16

const sessionSize = 8

func addTombstone(tx kv.Writer, file []byte, sessionID uint64) {
	ringKey := binary.BigEndian.AppendUint64([]byte{prefixTombstoneRing}, incrementCounter(tx, prefixTombstoneCount)%maxTombstones)
	if evicted := tx.Get(ringKey); evicted != nil {
		removeTombstone(tx, evicted[sessionSize:], binary.BigEndian.Uint64(evicted))
	}
	key, encoded := content.MakeTombstonesKey(file), binary.BigEndian.AppendUint64(nil, sessionID)
	tx.Set(ringKey, slices.Concat(encoded, file))
	tx.Set(key, slices.Concat(tx.Get(key), encoded))
}

func removeTombstone(tx kv.Writer, file []byte, sessionID uint64) (isFound bool) {
	key := content.MakeTombstonesKey(file)
	sessions := tx.Get(key)
	for offset := 0; offset < len(sessions); offset += sessionSize {
		if binary.BigEndian.Uint64(sessions[offset:]) != sessionID {
			continue
		}
		if len(sessions) == sessionSize {
			tx.Delete(key)
		} else {
			tx.Set(key, slices.Concat(sessions[:offset], sessions[offset+sessionSize:]))
		}
		return true
	}
	return false
}

// consumeTombstones precedes an acquisition. A recovery needs and removes its own tombstone. The others
// stay valid, because all of their locks were once held together. Any other acquisition removes them all.
func consumeTombstones(tx kv.Writer, file []byte, request *wire.UpdateLocksRequest) error {
	if request.PreviousSession == 0 {
		if key := content.MakeTombstonesKey(file); tx.Get(key) != nil {
			tx.Delete(key)
		}
	} else if !removeTombstone(tx, file, request.PreviousSession) {
		return errcode.New(errcode.LockLost, "the file may have been locked since previous_session %d expired", request.PreviousSession)
	}
	return nil
}
