package vfs_test

import (
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/client/vfs"
)

func TestMain(m *testing.M) { os.Exit(devclustertest.RunWithCluster(m)) }

// createVolume connects a new client to the cluster of real processes, and creates an empty volume.
func createVolume(t *testing.T) (context.Context, *vfs.Volume) {
	ctx, name := t.Context(), "test-"+rand.Text()
	client, err := vfs.Connect(ctx, "")
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	require.NoError(t, client.CreateVolume(ctx, name))
	volume, err := client.Volume(ctx, name)
	require.NoError(t, err)
	return ctx, volume
}

func requireContents(t *testing.T, volume *vfs.Volume, path, expected string) {
	t.Helper()
	contents, err := volume.ReadFile(t.Context(), path)
	require.NoError(t, err)
	require.Equal(t, expected, string(contents))
}

const chunkSize = 4 << 20

func generateData(size int) string {
	data := make([]byte, size)
	_, _ = mathrand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return string(data)
}

func createSnapshot(t *testing.T, volume *vfs.Volume) *vfs.Volume {
	require.NoError(t, volume.CreateSnapshot(t.Context(), "monday"))
	snapshot, err := volume.OpenSnapshot(t.Context(), "monday")
	require.NoError(t, err)
	return snapshot
}
