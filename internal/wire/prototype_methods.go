package wire

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/rpc"
)

// Methods of the coordinator and speculative read prototypes.
var (
	Coordinate       = rpc.NewMethod[CoordinateRequest, SignedVerdict](45, "Coordinate", rpc.RoleStorage, rpc.RoleClient)
	Replicate        = rpc.NewMethod[ReplicateRequest, Receipt](46, "Replicate", rpc.RoleStorage, rpc.RoleStorage)
	GetNewest        = rpc.NewMethod[GetNewestRequest, GetNewestResponse](47, "GetNewest", rpc.RoleStorage, rpc.RoleClient)
	Forward          = rpc.NewMethod[ForwardRequest, ForwardResponse](35, "Forward", rpc.RoleMeta, rpc.RoleStorage)
	GetForwardingKey = rpc.NewMethod[Empty, ForwardingKey](36, "GetForwardingKey", rpc.RoleMeta, rpc.RoleClient, rpc.RoleStorage)
)

// ComputeMAC returns the HMAC-SHA256 of a purpose and length-prefixed parts.
func ComputeMAC(key []byte, purpose string, parts ...[]byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(purpose))
	var size [4]byte
	for _, part := range parts {
		binary.BigEndian.PutUint32(size[:], uint32(len(part)))
		mac.Write(size[:])
		mac.Write(part)
	}
	return mac.Sum(nil)
}

// SplitFragments returns the puts of a commit, or nil if sealedBlocks does not match its extents.
func SplitFragments(commit *CommitRequest, sealedBlocks []byte) (puts []*PutRequest) {
	for _, extent := range commit.Extents {
		for first, count := range format.SplitRange(extent.FirstBlock, uint64(extent.BlockCount), format.FragmentBlocks) {
			size := int(count) * format.SealedBlockSize
			if size > len(sealedBlocks) {
				return nil
			}
			puts = append(puts, &PutRequest{
				Range:     &FragmentRange{Volume: commit.Volume, File: commit.File, WriteId: extent.WriteId, FirstBlock: first, BlockCount: uint32(count)},
				Operation: commit.Operation, UseReserve: commit.UseReserve, PlacementEpoch: extent.PlacementEpoch, SealedBlocks: sealedBlocks[:size],
			})
			sealedBlocks = sealedBlocks[size:]
		}
	}
	return puts
}

// GetFragmentDigests covers everything that a replica stores for puts, so a coordinator cannot alter it.
func GetFragmentDigests(puts []*PutRequest) (digests []byte) {
	for _, put := range puts {
		hash := sha256.New()
		hash.Write(MustMarshal(&PutRequest{Range: put.Range, Operation: put.Operation, PlacementEpoch: put.PlacementEpoch}))
		hash.Write(put.SealedBlocks)
		digests = hash.Sum(digests)
	}
	return digests
}
