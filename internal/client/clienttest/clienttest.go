// Package clienttest has the helpers that the tests of the client packages share.
package clienttest

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// CreateFile creates a file with data and a random name in the root directory.
func CreateFile(t *testing.T, volume *client.Volume, data []byte) format.FileID {
	t.Helper()
	info, err := volume.Create(t.Context(), format.RootID, format.NewFileID().String(), namespace.NewInode{Mode: 0o644, Data: data})
	require.NoError(t, err)
	return info.ID
}

// ReadFile returns the contents of file at one generation.
func ReadFile(t *testing.T, volume *client.Volume, file format.FileID) []byte {
	t.Helper()
	snapshot, err := volume.Pin(t.Context(), file)
	require.NoError(t, err)
	defer snapshot.Close()
	data := make([]byte, snapshot.Info().Size+1)
	byteCount, err := snapshot.ReadAt(t.Context(), data, 0)
	require.NoError(t, err)
	return data[:byteCount]
}

// NewRandomBytes returns size bytes that depend only on seed.
func NewRandomBytes(seed uint64, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16), byte(seed >> 24)}).Read(data)
	return data
}

// WriteModel applies a write to a byte array.
func WriteModel(model, data []byte, offset int) []byte {
	if len(data) == 0 {
		return model
	}
	model = TruncateModel(model, max(len(model), offset+len(data)))
	copy(model[offset:], data)
	return model
}

// TruncateModel applies a truncate to a byte array.
func TruncateModel(model []byte, length int) []byte {
	return append(model[:min(length, len(model))], make([]byte, max(0, length-len(model)))...)
}

// CreateInode calls Create, which must succeed.
func CreateInode(t *testing.T, v *client.Volume, parent format.FileID, name string, inode namespace.NewInode) namespace.Info {
	info, err := v.Create(t.Context(), parent, name, inode)
	require.NoError(t, err)
	return info
}

// NewByteLock returns a lock on the byte at offset.
func NewByteLock(mode lock.Mode, offset int64) lock.Lock {
	return lock.Lock{Mode: mode, First: offset, Last: offset, Owner: 1}
}

// TryLock reports whether SetLock applied change.
func TryLock(t *testing.T, volume *client.Volume, file format.FileID, change lock.Lock) bool {
	t.Helper()
	conflict, err := volume.SetLock(t.Context(), file, change)
	require.NoError(t, err)
	return conflict == nil
}

// WaitForLock repeats SetLock until no lock conflicts with change.
func WaitForLock(ctx context.Context, volume *client.Volume, file format.FileID, change lock.Lock) error {
	for {
		conflict, err := volume.SetLock(ctx, file, change)
		if conflict == nil {
			return err
		}
		if err := conflict.Wait(ctx); err != nil {
			return err
		}
	}
}

// EnableReadLeases enables leases on Go's clock, which a testing/synctest bubble controls.
func EnableReadLeases(volume *client.Volume) {
	start := time.Now()
	volume.EnableReadLeases(func() time.Duration { return time.Since(start) })
}
