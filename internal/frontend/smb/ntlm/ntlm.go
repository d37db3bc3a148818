// Package ntlm authenticates one user by NTLMv2 ([MS-NLMP]), bare or within SPNEGO (RFC 4178). It refuses NTLMv1 and
// anonymous clients.
package ntlm

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/md5"
	"crypto/rand"
	"crypto/rc4"
	"slices"
	"strings"
	"time"

	"golang.org/x/crypto/md4" //nolint:staticcheck // NTLM is defined with MD4.

	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
)

var signature = [8]byte([]byte("NTLMSSP\x00"))

const (
	typeNegotiate = iota + 1
	typeChallenge
	typeAuthenticate
)

const (
	flagUnicode          = 0x00000001
	flagRequestTarget    = 0x00000004
	flagSign             = 0x00000010
	flagSeal             = 0x00000020
	flagNTLM             = 0x00000200
	flagAlwaysSign       = 0x00008000
	flagTargetIsServer   = 0x00020000
	flagExtendedSecurity = 0x00080000
	flagTargetInfo       = 0x00800000
	flagVersion          = 0x02000000
	flag128              = 0x20000000
	flagKeyExchange      = 0x40000000
	flag56               = 0x80000000

	requiredFlags = flagUnicode | flagExtendedSecurity | flag128
	optionalFlags = flagSign | flagSeal | flagAlwaysSign | flagVersion | flagKeyExchange | flag56
	serverFlags   = requiredFlags | flagRequestTarget | flagNTLM | flagTargetIsServer | flagTargetInfo
)

// The IDs of attribute-value pairs.
const (
	pairEnd uint16 = iota
	pairComputerName
	pairDomainName
	pairDNSComputerName
	pairDNSDomainName
	_
	pairFlags
	pairTimestamp
)

const (
	serverName = "BLINDFS"
	// pairFlagHasMIC announces the message integrity code, which follows the authenticateMessage and a version.
	pairFlagHasMIC = 0x2
	micOffset      = 72
	// An NTLMv2 response is a proof, a fixed part and pairs.
	proofSize   = md5.Size
	pairsOffset = proofSize + 28
)

type field struct {
	Length, MaxLength uint16
	Offset            uint32
}

func newField(offset int, value []byte) field {
	return field{uint16(len(value)), uint16(len(value)), uint32(offset)}
}

type prefix struct {
	Signature [8]byte
	Type      uint32
}

type negotiateMessage struct {
	Prefix prefix
	Flags  uint32
}

type challengeMessage struct {
	Prefix     prefix
	TargetName field
	Flags      uint32
	Challenge  [8]byte
	_          [8]byte
	TargetInfo field
	Version    [8]byte
}

type authenticateMessage struct {
	Prefix                                                                 prefix
	LMResponse, NTResponse, Domain, User, Workstation, EncryptedSessionKey field
	Flags                                                                  uint32
}

type pairHeader struct{ ID, Length uint16 }

// Credential is a user and the password.
type Credential struct{ User, Password string }

func computeHMAC(key []byte, parts ...[]byte) []byte {
	mac := hmac.New(md5.New, key)
	mac.Write(slices.Concat(parts...))
	return mac.Sum(nil)
}

func applyRC4(key, data []byte) []byte {
	stream, _ := rc4.NewCipher(key) // Each key is an MD5 digest, whose size is valid.
	result := make([]byte, len(data))
	stream.XORKeyStream(result, data)
	return result
}

// computeProof returns the NTProofStr and the session base key ([MS-NLMP] 3.3.2). domain is in UTF-16.
func (c Credential) computeProof(domain []byte, challenge [8]byte, clientData []byte) (proof, baseKey []byte) {
	passwordHash := md4.New()
	passwordHash.Write(message.EncodeText(c.Password))
	key := computeHMAC(passwordHash.Sum(nil), message.EncodeText(strings.ToUpper(c.User)), domain)
	proof = computeHMAC(key, challenge[:], clientData)
	return proof, computeHMAC(key, proof)
}

// handshake is the server's state of one authentication.
type handshake struct {
	credential Credential
	challenge  [8]byte
	// transcript has the first two messages.
	transcript []byte
	flags      uint32
	sessionKey []byte
}

// acceptNegotiate returns the challenge.
func (h *handshake) acceptNegotiate(token []byte) ([]byte, error) {
	request, err := message.Decode[negotiateMessage](token)
	if err != nil || request.Prefix != (prefix{signature, typeNegotiate}) {
		return nil, ntstatus.InvalidParameter
	}
	if request.Flags&requiredFlags != requiredFlags {
		return nil, ntstatus.LogonFailure
	}
	h.flags = serverFlags | request.Flags&optionalFlags
	_, _ = rand.Read(h.challenge[:]) // It never fails.
	name := message.EncodeText(serverName)
	var pairs []byte
	for _, id := range []uint16{pairDomainName, pairComputerName, pairDNSDomainName, pairDNSComputerName} {
		pairs = message.Encode(pairs, pairHeader{id, uint16(len(name))}, name)
	}
	pairs = message.Encode(pairs, pairHeader{pairTimestamp, 8}, message.NewFileTime(time.Now()), pairHeader{ID: pairEnd})
	offset := message.SizeOf[challengeMessage]()
	response := message.Encode(challengeMessage{
		Prefix: prefix{signature, typeChallenge}, Flags: h.flags, Challenge: h.challenge, Version: [8]byte{0: 6, 1: 1, 7: 15},
		TargetName: newField(offset, name), TargetInfo: newField(offset+len(name), pairs),
	}, name, pairs)
	h.transcript = slices.Concat(token, response)
	return response, nil
}

// acceptAuthenticate sets the session key if the client knows the password. It accepts any domain.
func (h *handshake) acceptAuthenticate(token []byte) error {
	request, err := message.Decode[authenticateMessage](token)
	response, responseErr := message.Slice(token, request.NTResponse.Offset, request.NTResponse.Length)
	domain, domainErr := message.Slice(token, request.Domain.Offset, request.Domain.Length)
	user, userErr := message.SliceText(token, request.User.Offset, request.User.Length)
	encryptedKey, keyErr := message.Slice(token, request.EncryptedSessionKey.Offset, request.EncryptedSessionKey.Length)
	if cmp.Or(err, responseErr, domainErr, userErr, keyErr) != nil || request.Prefix != (prefix{signature, typeAuthenticate}) {
		return ntstatus.InvalidParameter
	}
	if len(response) < pairsOffset || !strings.EqualFold(user, h.credential.User) {
		return ntstatus.LogonFailure
	}
	proof, key := h.credential.computeProof(domain, h.challenge, response[proofSize:])
	if !hmac.Equal(proof, response[:proofSize]) {
		return ntstatus.LogonFailure
	}
	if h.flags &= request.Flags; h.flags&flagKeyExchange != 0 && h.flags&(flagSign|flagSeal) != 0 {
		if len(encryptedKey) != md5.Size {
			return ntstatus.LogonFailure
		}
		key = applyRC4(key, encryptedKey)
	}
	if flags, _ := message.Decode[uint32](findPair(response[pairsOffset:], pairFlags)); flags&pairFlagHasMIC != 0 {
		mic, err := message.Slice(token, uint16(micOffset), uint16(md5.Size))
		if err != nil || !hmac.Equal(mic, computeHMAC(key, h.transcript, token[:micOffset], make([]byte, md5.Size), token[micOffset+md5.Size:])) {
			return ntstatus.LogonFailure
		}
	}
	h.sessionKey = key
	return nil
}

func findPair(pairs []byte, id uint16) []byte {
	for {
		header, _ := message.Decode[pairHeader](pairs)
		value, err := message.Slice(pairs, uint16(4), header.Length)
		if header.ID == id {
			return value
		} else if header.ID == pairEnd || err != nil {
			return nil
		}
		pairs = pairs[4+len(value):]
	}
}

// signFirstMessage returns the signature of the first message in a direction ([MS-NLMP] 3.4.4.2).
func (h *handshake) signFirstMessage(direction string, data []byte) []byte {
	deriveKey := func(purpose string) []byte {
		key := md5.Sum(slices.Concat(h.sessionKey, []byte("session key to "+direction+" "+purpose+" key magic constant\x00")))
		return key[:]
	}
	sequence := make([]byte, 4)
	checksum := computeHMAC(deriveKey("signing"), sequence, data)[:8]
	if h.flags&flagKeyExchange != 0 {
		checksum = applyRC4(deriveKey("sealing"), checksum)
	}
	return message.Encode(uint32(1), checksum, sequence)
}

func isBareToken(token []byte) bool { return bytes.HasPrefix(token, signature[:]) }
