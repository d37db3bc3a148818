// Package format defines the identifiers and the block geometry that clients and servers share.
// It holds no key material.
//
// A file is a sequence of blocks. FragmentBlocks aligned blocks form a window, and StripeBlocks
// aligned blocks form a stripe. A fragment never crosses a window, and one write ID has at most one
// fragment per window, so (file, window, write ID) names a fragment. A stripe is stored by one
// placement group.
package format

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"iter"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// Version is the version of every disk and wire format.
const Version = 1

// Block geometry and size limits.
const (
	// BlockSize is the plaintext size of a block.
	BlockSize = 4096
	// SealOverhead is the size of the key epoch, nonce and tag that sealing adds.
	SealOverhead = 4 + 24 + 16
	// SealedBlockSize is the stored size of a block.
	SealedBlockSize = BlockSize + SealOverhead
	// FragmentBlocks is the number of blocks in a window, and so the most in a fragment.
	FragmentBlocks = 256
	// StripeBlocks is the number of consecutive blocks that one placement group stores.
	StripeBlocks = 1024
	// MaxFileSize is the largest file length in bytes.
	MaxFileSize = 1 << 60
	// MaxBlockCount is the block count of the largest file.
	MaxBlockCount = MaxFileSize/BlockSize + 1
	// MaxWriteSize is the largest atomic write or append in bytes.
	MaxWriteSize = 2 << 30
	// MaxRelayBlocks is the most blocks that travel with one request to a metadata server.
	MaxRelayBlocks = 64
	// MaxReservedQuotaBlocks is the most that a session can reserve of a volume's quota in one shard.
	MaxReservedQuotaBlocks = 256 << 20 / BlockSize
	// MaxSlots is the number of operations that a session can have in flight.
	MaxSlots = 1024
	// IDSize is the size of a FileID or WriteID.
	IDSize = 16
)

// ClusterGroup is the index of the Raft group that holds sessions, volumes and the placement map.
// Shards are the groups 1 to shardCount.
const ClusterGroup = 0

// VolumeID identifies a volume. Zero is invalid.
type VolumeID uint64

// FileID identifies a file, directory or symbolic link within a volume.
type FileID [IDSize]byte

// WriteID names one ciphertext per block. The zero value stands for a hole.
type WriteID [IDSize]byte

// RootID is the ID of the root directory of every volume.
var RootID = FileID{IDSize - 1: 1}

// NewFileID returns a random FileID.
func NewFileID() (id FileID) {
	rand.Read(id[:])
	return id
}

// NewWriteID returns a random WriteID.
func NewWriteID() (id WriteID) {
	rand.Read(id[:])
	return id
}

// ParseID converts a wire field to a FileID or WriteID.
func ParseID[ID FileID | WriteID](field []byte) (ID, error) {
	if len(field) != IDSize {
		return ID{}, errcode.New(errcode.InvalidArgument, "ID has %d bytes, expected %d", len(field), IDSize)
	}
	return ID(field), nil
}

func (id FileID) String() string { return hex.EncodeToString(id[:]) }

func (id WriteID) String() string { return hex.EncodeToString(id[:]) }

// GetBlockCount returns the block count of a file of the given length. The last block is the edge
// block; it exists even when length is a multiple of BlockSize.
func GetBlockCount(length int64) uint64 {
	return uint64(length)/BlockSize + 1
}

// SplitRange yields the (first block, block count) pieces of a block range, split at every multiple
// of alignment.
func SplitRange(firstBlock, blockCount, alignment uint64) iter.Seq2[uint64, uint64] {
	return func(yield func(uint64, uint64) bool) {
		for start, end := firstBlock, firstBlock+blockCount; start < end; {
			count := min(end-start, alignment-start%alignment)
			if !yield(start, count) {
				return
			}
			start += count
		}
	}
}

// GetPlacementGroup returns the placement group that stores a block. Consecutive stripes map to
// consecutive groups, from a starting point that the random file ID selects.
func GetPlacementGroup(file FileID, blockIndex uint64, groupCount uint32) uint32 {
	start := binary.BigEndian.Uint64(file[8:]) % uint64(groupCount)
	return uint32((start + blockIndex/StripeBlocks) % uint64(groupCount))
}
