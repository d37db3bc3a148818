package content

// A scan reads the database, which an executor must not do, and costs more than the rest of a commit. So each page lists
// a fingerprint of the write ID of each retained extent, and a commit scans for a reused one only after a match.
//
// The fingerprints of a page are a subset of those of its retained extents. They are thus complete if the file has as many
// as it has retained extents.

import (
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	fingerprintSize = 2
	// maxPageFingerprints covers 16 snapshots between which the whole page was overwritten block by block.
	maxPageFingerprints = 16 * pageBlocks
)

func (f *file) makeFingerprintsKey(block uint64) []byte {
	return binary.BigEndian.AppendUint64(makeFileKey(prefixFingerprints, f.key), getPageStart(block))
}

// findFingerprint returns the offset of the fingerprint of writeID, or -1.
func findFingerprint(fingerprints []byte, writeID format.WriteID) int {
	for offset := 0; offset < len(fingerprints); offset += fingerprintSize {
		if [fingerprintSize]byte(fingerprints[offset:]) == [fingerprintSize]byte(writeID[:]) {
			return offset
		}
	}
	return -1
}

// mayRetainWriteID returns false only if no retained extent in the pages of added has its write ID.
func (f *file) mayRetainWriteID(added extent) bool {
	if f.record.FingerprintCount < f.record.RetainedCount {
		return true
	}
	for block := getPageStart(added.first); block < added.end && f.record.RetainedCount > 0; block += pageBlocks {
		if findFingerprint(f.reader.Get(f.makeFingerprintsKey(block)), added.writeID) >= 0 {
			return true
		}
	}
	return false
}

func (e *editor) addFingerprint(retained extent) {
	if !e.record.ListsFingerprints {
		return
	}
	key := e.makeFingerprintsKey(retained.first)
	if stored := e.reader.Get(key); len(stored) < maxPageFingerprints*fingerprintSize {
		e.batch.tx.Set(key, slices.Concat(stored, retained.writeID[:fingerprintSize]))
		e.record.FingerprintCount++
	}
}

func (e *editor) removeFingerprint(released extent) {
	if e.record.FingerprintCount == 0 {
		return
	}
	key := e.makeFingerprintsKey(released.first)
	stored := e.reader.Get(key)
	offset := findFingerprint(stored, released.writeID)
	switch {
	case offset < 0:
		return
	case len(stored) == fingerprintSize:
		e.batch.tx.Delete(key)
	default:
		e.batch.tx.Set(key, slices.Concat(stored[:offset], stored[offset+fingerprintSize:]))
	}
	e.record.FingerprintCount--
}
