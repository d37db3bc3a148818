package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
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
		total, err := measureUsage(t.Context(), volume, "/", func(report usageReport) { reportedPaths = append(reportedPaths, report.Path) })
		require.NoError(t, err)
		require.Less(t, time.Since(start), 10*roundTrip)
		require.Equal(t, usageReport{Path: "/", Size: 300, AllocatedBytes: 100 * 4096, FileCount: 100}, total)
		require.Equal(t, expectedPaths, reportedPaths)
	})
}
