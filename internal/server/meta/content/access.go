package content

import (
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// AccessCursor names a shard's position in the cluster group's access log.
type AccessCursor uint64

const (
	// FenceCursor is the last entry whose key epoch the shard enforces.
	FenceCursor AccessCursor = iota
	// PurgeCursor is the last entry through which the shard has purged the deleted volumes.
	PurgeCursor
	// RepairCursor is the last entry for a recovery after which the shard has completed a repair. The shard's own
	// recovery resets it.
	RepairCursor
)

// Get returns the version of the entry that the cursor points to.
func (c AccessCursor) Get(reader kv.Reader) uint64 {
	return decodeInteger(reader.Get(makeIntegerKey(prefixAccessCursor, uint64(c))))
}

// Advance moves the cursor to version, unless it is past it.
func (c AccessCursor) Advance(tx kv.Writer, version uint64) {
	tx.Set(makeIntegerKey(prefixAccessCursor, uint64(c)), binary.BigEndian.AppendUint64(nil, max(version, c.Get(tx))))
}

// FollowAccess raises the key epoch fences of volumes. A deleted volume is fenced above every epoch.
func (b *Batch) FollowAccess(command *wire.FollowAccessCommand) error {
	for _, change := range command.Changes {
		epoch := uint64(change.KeyEpoch)
		if change.Deleted {
			epoch = deletedKeyEpoch
		}
		if fence := LoadVolumeFence(b.tx, format.VolumeID(change.Volume)); epoch > fence.KeyEpoch || change.ExposedKeyEpoch > fence.ExposedKeyEpoch {
			fence.KeyEpoch, fence.ExposedKeyEpoch = max(fence.KeyEpoch, epoch), max(fence.ExposedKeyEpoch, change.ExposedKeyEpoch)
			fence.store(b.tx, format.VolumeID(change.Volume))
		}
		FenceCursor.Advance(b.tx, change.Version)
	}
	return nil
}

// ListFiles returns, in ascending order, up to limit files of after.Volume that are above after.
func ListFiles(reader kv.Reader, after FileKey, limit int) (keys []FileKey) {
	reader.Scan(getSuccessor(makeFileKey(prefixFile, after)), kv.GetPrefixEnd(makeIntegerKey(prefixFile, uint64(after.Volume))), func(key, _ []byte) bool {
		keys = append(keys, decodeFileKey(key[1:]))
		return len(keys) < limit
	})
	return keys
}
