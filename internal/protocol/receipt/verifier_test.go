package receipt_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/receipt"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

var origin = rpc.Peer{Role: rpc.RoleClient, Name: "client"}

var authenticatorsByLevel = map[string]func(*receipt.ExpandedKey, *wire.PutRequest) []byte{
	"level 2": func(key *receipt.ExpandedKey, put *wire.PutRequest) []byte {
		return key.ComputeAuthenticator(receipt.HashPut(put))
	},
	"level 3": (*receipt.ExpandedKey).AuthenticatePut,
}

func newPut(size int) *wire.PutRequest {
	return &wire.PutRequest{
		Range:     &wire.FragmentRange{Volume: 1, File: make([]byte, 16), WriteId: make([]byte, 16), BlockCount: 1},
		Operation: &wire.OperationID{Session: 1, Sequence: 2, Nonce: 3}, PlacementEpoch: 4, SealedBlocks: make([]byte, size), Origin: &wire.PutOrigin{},
	}
}

func TestVerifierAcceptsOnlyTheAuthenticatedPut(t *testing.T) {
	const size = 200
	modifications := map[string]func(*wire.PutRequest){
		"longer blocks":         func(put *wire.PutRequest) { put.SealedBlocks = append(put.SealedBlocks, 0) },
		"shorter blocks":        func(put *wire.PutRequest) { put.SealedBlocks = put.SealedBlocks[1:] },
		"other write ID":        func(put *wire.PutRequest) { put.Range.WriteId[15]++ },
		"other operation":       func(put *wire.PutRequest) { put.Operation.Nonce++ },
		"other placement epoch": func(put *wire.PutRequest) { put.PlacementEpoch++ },
		"use of the reserve":    func(put *wire.PutRequest) { put.UseReserve = true },
		"no authenticator":      func(put *wire.PutRequest) { put.Origin = nil },
		"truncated authenticator": func(put *wire.PutRequest) {
			put.Origin.Authenticator = put.Origin.Authenticator[:len(put.Origin.Authenticator)-8]
		},
	}
	for level, authenticate := range authenticatorsByLevel {
		t.Run(level, func(t *testing.T) {
			secret := receipt.NewSecret()
			verifier, key := receipt.NewVerifier(secret), secret.DeriveKey(origin).Expand()
			authenticator := authenticate(key, newPut(size))
			verify := func(verifier *receipt.Verifier, origin rpc.Peer, modify func(*wire.PutRequest)) bool {
				put := newPut(size)
				put.Origin.Authenticator = authenticator
				modify(put)
				actual, isValid := verifier.VerifyPut(origin, put)
				require.Equal(t, isValid, bytes.Equal(key.ComputeReceipt(authenticator), actual[:]))
				return isValid
			}
			keepPut := func(*wire.PutRequest) {}
			require.True(t, verify(verifier, origin, keepPut))
			require.True(t, verify(verifier, origin, keepPut), "with the cached key")
			require.False(t, verify(verifier, rpc.Peer{Role: origin.Role, Name: origin.Name, IsMember: true}, keepPut), "other identity")
			require.False(t, verify(receipt.NewVerifier(receipt.NewSecret()), origin, keepPut), "other process")
			for name, modify := range modifications {
				require.False(t, verify(verifier, origin, modify), name)
			}
			for index := range size {
				require.False(t, verify(verifier, origin, func(put *wire.PutRequest) { put.SealedBlocks[index]++ }), "byte %d", index)
			}
		})
	}
}

func BenchmarkVerifyPut(b *testing.B) {
	for level, authenticate := range authenticatorsByLevel {
		b.Run(level, func(b *testing.B) {
			secret, put := receipt.NewSecret(), newPut(format.SealedBlockSize)
			verifier := receipt.NewVerifier(secret)
			put.Origin.Authenticator = authenticate(secret.DeriveKey(origin).Expand(), put)
			for b.Loop() {
				if _, isValid := verifier.VerifyPut(origin, put); !isValid {
					b.Fatal("the authenticator was refused")
				}
			}
		})
	}
}
