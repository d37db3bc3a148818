package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestUsageOfDeletedSnapshotFails(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, volumes := t.Context(), map[string]*vfs.Volume{}
		for _, host := range []string{"near", "distant"} {
			var err error
			volumes[host], err = vfs.NewClient(cluster.Dial(host, nil), simcluster.VolumeName).Volume(ctx, "")
			require.NoError(t, err)
		}
		time.Sleep(10 * time.Second) // The cluster reaches its feature level.
		require.NoError(t, volumes["near"].MkdirAll(ctx, "/a/b/c/d/e/f/g/h", 0o755))
		require.NoError(t, volumes["near"].CreateSnapshot(ctx, "monday"))
		snapshot, err := volumes["distant"].OpenSnapshot(ctx, "monday")
		require.NoError(t, err)
		cluster.Net.SetHostFaults("distant", simnet.Faults{MinDelay: 200 * time.Millisecond, MaxDelay: 200 * time.Millisecond})
		result := make(chan error, 1)
		go func() {
			_, err := measureUsage(ctx, snapshot, "/", func(usageReport) {})
			result <- err
		}()
		time.Sleep(1500 * time.Millisecond)
		require.NoError(t, volumes["near"].DeleteSnapshot(ctx, "monday"))
		require.ErrorIs(t, <-result, errcode.FileDeleted)
	})
}
