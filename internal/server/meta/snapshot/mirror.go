package snapshot

import (
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// prefixChanged indexes the hidden snapshots that differ from their volumes, so that the mirror visits no idle one.
const prefixChanged byte = 0x3e

// markChanged precedes each version under id, and each later cut, after which the versions go under another ID.
func markChanged(tx kv.Writer, id, volume uint64) {
	if key := makeIntegerKey(prefixChanged, id); format.IsHiddenSnapshot(id) && tx.Get(key) == nil {
		tx.Set(key, appendIDs(nil, volume))
	}
}

// ListChanged returns up to limit hidden snapshots above after that may differ from their live volumes.
func ListChanged(reader kv.Reader, after uint64, limit int) (snapshots []*wire.SnapshotReference) {
	reader.Scan(append(makeIntegerKey(prefixChanged, after), 0), []byte{prefixChanged + 1}, func(key, volume []byte) bool {
		snapshots = append(snapshots, &wire.SnapshotReference{Id: binary.BigEndian.Uint64(key[1:]), Volume: binary.BigEndian.Uint64(volume)})
		return len(snapshots) < limit
	})
	return snapshots
}

// FindNewestVisible returns the newest snapshot of volume that is not hidden, or 0.
func FindNewestVisible(reader kv.Reader, volume uint64) uint64 {
	for _, id := range slices.Backward(loadIDs(reader, volume)) {
		if !format.IsHiddenSnapshot(id) {
			return id
		}
	}
	return 0
}

// IsPast reports whether the shard has cut or dropped the snapshot id, or a later one.
func (s *State) IsPast(id uint64) bool { return id != 0 && id <= s.highestID }

func (s *State) addSnapshot(tx kv.Writer, step *wire.SnapshotStep, ids []uint64) {
	markChanged(tx, s.newestID, step.Volume)
	s.storeIDs(tx, step.Volume, append(ids, step.Id))
	s.endFreeze(tx, step)
}
