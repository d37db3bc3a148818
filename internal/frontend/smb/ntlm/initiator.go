package ntlm

import (
	"cmp"
	"crypto/rand"
	"time"

	"github.com/blindfs/blindfs/internal/frontend/smb/message"
)

// NewNegotiateToken returns a client's first token, without SPNEGO.
func NewNegotiateToken() []byte {
	return message.Encode(negotiateMessage{prefix{signature, typeNegotiate}, requiredFlags | flagNTLM}, field{}, field{})
}

// AnswerChallenge returns the token with which a client answers the response to NewNegotiateToken.
func (c Credential) AnswerChallenge(challengeToken []byte) (token, sessionKey []byte, err error) {
	challenge, err := message.Decode[challengeMessage](challengeToken)
	pairs, pairsErr := message.Slice(challengeToken, challenge.TargetInfo.Offset, challenge.TargetInfo.Length)
	clientData := message.Encode([8]byte{1, 1}, message.NewFileTime(time.Now()), []byte(rand.Text()[:8]), uint32(0), pairs)
	proof, sessionKey := c.computeProof(nil, challenge.Challenge, clientData)
	response, user, offset := message.Encode(proof, clientData), message.EncodeText(c.User), message.SizeOf[authenticateMessage]()
	fixed := authenticateMessage{Prefix: prefix{signature, typeAuthenticate}, Flags: challenge.Flags, NTResponse: newField(offset, response), User: newField(offset+len(response), user)}
	return message.Encode(fixed, response, user), sessionKey, cmp.Or(err, pairsErr)
}
