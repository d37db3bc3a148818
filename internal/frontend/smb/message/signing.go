package message

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/aead/cmac"
)

// SigningAlgorithm is the ID of a MAC ([MS-SMB2] 2.2.3.1.7).
type SigningAlgorithm uint16

// The supported algorithms. AESCMAC is the default.
const (
	AESCMAC SigningAlgorithm = 1
	AESGMAC SigningAlgorithm = 2
)

const (
	flagsOffset     = 16
	signatureOffset = 48
)

// Signer signs and verifies the messages of a session. It is safe for concurrent use.
type Signer struct {
	block cipher.Block
	// gcm is nil for AESCMAC.
	gcm cipher.AEAD
}

// NewSigner derives the signing key of a session ([MS-SMB2] 3.1.4.2).
func NewSigner(algorithm SigningAlgorithm, sessionKey []byte, preauthHash PreauthHash) (*Signer, error) {
	// This is the one round of SP 800-108 in counter mode that 128 bits need.
	derivation := hmac.New(sha256.New, sessionKey)
	derivation.Write(slices.Concat([]byte("\x00\x00\x00\x01SMBSigningKey\x00\x00"), preauthHash[:], []byte{0, 0, 0, 128}))
	block, err := aes.NewCipher(derivation.Sum(nil)[:16])
	signer := &Signer{block: block}
	if err == nil && algorithm == AESGMAC {
		signer.gcm, err = cipher.NewGCM(block)
	}
	return signer, err
}

// computeSignature zeroes the signature field of encoded.
func (s *Signer) computeSignature(encoded []byte) []byte {
	clear(encoded[signatureOffset:HeaderSize])
	if s.gcm == nil {
		signature, _ := cmac.Sum(encoded, s.block, aes.BlockSize) // It fails only for other block and tag sizes.
		return signature
	}
	header, _ := Decode[Header](encoded)
	role := header.Flags & FlagResponse
	if header.Command == Cancel {
		role |= 2
	}
	return s.gcm.Seal(nil, binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, header.MessageID), role), nil, encoded)
}

// Sign sets FlagSigned and the signature of a message.
func (s *Signer) Sign(encoded []byte) {
	encoded[flagsOffset] |= byte(FlagSigned)
	copy(encoded[signatureOffset:], s.computeSignature(encoded))
}

// Verify reports whether m has a valid signature. It zeroes that in m.Bytes.
func (s *Signer) Verify(m Message) bool {
	return m.Flags&FlagSigned != 0 && hmac.Equal(m.Signature[:], s.computeSignature(m.Bytes))
}
