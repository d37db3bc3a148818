package receipt

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// fastAuthenticatorSize distinguishes the result of AuthenticatePut from that of ComputeAuthenticator.
const fastAuthenticatorSize = 24

var zeroNonce = make([]byte, 12)

// ExpandedKey is a Key with the state that AuthenticatePut needs. It is immutable.
type ExpandedKey struct {
	Key
	blockHash cipher.AEAD
}

// Expand takes about as long as AuthenticatePut.
func (k Key) Expand() *ExpandedKey {
	blockKey := computeMAC(k, labelBlockKey, nil)
	blockCipher, _ := aes.NewCipher(blockKey[:]) // It fails only for a key of another size.
	blockHash, _ := cipher.NewGCM(blockCipher)   // It fails only for a cipher other than AES.
	return &ExpandedKey{Key: k, blockHash: blockHash}
}

// AuthenticatePut returns an authenticator that needs feature level 3. It is an HMAC of the put's header and of the GMAC of its
// blocks, which takes a sixth of the time of SHA-256 (journal/put-cost.md).
//
// The GMAC serves as a universal hash, and so needs no nonce: without its key, other blocks of up to 1 MiB have the same value with
// a probability of about 2^-112. That holds only while no value is revealed, so it must never leave this function.
func (k *ExpandedKey) AuthenticatePut(request *wire.PutRequest) []byte {
	return new(k.authenticatePut(request))[:fastAuthenticatorSize]
}

func (k *ExpandedKey) authenticatePut(request *wire.PutRequest) [sha256.Size]byte {
	blockDigest := k.blockHash.Seal(nil, zeroNonce, nil, request.SealedBlocks)
	return computeMAC(k.Key, labelFastAuthenticator, append(appendHeader(make([]byte, 0, 192), request), blockDigest...))
}
