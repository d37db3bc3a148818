// Package receipt authenticates a put that one storage server forwards to another, in both directions.
//
// The client and the second server share a Key, which the client has fetched over its own connection.
// An authenticator proves to that server who made the put, and a receipt proves to the client that the
// server has stored it. The forwarding server can compute neither. It can replay both, which is harmless:
// a put is idempotent, and a receipt is valid only for the identical put.
package receipt

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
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
)

// Secret is the root of one server process's keys, so the server stores nothing per client.
type Secret [sha256.Size]byte

// NewSecret returns a random Secret.
func NewSecret() (secret Secret) {
	rand.Read(secret[:])
	return secret
}

// DeriveKey returns the key that the server shares with client.
func (s *Secret) DeriveKey(client rpc.Peer) Key { return new(s.deriveKey(client))[:] }

func (s *Secret) deriveKey(client rpc.Peer) [sha256.Size]byte {
	label := labelKey
	if client.IsMember {
		label = labelMemberKey
	}
	return computeMAC(s[:], label, append(append(make([]byte, 0, 128), byte(client.Role)), client.Name...))
}

// VerifyPut returns the receipt for a forwarded put, if its authenticator is that of origin.
func (s *Secret) VerifyPut(origin rpc.Peer, request *wire.PutRequest) (receipt [sha256.Size]byte, isValid bool) {
	key, digest := s.deriveKey(origin), hashPut(request)
	authenticator := computeMAC(key[:], labelAuthenticator, digest[:])
	if !hmac.Equal(authenticator[:], request.Origin.GetAuthenticator()) {
		return receipt, false
	}
	return computeMAC(key[:], labelReceipt, authenticator[:]), true
}

// Key is shared by one client identity and one server process.
type Key []byte

// ComputeAuthenticator takes the result of HashPut.
func (k Key) ComputeAuthenticator(digest []byte) []byte {
	return new(computeMAC(k, labelAuthenticator, digest))[:]
}

// ComputeReceipt returns the receipt for the put that has authenticator.
func (k Key) ComputeReceipt(authenticator []byte) []byte {
	return new(computeMAC(k, labelReceipt, authenticator))[:]
}

// computeMAC returns HMAC-SHA-256 (RFC 2104) of label and message. crypto/hmac allocates five times for each key.
func computeMAC(key []byte, label byte, message []byte) [sha256.Size]byte {
	const innerPad, outerPad = 0x36, 0x5c
	if len(key) > sha256.BlockSize {
		digest := sha256.Sum256(key)
		key = digest[:]
	}
	var buffer [4 * sha256.BlockSize]byte
	padded := buffer[:sha256.BlockSize]
	copy(padded, key)
	for index := range padded {
		padded[index] ^= innerPad
	}
	inner := sha256.Sum256(append(append(padded, label), message...))
	for index := range padded {
		padded[index] ^= innerPad ^ outerPad
	}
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
	const lengthSize = 4
	header := CopyPut(request)
	header.SealedBlocks = nil
	size := header.SizeVT()
	encoded := slices.Grow(make([]byte, 0, 256), lengthSize+size)[:lengthSize+size]
	binary.BigEndian.PutUint32(encoded, uint32(size))
	_, _ = header.MarshalToSizedBufferVT(encoded[lengthSize:]) // No field can fail to encode.
	hash := sha256.New()
	hash.Write(encoded)
	hash.Write(request.SealedBlocks)
	hash.Sum(digest[:0])
	return digest
}
