package snapshot

import "github.com/blindfs/blindfs/internal/server/kv"

// ListIDs returns the snapshots of volume of which the shard keeps versions.
func (s *State) ListIDs(reader kv.Reader, volume uint64) []uint64 {
	if s.droppingID != 0 {
		return append(loadIDs(reader, volume), s.droppingID)
	}
	return loadIDs(reader, volume)
}
