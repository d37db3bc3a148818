package namespace

// A session can ask that its holds outlast it by wire.HoldRetention. Its retention record has the key of
// a hold on no inode, so that the cleaner finds it. The value is the session's volume, followed by a
// deadline in Unix seconds once the cleaner has found the session expired.

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const volumeIDSize = 8

func encodeRetentionKey(sessionID uint64) []byte { return hold{session: sessionID}.encodeKey() }

func updateRetention(tx kv.Writer, request *wire.UpdateHoldsRequest) {
	for _, sessionID := range []uint64{request.PreviousSession, request.Session} {
		key := encodeRetentionKey(sessionID)
		if record := tx.Get(key); record != nil && binary.BigEndian.Uint64(record) == request.Volume {
			tx.Delete(key)
		}
	}
	if request.Retain {
		tx.Set(encodeRetentionKey(request.Session), binary.BigEndian.AppendUint64(nil, request.Volume))
	}
}

// isRetained reports whether the retention of an expired session has begun, and lasts beyond now.
func isRetained(r kv.Reader, sessionID uint64, now time.Time) bool {
	record := r.Get(encodeRetentionKey(sessionID))
	return len(record) > volumeIDSize && now.Unix() < int64(binary.BigEndian.Uint64(record[volumeIDSize:]))
}

// advanceRetention begins or ends the retention of an expired session, and reports whether it lasts.
func advanceRetention(tx kv.Writer, sessionID uint64, now time.Time) bool {
	key := encodeRetentionKey(sessionID)
	switch record := tx.Get(key); {
	case len(record) == volumeIDSize:
		tx.Set(key, binary.BigEndian.AppendUint64(slices.Clone(record), uint64(now.Add(wire.HoldRetention).Unix())))
	case record != nil && !isRetained(tx, sessionID, now):
		tx.Delete(key)
	}
	return isRetained(tx, sessionID, now)
}
