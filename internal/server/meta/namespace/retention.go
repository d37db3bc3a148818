package namespace

// A session can ask that its holds outlast it by wire.HoldRetention. Its retention record has the key of
// a hold on no inode, so that the cleaner finds it. The value is the session's volume, XOR its owner's tag. Once the cleaner has
// found the session expired, a deadline in Unix seconds follows, and from feature level 2 on one in the
// cluster's service time, which overrides it.

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const (
	volumeIDSize = 8
	// serviceDeadlineOffset is where a retention record has its deadline in service time.
	serviceDeadlineOffset = volumeIDSize + 8
)

// cleanupTime is the time of a cleanup command. serviceTime is 0 below feature level 2.
type cleanupTime struct {
	wallTime    time.Time
	serviceTime time.Duration
}

func encodeRetentionKey(sessionID uint64) []byte { return hold{session: sessionID}.encodeKey() }

// computeOwnerTag identifies a client after the cluster group has forgotten the owner of its session.
func computeOwnerTag(certificateName string) uint64 {
	hash := sha256.Sum256([]byte(certificateName))
	return binary.BigEndian.Uint64(hash[:])
}

// updateRetention ends only a retention of the same owner, or one from below feature level 2, which has no tag.
func updateRetention(tx kv.Writer, request *wire.UpdateHoldsRequest) {
	tagged := request.Volume ^ request.OwnerTag
	for _, sessionID := range []uint64{request.PreviousSession, request.Session} {
		key := encodeRetentionKey(sessionID)
		if record := tx.Get(key); record != nil && slices.Contains([]uint64{tagged, request.Volume}, binary.BigEndian.Uint64(record)) {
			tx.Delete(key)
		}
	}
	if request.Retain {
		tx.Set(encodeRetentionKey(request.Session), binary.BigEndian.AppendUint64(nil, tagged))
	}
}

// isRetained reports whether the retention of an expired session has begun, and lasts beyond now.
func isRetained(r kv.Reader, sessionID uint64, now cleanupTime) bool {
	record := r.Get(encodeRetentionKey(sessionID))
	if len(record) > serviceDeadlineOffset {
		return now.serviceTime < time.Duration(binary.BigEndian.Uint64(record[serviceDeadlineOffset:]))
	}
	return now.serviceTime == 0 && len(record) > volumeIDSize && now.wallTime.Unix() < int64(binary.BigEndian.Uint64(record[volumeIDSize:]))
}

// advanceRetention begins or ends the retention of an expired session, and reports whether it lasts.
func advanceRetention(tx kv.Writer, sessionID uint64, now cleanupTime) bool {
	key := encodeRetentionKey(sessionID)
	switch record := tx.Get(key); {
	case record == nil:
	case len(record) == volumeIDSize || len(record) == serviceDeadlineOffset && now.serviceTime != 0:
		record = binary.BigEndian.AppendUint64(slices.Clone(record[:volumeIDSize]), uint64(now.wallTime.Add(wire.HoldRetention).Unix()))
		if now.serviceTime != 0 {
			record = binary.BigEndian.AppendUint64(record, uint64(now.serviceTime+wire.HoldRetention))
		}
		tx.Set(key, record)
	case !isRetained(tx, sessionID, now):
		tx.Delete(key)
	}
	return isRetained(tx, sessionID, now)
}
