package client_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

func createFile(t *testing.T, volume *client.Volume, data []byte) format.FileID {
	t.Helper()
	info, err := volume.Create(t.Context(), format.RootID, format.NewFileID().String(), client.NewInode{Mode: 0o644, Data: data})
	require.NoError(t, err)
	return info.ID
}

func readFile(t *testing.T, volume *client.Volume, file format.FileID) []byte {
	t.Helper()
	snapshot, err := volume.Pin(t.Context(), file)
	require.NoError(t, err)
	defer snapshot.Close()
	data := make([]byte, snapshot.Info().Size+1)
	byteCount, err := snapshot.ReadAt(t.Context(), data, 0)
	require.NoError(t, err)
	return data[:byteCount]
}

func newRandomBytes(seed uint64, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16), byte(seed >> 24)}).Read(data)
	return data
}

// writeModel applies a write to a byte array.
func writeModel(model, data []byte, offset int) []byte {
	if len(data) == 0 {
		return model
	}
	model = truncateModel(model, max(len(model), offset+len(data)))
	copy(model[offset:], data)
	return model
}

func truncateModel(model []byte, length int) []byte {
	return append(model[:min(length, len(model))], make([]byte, max(0, length-len(model)))...)
}
