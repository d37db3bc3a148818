package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestConcurrentTrashPolicyCommandsKeepBothLimits(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *simcluster.Cluster) {
		near, distant := simulatedHost{cluster: cluster, name: "near", directory: t.TempDir()}, simulatedHost{cluster: cluster, name: "distant", directory: t.TempDir()}
		volume := cluster.OpenVolume("observer")
		time.Sleep(10 * time.Second) // The cluster reaches its feature level.
		cluster.Net.SetHostFaults("distant", simnet.Faults{MinDelay: 10 * time.Millisecond, MaxDelay: 10 * time.Millisecond})
		for round := 1; round <= 15; round++ {
			result := make(chan error, 1)
			go func() {
				_, err := distant.runCommand(t.Context(), fmt.Sprint("trash policy --max-entries ", round))
				result <- err
			}()
			time.Sleep(time.Duration(round) * 15 * time.Millisecond)
			_, err := near.runCommand(t.Context(), fmt.Sprintf("trash policy --retention %dh", round))
			require.NoError(t, err)
			require.NoError(t, <-result)
			summary, err := volume.GetTrashSummary(t.Context())
			require.NoError(t, err)
			require.EqualValues(t, round, summary.Policy.MaxRecordCount)
			require.Equal(t, time.Duration(round)*time.Hour, summary.Policy.GetRetention())
		}
	})
}

func TestTrashPolicyThatErasesEntriesNeedsConfirmation(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *simcluster.Cluster) {
		host := simulatedHost{cluster: cluster, name: "operator", directory: t.TempDir()}
		time.Sleep(10 * time.Second) // The cluster reaches its feature level.
		for _, line := range []string{"mkdir /first", "mkdir /second", "rm -r /first /second", "trash policy --retention 1h --max-entries 2"} {
			_, err := host.runCommand(t.Context(), line)
			require.NoError(t, err, line)
		}
		time.Sleep(2 * time.Second)
		for _, flag := range []string{"--retention 0", "--retention 1s", "--max-entries 1"} {
			_, err := host.runCommand(t.Context(), "trash policy "+flag)
			require.ErrorContains(t, err, "--yes", flag)
		}
		output, err := host.runCommand(t.Context(), "trash policy")
		require.NoError(t, err)
		require.Contains(t, output, "retention 1h0m0s, 2 of at most 2 entries")
		_, err = host.runCommand(t.Context(), "trash policy --retention 0 --yes")
		require.NoError(t, err)
	})
}
