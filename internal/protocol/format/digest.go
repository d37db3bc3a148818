package format

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// Digest is a checksum of a set of block versions. The digest of a union of disjoint sets is the sum of
// their digests, so it is independent of how the set is divided into ranges. It detects accidental
// differences only.
type Digest uint64

// GetRangeDigest returns the digest of the blocks [first, end) of one write. It is the difference of
// the hashes of the two boundaries, so that the common boundary of adjacent ranges cancels out.
func GetRangeDigest(volume VolumeID, file FileID, writeID WriteID, first, end uint64) Digest {
	var buffer [8 + 2*IDSize + 8]byte
	prefix := append(append(binary.BigEndian.AppendUint64(buffer[:0], uint64(volume)), file[:]...), writeID[:]...)
	firstHash := xxhash.Sum64(binary.BigEndian.AppendUint64(prefix, first))
	return Digest(xxhash.Sum64(binary.BigEndian.AppendUint64(prefix, end)) - firstHash)
}
