package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestRunIsRefusedWithoutEnoughDescriptors(t *testing.T) {
	volume := newMemoryVolume(1)
	volume.cluster = &wire.ClusterInfo{MetaAddresses: make([]string, 3), Placement: &wire.PlacementMap{Servers: make([]*wire.StorageServer, 6)}}
	config := newTestConfig("mixed", volume)
	config.ClientCount, config.DescriptorLimit = 200, 1024
	_, err := Run(t.Context(), config)
	require.ErrorIs(t, err, errcode.TooLarge)
	require.ErrorContains(t, err, "200 clients need 1841 file descriptors")
	require.Empty(t, volume.directories)
}

func TestTrafficIsReportedPerOperation(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *simcluster.Cluster) {
		// Only the client's link takes time, so the latency counts its round trips.
		const roundTrip = 2 * time.Millisecond
		cluster.Net.SetHostFaults("bench", simnet.Faults{MinDelay: roundTrip / 2, MaxDelay: roundTrip / 2})
		result, err := Run(t.Context(), Config{
			Connect:  NewConnector(simcluster.VolumeName, cluster.NewClientConfig("bench")),
			Workload: "small-write", ClientCount: 1, Warmup: time.Second, Duration: time.Second, DataSize: 2 << 20,
		})
		require.NoError(t, err)
		require.InEpsilon(t, 1/result.OpsPerSecond/roundTrip.Seconds(), result.StepsPerOp, 0.1)
		require.GreaterOrEqual(t, result.MessagesPerOp, 2*result.StepsPerOp)
		require.Greater(t, result.WireBytesPerOp, float64(format.SealedBlockSize))
		meanLatency := 0.0
		for _, figures := range result.Phases {
			meanLatency += figures.Mean
			if figures.Name == "put" || figures.Name == "commit" {
				require.InDelta(t, 1, figures.Fraction, 0, figures.Name)
				require.InEpsilon(t, roundTrip.Seconds()*1000, figures.P50, 0.02, figures.Name)
			}
		}
		require.InEpsilon(t, 1000/result.OpsPerSecond, meanLatency, 0.02)
		require.InEpsilon(t, 1, result.ServerLoadPerOp[wire.Commit.Name()].Requests, 0.1)
		for _, role := range []string{"client", "meta", "storage"} {
			require.Positive(t, result.CPUMicrosecondsPerOp[role], role)
		}
	})
}
