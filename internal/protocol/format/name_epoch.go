package format

import "encoding/binary"

// AppendNameEpoch appends the prefix of the name hashes of a key epoch. Later epochs sort first, so a name
// that is removed and added again never moves ahead of a listing that has returned it.
func AppendNameEpoch(destination []byte, epoch uint32) []byte {
	return binary.BigEndian.AppendUint32(destination, ^epoch)
}

// GetNameEpoch returns the key epoch of a name hash.
func GetNameEpoch(hash []byte) uint32 { return ^binary.BigEndian.Uint32(hash) }
