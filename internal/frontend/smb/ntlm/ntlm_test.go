package ntlm

import (
	"encoding/asn1"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/frontend/smb/message"
)

// The values are those of [MS-NLMP] 4.2.4.
func TestProofMatchesSpecification(t *testing.T) {
	domain, server := message.EncodeText("Domain"), message.EncodeText("Server")
	clientData := message.Encode([16]byte{1, 1}, uint64(0xAAAAAAAAAAAAAAAA), uint32(0), pairHeader{pairDomainName, 12}, domain, pairHeader{pairComputerName, 12}, server, uint64(0))
	proof, key := Credential{"User", "Password"}.computeProof(domain, [8]byte{0x01, 0x23, 0x45, 0x67, 0x89, 0xAB, 0xCD, 0xEF}, clientData)
	require.Equal(t, "68cd0ab851e51c96aabc927bebef6a1c", hex.EncodeToString(proof))
	require.Equal(t, "8de40ccadbc14a82f15cb0ad0de95ca3", hex.EncodeToString(key))
}

// FuzzTokens checks that no tokens are accepted without an answer to the current challenge.
func FuzzTokens(f *testing.F) {
	credential := Credential{"user", "password"}
	challenge, _, err := credential.StartAuthentication()(NewNegotiateToken())
	require.NoError(f, err)
	replayed, _, err := credential.AnswerChallenge(challenge)
	require.NoError(f, err)
	f.Add(NewNegotiateToken(), replayed)

	initial := initialToken{Mechanism: spnegoID}
	initial.Init.MechTypes, initial.Init.MechToken = []asn1.ObjectIdentifier{mechanismID}, NewNegotiateToken()
	first, err := asn1.MarshalWithParams(initial, initialParameters)
	require.NoError(f, err)
	second, err := asn1.MarshalWithParams(responseToken{ResponseToken: replayed}, responseParameters)
	require.NoError(f, err)
	f.Add(first, second)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		accept := credential.StartAuthentication()
		for _, token := range [][]byte{first, second} {
			_, key, err := accept(token)
			if require.Nil(t, key); err != nil {
				return
			}
		}
		findPair(second, pairFlags)
	})
}
