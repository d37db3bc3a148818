package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// The clock is virtual, so elapsed time counts round trips.
func TestUsageIsListedConcurrentlyAndReportedInOrder(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		const roundTrip = 30 * time.Millisecond
		volume, err := vfs.NewClient(cluster.Dial("client", nil), simcluster.VolumeName).Volume(t.Context(), "")
		require.NoError(t, err)
		var expectedPaths, reportedPaths []string
		for outer := range 10 {
			for inner := range 10 {
				path := fmt.Sprintf("/%d/%d", outer, inner)
				require.NoError(t, volume.MkdirAll(t.Context(), path, 0o755))
				require.NoError(t, volume.WriteFile(t.Context(), path+"/file", []byte("abc"), 0o644))
				expectedPaths = append(expectedPaths, path)
			}
			expectedPaths = append(expectedPaths, fmt.Sprint("/", outer))
		}
		time.Sleep(10 * time.Second) // The leaders settle.
		cluster.Net.SetHostFaults("client", simnet.Faults{MinDelay: roundTrip / 2, MaxDelay: roundTrip / 2})

		start := time.Now()
		total, err := volume.MeasureUsage(t.Context(), "/", func(report vfs.Usage) { reportedPaths = append(reportedPaths, report.Path) })
		require.NoError(t, err)
		require.Less(t, time.Since(start), 10*roundTrip)
		require.Equal(t, vfs.Usage{Path: "/", Size: 300, AllocatedBytes: 100 * 4096, FileCount: 100}, total)
		require.Equal(t, expectedPaths, reportedPaths)
	})
}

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
			_, err := snapshot.MeasureUsage(ctx, "/", func(vfs.Usage) {})
			result <- err
		}()
		time.Sleep(1500 * time.Millisecond)
		require.NoError(t, volumes["near"].DeleteSnapshot(ctx, "monday"))
		require.ErrorIs(t, <-result, errcode.FileDeleted)
	})
}

// A listing can succeed although another shard has dropped the snapshot, so only the cluster group can vouch for the total.
func TestUsageOfSnapshotDeletedBeforeTheTotalFails(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx := t.Context()
		volume, err := vfs.NewClient(cluster.Dial("client", nil), simcluster.VolumeName).Volume(ctx, "")
		require.NoError(t, err)
		time.Sleep(10 * time.Second) // The cluster reaches its feature level.
		require.NoError(t, volume.MkdirAll(ctx, "/a", 0o755))
		require.NoError(t, volume.CreateSnapshot(ctx, "monday"))
		snapshot, err := volume.OpenSnapshot(ctx, "monday")
		require.NoError(t, err)
		_, err = snapshot.MeasureUsage(ctx, "/", func(vfs.Usage) {})
		require.NoError(t, err)
		_, err = snapshot.MeasureUsage(ctx, "/", func(vfs.Usage) { require.NoError(t, volume.DeleteSnapshot(ctx, "monday")) })
		require.ErrorIs(t, err, errcode.FileDeleted)
	})
}
