// Package receipt authenticates a put that one storage server forwards to another, in both directions.
//
// The client and the second server share a Key, which the client has fetched over its own connection.
// An authenticator proves to that server who made the put, and a receipt proves to the client that the
// server has stored it. The forwarding server can compute neither. It can replay both, which is harmless:
// a put is idempotent, and a receipt is valid only for the identical put.
package receipt

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// The first byte of each MAC's input separates its uses.
const (
	labelKey byte = iota
	labelMemberKey
	labelAuthenticator
	labelReceipt
	labelBlockKey
	labelFastAuthenticator
)

// Secret is the root of one server process's keys, so the server can forget any of them.
type Secret [sha256.Size]byte

// NewSecret returns a random Secret.
func NewSecret() (secret Secret) {
	rand.Read(secret[:])
	return secret
}

// DeriveKey returns the key that the server shares with client.
func (s *Secret) DeriveKey(client rpc.Peer) Key {
	label := labelKey
	if client.IsMember {
		label = labelMemberKey
	}
	return new(computeMAC(s[:], label, append([]byte{byte(client.Role)}, client.Name...)))[:]
}

// Key is shared by one client identity and one server process.
type Key []byte

// ComputeAuthenticator takes the result of HashPut. From feature level 3 on, clients use ExpandedKey.AuthenticatePut.
func (k Key) ComputeAuthenticator(digest []byte) []byte {
	return new(computeMAC(k, labelAuthenticator, digest))[:]
}

// ComputeReceipt returns the receipt for the put that has authenticator.
func (k Key) ComputeReceipt(authenticator []byte) []byte {
	return new(computeMAC(k, labelReceipt, authenticator))[:]
}

var innerPad, innerToOuterPad = slices.Repeat([]byte{0x36}, sha256.BlockSize), slices.Repeat([]byte{0x36 ^ 0x5c}, sha256.BlockSize)

// computeMAC returns HMAC-SHA-256 (RFC 2104) of label and message. crypto/hmac allocates five times for each key.
func computeMAC(key []byte, label byte, message []byte) [sha256.Size]byte {
	if len(key) > sha256.BlockSize {
		digest := sha256.Sum256(key)
		key = digest[:]
	}
	var buffer [4 * sha256.BlockSize]byte
	padded := buffer[:sha256.BlockSize]
	copy(padded, key)
	subtle.XORBytes(padded, padded, innerPad)
	inner := sha256.Sum256(append(append(padded, label), message...))
	subtle.XORBytes(padded, padded, innerToOuterPad)
	return sha256.Sum256(append(padded, inner[:]...))
}

// CopyPut returns a shallow copy of the fields that are forwarded and authenticated: all but Forwards
// and Origin.
func CopyPut(request *wire.PutRequest) *wire.PutRequest {
	return &wire.PutRequest{
		Range:          request.Range,
		Operation:      request.Operation,
		PlacementEpoch: request.PlacementEpoch,
		UseReserve:     request.UseReserve,
		SealedBlocks:   request.SealedBlocks,
	}
}

// HashPut returns the SHA-256 digest of the fields that CopyPut copies.
func HashPut(request *wire.PutRequest) []byte { return new(hashPut(request))[:] }

func hashPut(request *wire.PutRequest) (digest [sha256.Size]byte) {
	hash := sha256.New()
	hash.Write(appendHeader(make([]byte, 0, 256), request))
	hash.Write(request.SealedBlocks)
	hash.Sum(digest[:0])
	return digest
}

// appendHeader appends the size and the encoding of the fields that CopyPut copies, without the blocks.
func appendHeader(buffer []byte, request *wire.PutRequest) []byte {
	header := CopyPut(request)
	header.SealedBlocks = nil
	size := header.SizeVT()
	buffer = slices.Grow(binary.BigEndian.AppendUint32(buffer, uint32(size)), size)
	_, _ = header.MarshalToSizedBufferVT(buffer[len(buffer):][:size]) // No field can fail to encode.
	return buffer[:len(buffer)+size]
}
