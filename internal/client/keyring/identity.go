package keyring

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"filippo.io/age"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// Identity is the secret of one device: a post-quantum hybrid age identity, and an Ed25519 signing key that
// is derived from it. It is immutable.
type Identity struct {
	decryptionKey *age.HybridIdentity
	signingKey    ed25519.PrivateKey
	recipient     *Recipient
}

// GenerateIdentity returns a random Identity.
func GenerateIdentity() (*Identity, error) {
	key, err := age.GenerateHybridIdentity()
	if err != nil {
		return nil, err
	}
	return newIdentity(key), nil
}

// ParseIdentity parses an age identity file that holds one post-quantum key.
func ParseIdentity(text []byte) (*Identity, error) {
	line, err := findKeyLine(string(text), "identity", "AGE-SECRET-KEY-PQ-1")
	if err != nil {
		return nil, err
	}
	key, err := age.ParseHybridIdentity(line)
	if err != nil {
		// The library's message can quote a part of the secret.
		return nil, errcode.New(errcode.InvalidArgument, "identity has an invalid character, length or checksum")
	}
	return newIdentity(key), nil
}

func newIdentity(key *age.HybridIdentity) *Identity {
	seed := seal.Key(sha256.Sum256([]byte(key.String()))).Derive("blindfs/v1/signing-key", nil)
	return &Identity{decryptionKey: key, signingKey: ed25519.NewKeyFromSeed(seed[:]), recipient: newRecipient(key.Recipient())}
}

// Marshal returns the identity as an age identity file, which contains the secret.
func (i *Identity) Marshal() []byte {
	return fmt.Appendf(nil, "# blindfs identity. Keep this file secret.\n# verifying key: %v\n%v\n", i.VerifyingKey(), i.decryptionKey)
}

// VerifyingKey returns the key that verifies the identity's signatures.
func (i *Identity) VerifyingKey() VerifyingKey {
	return VerifyingKey(i.signingKey.Public().(ed25519.PublicKey))
}

// SigningKey returns the secret key with which a member device authenticates its connections.
func (i *Identity) SigningKey() ed25519.PrivateKey { return i.signingKey }

// Fingerprint returns the fingerprint of the identity's public keys.
func (i *Identity) Fingerprint() Fingerprint {
	return computeFingerprint(i.getDeviceKey(), i.recipient.hash[:])
}

func (i *Identity) getDeviceKey() []byte { return i.signingKey.Public().(ed25519.PublicKey) }

// Recipient returns the key that encrypts to the identity.
func (i *Identity) Recipient() *Recipient { return i.recipient }

// VerifyingKey is an Ed25519 public key. The zero value means that none is configured.
type VerifyingKey [ed25519.PublicKeySize]byte

const verifyingKeyPrefix = "ed25519:"

// ParseVerifyingKey parses the result of VerifyingKey.String.
func ParseVerifyingKey(text string) (VerifyingKey, error) {
	digits, hasPrefix := strings.CutPrefix(text, verifyingKeyPrefix)
	key, err := hex.DecodeString(digits)
	if !hasPrefix || err != nil || len(key) != ed25519.PublicKeySize {
		return VerifyingKey{}, errcode.New(errcode.InvalidArgument, "verifying key is malformed, expected %q and %d hexadecimal digits", verifyingKeyPrefix, 2*ed25519.PublicKeySize)
	}
	return VerifyingKey(key), nil
}

func (k VerifyingKey) String() string { return verifyingKeyPrefix + hex.EncodeToString(k[:]) }

// Fingerprint identifies both public keys of a device. People compare it over a channel that no
// server controls.
type Fingerprint [20]byte

func computeFingerprint(deviceKey, recipientHash []byte) (fingerprint Fingerprint) {
	hash := sha256.Sum256(slices.Concat([]byte("blindfs/v1/fingerprint"), deviceKey, recipientHash))
	copy(fingerprint[:], hash[:])
	return fingerprint
}

// ParseFingerprint parses the result of Fingerprint.String. It ignores case, spaces and separators.
func ParseFingerprint(text string) (Fingerprint, error) {
	digits := strings.Join(strings.FieldsFunc(text, func(r rune) bool { return unicode.IsSpace(r) || r == '-' || r == ':' }), "")
	decoded, err := hex.DecodeString(digits)
	if err != nil || len(decoded) != len(Fingerprint{}) {
		return Fingerprint{}, errcode.New(errcode.InvalidArgument, "fingerprint is %q, expected %d hexadecimal digits", text, 2*len(Fingerprint{}))
	}
	return Fingerprint(decoded), nil
}

// String returns groups of hexadecimal digits that are joined by hyphens.
func (f Fingerprint) String() string {
	return fmt.Sprintf("%x-%x-%x-%x-%x", f[:4], f[4:8], f[8:12], f[12:16], f[16:])
}

// Recipient is a post-quantum hybrid age public key. It is immutable.
type Recipient struct {
	key  *age.HybridRecipient
	hash [sha256.Size]byte
}

// ParseRecipient parses an age recipients file that holds one post-quantum key.
func ParseRecipient(text []byte) (*Recipient, error) {
	line, err := findKeyLine(string(text), "recipient", "age1pq1")
	if err != nil {
		return nil, err
	}
	key, err := age.ParseHybridRecipient(line)
	if err != nil {
		return nil, errcode.New(errcode.InvalidArgument, "recipient has an invalid character, length or checksum")
	}
	return newRecipient(key), nil
}

func newRecipient(key *age.HybridRecipient) *Recipient {
	return &Recipient{key: key, hash: sha256.Sum256([]byte(key.String()))}
}

func (r *Recipient) String() string { return r.key.String() }

// findKeyLine returns the only line of text that is neither blank nor a comment. Its errors never
// quote text, which may hold a secret.
func findKeyLine(text, kind, prefix string) (string, error) {
	var key string
	for line := range strings.FieldsFuncSeq(strings.TrimPrefix(text, "\ufeff"), func(r rune) bool { return r == '\r' || r == '\n' }) {
		switch line = strings.TrimSpace(line); {
		case line == "" || line[0] == '#':
		case !strings.HasPrefix(line, prefix):
			return "", errcode.New(errcode.InvalidArgument, "%s is not a post-quantum age key, expected the prefix %q", kind, prefix)
		case key != "":
			return "", errcode.New(errcode.InvalidArgument, "%s has several keys, expected one", kind)
		default:
			key = line
		}
	}
	if key == "" {
		return "", errcode.New(errcode.InvalidArgument, "%s has no key, expected a line with the prefix %q", kind, prefix)
	}
	return key, nil
}
