package snapshot

import (
	"bytes"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// ListChanges returns up to limit keys that changed between the snapshots of request, without their prefixes,
// ascending and distinct. Those are the keys with a version from the base's ID up to the later snapshot's.
//
// A drop moves a version to the preceding snapshot, which is in the same range. So a drop between two pages hides no key.
func (s *State) ListChanges(live kv.Reader, request *wire.ListChangedKeysRequest, prefixes [][]byte, limit int) (suffixes [][]byte, err error) {
	ids := loadIDs(live, request.Volume)
	if !slices.Contains(ids, request.BaseSnapshot) {
		return nil, newMissingError(request.Volume, request.BaseSnapshot)
	}
	for _, id := range append(ids, s.droppingID) {
		if id < request.BaseSnapshot || request.Snapshot != 0 && id >= request.Snapshot {
			continue
		}
		for _, prefix := range prefixes {
			start := makeIndexKey(id, prefix)
			live.Scan(slices.Concat(start, request.After, []byte{0}), kv.GetPrefixEnd(start), func(key, _ []byte) bool {
				index, isListed := slices.BinarySearchFunc(suffixes, key[len(start):], bytes.Compare)
				if !isListed {
					suffixes = slices.Insert(suffixes, index, key[len(start):])
					suffixes = suffixes[:min(len(suffixes), limit)]
				}
				return index+1 < limit
			})
		}
	}
	return suffixes, nil
}
