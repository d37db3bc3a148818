package receipt

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestMACEqualsStandardLibrary(t *testing.T) {
	data := make([]byte, 600)
	rand.Read(data)
	for keyLength := range 130 {
		for _, messageLength := range []int{0, 32, 54, 55, 191, 192, 400} {
			key, message := data[:keyLength], data[200:][:messageLength]
			expected := hmac.New(sha256.New, key)
			expected.Write(append([]byte{labelReceipt}, message...))
			require.Equal(t, expected.Sum(nil), Key(key).ComputeReceipt(message))
		}
	}
}

func TestVerifyPutAcceptsOnlyOriginAndDoesNotAllocate(t *testing.T) {
	secret, origin := NewSecret(), rpc.Peer{Role: rpc.RoleClient, Name: "client"}
	request := &wire.PutRequest{Range: &wire.FragmentRange{Volume: 1}, PlacementEpoch: 2}
	header, err := request.MarshalVT()
	require.NoError(t, err)
	request.SealedBlocks = []byte("blocks")
	digest := sha256.Sum256(slices.Concat([]byte{0, 0, 0, byte(len(header))}, header, request.SealedBlocks))
	key := secret.DeriveKey(origin)
	request.Origin = &wire.PutOrigin{Authenticator: key.ComputeAuthenticator(digest[:])}

	verifier := NewVerifier(secret)
	actual, isValid := verifier.VerifyPut(origin, request)
	require.True(t, isValid)
	require.Equal(t, key.ComputeReceipt(request.Origin.Authenticator), actual[:])
	_, isValid = verifier.VerifyPut(rpc.Peer{Role: rpc.RoleClient, Name: "other"}, request)
	require.False(t, isValid)
	require.Zero(t, testing.AllocsPerRun(10, func() { verifier.VerifyPut(origin, request) }))
}
