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
func (s *Secret) DeriveKey(client rpc.Peer) Key {
	label := labelKey
	if client.IsMember {
		label = labelMemberKey
	}
	return computeMAC(s[:], label, append([]byte{byte(client.Role)}, client.Name...))
}

// Key is shared by one client identity and one server process.
type Key []byte

// ComputeAuthenticator takes the result of HashPut.
func (k Key) ComputeAuthenticator(digest []byte) []byte {
	return computeMAC(k, labelAuthenticator, digest)
}

// ComputeReceipt returns the receipt for the put that has authenticator.
func (k Key) ComputeReceipt(authenticator []byte) []byte {
	return computeMAC(k, labelReceipt, authenticator)
}

func computeMAC(key []byte, label byte, message []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte{label})
	mac.Write(message)
	return mac.Sum(nil)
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
func HashPut(request *wire.PutRequest) []byte {
	header := CopyPut(request)
	header.SealedBlocks = nil
	encoded, _ := header.MarshalVT() // No field can fail to encode.
	hash := sha256.New()
	hash.Write(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))))
	hash.Write(encoded)
	hash.Write(request.SealedBlocks)
	return hash.Sum(nil)
}
