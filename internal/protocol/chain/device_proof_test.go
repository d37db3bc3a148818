package chain

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

func FuzzVerifyDeviceProof(f *testing.F) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	valid := SignDeviceProof(1, key)
	f.Add(uint64(1), valid)
	f.Add(uint64(2), valid)
	f.Add(uint64(1), valid[:ed25519.PublicKeySize])
	f.Fuzz(func(t *testing.T, volume uint64, proof []byte) {
		deviceKey, err := VerifyDeviceProof(volume, proof)
		if err != nil {
			require.ErrorIs(t, err, errcode.PermissionDenied)
		}
		require.Equal(t, volume == 1 && bytes.Equal(proof, valid), bytes.Equal(deviceKey, key.Public().(ed25519.PublicKey)))
	})
}
