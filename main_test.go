package blindfs_test

import (
	"context"
	"crypto/rand"
	"log"
	"os"
	"testing"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
)

func TestMain(m *testing.M) { os.Exit(devclustertest.RunWithCluster(m)) }

// createExampleVolume connects a new client and creates an empty volume.
func createExampleVolume(ctx context.Context) (volume *blindfs.Volume, disconnect func()) {
	client, err := blindfs.Connect(ctx, "")
	if err != nil {
		log.Panic(err)
	}
	name := "test-" + rand.Text()
	if err := client.CreateVolume(ctx, name); err != nil {
		log.Panic(err)
	}
	if volume, err = client.Volume(ctx, name); err != nil {
		log.Panic(err)
	}
	return volume, func() { client.Close() }
}

func createVolume(t *testing.T) (context.Context, *blindfs.Volume) {
	volume, disconnect := createExampleVolume(t.Context())
	t.Cleanup(disconnect)
	return t.Context(), volume
}
