package acceptance

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/frontend/mount"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// A mount finds its descriptor of /dev/fuse as the only new one of the process.
func TestMountsOfOneProcessStartConcurrently(t *testing.T) {
	if err := unix.Access("/dev/fuse", unix.R_OK|unix.W_OK); err != nil && os.Getenv("CI") != "true" {
		t.Skipf("FUSE is not available: %v", err)
	}
	const mountCount = 8
	cluster, start := simcluster.Start(t, simcluster.Options{MetaCount: 1, StorageCount: 3}), make(chan struct{})
	ctx, unmount := context.WithCancel(t.Context())
	var starting, serving errgroup.Group
	defer func() {
		unmount()
		require.NoError(t, serving.Wait())
	}()
	var directories []string
	for range mountCount {
		volume, directory := cluster.OpenVolume("mount"), t.TempDir()
		directories = append(directories, directory)
		starting.Go(func() error {
			<-start
			server, err := mount.Mount(ctx, vfs.NewInodes(volume), directory, mount.Options{VolumeName: simcluster.VolumeName, Leases: mount.LeasesOff})
			if err == nil {
				serving.Go(func() error { return server.Serve(ctx) })
			}
			return err
		})
	}
	close(start)
	require.NoError(t, starting.Wait())
	require.NoError(t, os.Mkdir(filepath.Join(directories[0], "shared"), 0o700))
	for _, directory := range directories {
		require.DirExists(t, filepath.Join(directory, "shared"))
	}
}
