package snapshot

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// reader reads a volume's keys as they were in a snapshot. A key that never gets versions has its live value.
type reader struct {
	live kv.Reader
	id   uint64
}

// NewReader returns a reader of a snapshot, or FileDeleted. Its Scan also visits, with a nil value, the keys
// that only other snapshots or the live volume have, so that the caller can bound its time.
func NewReader(live kv.Reader, volume, id uint64) (kv.Reader, error) {
	if !slices.Contains(loadIDs(live, volume), id) {
		return nil, newMissingError(volume, id)
	}
	return reader{live, id}, nil
}

// FindNewestWithout returns the newest snapshot of volume that lacks key, or 0. The key must exist, and never have been deleted.
func FindNewestWithout(live kv.Reader, volume uint64, key []byte) uint64 {
	ids := loadIDs(live, volume)
	if count := sort.Search(len(ids), func(index int) bool { return reader{live, ids[index]}.Get(key) != nil }); count > 0 {
		return ids[count-1]
	}
	return 0
}

// ContainsValue reports whether matches accepts the value of key in any snapshot of volume that has the key.
func ContainsValue(live kv.Reader, volume uint64, key []byte, matches func(id uint64, value []byte) bool) bool {
	var value []byte
	var lastID uint64
	for _, id := range loadIDs(live, volume) {
		if id > lastID {
			value, lastID = reader{live, id}.findVersion(key)
		}
		if value != nil && matches(id, value) {
			return true
		}
	}
	return false
}

// ListIDs returns the snapshots of volume, ascending.
func ListIDs(live kv.Reader, volume uint64) []uint64 { return loadIDs(live, volume) }

// newMissingError avoids NotFound, which would tell a client that the snapshot lacks a name.
func newMissingError(volume, id uint64) error {
	return errcode.New(errcode.FileDeleted, "snapshot %d of volume %016x does not exist", id, volume)
}

// Get implements kv.Reader.
func (r reader) Get(key []byte) []byte {
	value, _ := r.findVersion(key)
	return value
}

// findVersion returns the value of key, which the snapshots through lastID share.
func (r reader) findVersion(key []byte) (value []byte, lastID uint64) {
	lastID = math.MaxUint64
	r.live.Scan(makeVersionKey(key, r.id), makeVersionKey(key, lastID), func(versionKey, version []byte) bool {
		if lastID = binary.BigEndian.Uint64(versionKey[len(versionKey)-8:]); len(version) > 0 {
			value = version
		}
		return false
	})
	if lastID == math.MaxUint64 {
		value = r.live.Get(key)
	}
	return value, lastID
}

// Scan implements kv.Reader for an upper bound from kv.GetPrefixEnd.
func (r reader) Scan(lower, upper []byte, visit func(key, value []byte) bool) {
	versionUpper := slices.Concat([]byte{prefixVersion}, upper)
	findVersioned := func(versionLower []byte) []byte {
		if key := r.findFirstKey(versionLower, versionUpper); key != nil {
			return key[1 : len(key)-8]
		}
		return nil
	}
	liveKey, versionedKey := r.findFirstKey(lower, upper), findVersioned(slices.Concat([]byte{prefixVersion}, lower))
	if versionedKey != nil && bytes.Compare(versionedKey, lower) < 0 { // It is a prefix of lower.
		versionedKey = findVersioned(makeVersionKey(versionedKey, math.MaxUint64))
	}
	for liveKey != nil || versionedKey != nil {
		key := liveKey
		if key == nil || versionedKey != nil && bytes.Compare(versionedKey, key) < 0 {
			key = versionedKey
		}
		if !visit(key, r.Get(key)) {
			return
		}
		if bytes.Equal(key, liveKey) {
			liveKey = r.findFirstKey(slices.Concat(key, []byte{0}), upper)
		}
		if bytes.Equal(key, versionedKey) {
			versionedKey = findVersioned(makeVersionKey(key, math.MaxUint64))
		}
	}
}

func (r reader) findFirstKey(lower, upper []byte) (first []byte) {
	r.live.Scan(lower, upper, func(key, _ []byte) bool {
		first = key
		return false
	})
	return first
}
