package receipt

import (
	"crypto/hmac"
	"crypto/sha256"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxCachedKeys bounds a Verifier's cache, at about 1 KiB for each key.
const maxCachedKeys = 16 << 10

// Verifier checks the puts that are forwarded to one server. It is safe for concurrent use.
type Verifier struct {
	secret Secret
	keys   *lru.Cache[rpc.Peer, *ExpandedKey]
}

// NewVerifier returns a Verifier for the keys of secret.
func NewVerifier(secret Secret) *Verifier {
	keys, _ := lru.New[rpc.Peer, *ExpandedKey](maxCachedKeys) // It fails only for a size below 1.
	return &Verifier{secret: secret, keys: keys}
}

// VerifyPut returns the receipt for a forwarded put, if its authenticator is that of origin. It may keep origin.
func (v *Verifier) VerifyPut(origin rpc.Peer, request *wire.PutRequest) (receipt [sha256.Size]byte, isValid bool) {
	key, isCached := v.keys.Peek(origin) // Get would make the executors contend.
	if !isCached {
		key = v.secret.DeriveKey(origin).Expand()
	}
	authenticator := request.Origin.GetAuthenticator()
	if len(authenticator) == fastAuthenticatorSize {
		expected := key.authenticatePut(request)
		isValid = hmac.Equal(authenticator, expected[:fastAuthenticatorSize])
	} else {
		digest := hashPut(request)
		expected := computeMAC(key.Key, labelAuthenticator, digest[:])
		isValid = hmac.Equal(authenticator, expected[:])
	}
	if !isValid {
		return receipt, false
	}
	if !isCached { // Only now, because the forwarder chooses origin, and its size.
		v.keys.Add(origin, key)
	}
	return computeMAC(key.Key, labelReceipt, authenticator), true
}
