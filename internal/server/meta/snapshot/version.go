package snapshot

import (
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// dropBatchSize bounds the work of one command, which delays the shard's commits.
const dropBatchSize = 64

func makeVersionKey(key []byte, id uint64) []byte {
	return appendIDs(append(append(make([]byte, 0, 1+len(key)+8), prefixVersion), key...), id)
}

func makeIndexKey(id uint64, key []byte) []byte {
	return slices.Concat(makeIntegerKey(prefixIndex, id), key)
}

// NeedsVersion reports whether a snapshot has the live value of key, so that a change must call Preserve first.
func (s *State) NeedsVersion(reader kv.Reader, key []byte) bool {
	if s.newestID == 0 || reader.Get(makeVersionKey(key, s.newestID)) != nil {
		return false
	}
	return s.droppingID < s.newestID || reader.Get(makeVersionKey(key, s.droppingID)) == nil
}

// Preserve stores the live value of key, which is nil if it is absent and otherwise not empty.
func (s *State) Preserve(tx kv.Writer, key, value []byte) { storeVersion(tx, key, s.newestID, value) }

func storeVersion(tx kv.Writer, key []byte, id uint64, value []byte) {
	if format.IsHiddenSnapshot(id) {
		markChanged(tx, id, binary.BigEndian.Uint64(key[1:]))
	}
	tx.Set(makeVersionKey(key, id), value)
	tx.Set(makeIndexKey(id, key), nil)
}

// dropVersions removes a batch of the versions under id, and reports whether any remain. Its cursor keeps a
// scan from stepping over the keys that earlier batches deleted.
func dropVersions(tx kv.Writer, volume, id, precedingID uint64, release func(key, value []byte)) (more bool) {
	prefix, cursorKey := makeIndexKey(id, nil), makeIntegerKey(prefixDropCursor, volume)
	var keys [][]byte
	tx.Scan(makeIndexKey(id, tx.Get(cursorKey)), kv.GetPrefixEnd(prefix), func(key, _ []byte) bool {
		keys = append(keys, key[len(prefix):])
		return len(keys) <= dropBatchSize
	})
	if more = len(keys) > dropBatchSize; more {
		tx.Set(cursorKey, keys[dropBatchSize])
		keys = keys[:dropBatchSize]
	} else {
		tx.Delete(cursorKey)
	}
	for _, key := range keys {
		value := tx.Get(makeVersionKey(key, id))
		tx.Delete(makeVersionKey(key, id))
		tx.Delete(makeIndexKey(id, key))
		if precedingID != 0 && tx.Get(makeVersionKey(key, precedingID)) == nil {
			storeVersion(tx, key, precedingID, value)
		} else if len(value) > 0 {
			release(key, value)
		}
	}
	return more
}
