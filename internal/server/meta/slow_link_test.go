package meta_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func setRoundTrip(cluster *simcluster.Cluster, node *simcluster.Node, roundTrip time.Duration) {
	cluster.Net.SetHostFaults(node.Name, simnet.Faults{MinDelay: roundTrip / 2, MaxDelay: roundTrip / 2})
}

func runWithSlowRoundTrips(t *testing.T, options simcluster.Options, test func(*testing.T, *simcluster.Cluster, time.Duration)) {
	for _, roundTrip := range []time.Duration{600 * time.Millisecond, 1100 * time.Millisecond} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) { test(t, cluster, roundTrip) })
		})
	}
}

func TestDistantServerRejoins(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithSlowRoundTrips(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster, roundTrip time.Duration) {
		f := newQuotaFixture(t, cluster, 0)
		cluster.Meta[2].Crash()
		setRoundTrip(cluster, cluster.Meta[2], roundTrip)
		cluster.Meta[2].Start()
		time.Sleep(time.Minute)
		// The groups now have a quorum only if the distant server votes.
		cluster.Net.Isolate(cluster.Meta[0].Name)
		cluster.Net.SetHostFaults(cluster.Meta[2].Name, simnet.Faults{})
		f.createFiles(1)
	})
}

func TestDistantRunningServerIsNotReplaced(t *testing.T) {
	runWithSlowRoundTrips(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster, roundTrip time.Duration) {
		operator := cluster.Dial("operator", nil)
		setRoundTrip(cluster, cluster.Meta[2], roundTrip)
		time.Sleep(30 * time.Second)
		_, err := metaclient.Call(t.Context(), operator.Meta(), format.ClusterGroup, wire.ReplaceMember, &wire.MetaMember{Name: cluster.Meta[2].Name, Address: "replacement:1"})
		require.ErrorContains(t, err, "still runs")
	})
}

func TestShardStaysWithNearbyLeader(t *testing.T) {
	simcluster.Run(t, simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.ShardCount = 4 }}, func(t *testing.T, cluster *simcluster.Cluster) {
		f := newQuotaFixture(t, cluster, 0)
		files := f.createFiles(32)
		cluster.Meta[2].Crash()
		time.Sleep(10 * time.Second)
		setRoundTrip(cluster, cluster.Meta[2], 1100*time.Millisecond)
		cluster.Meta[2].Start()
		for index := range 400 {
			startTime := time.Now()
			require.NoError(t, f.Truncate(t.Context(), files[index%len(files)], 1))
			if index >= 200 {
				require.Less(t, time.Since(startTime), 500*time.Millisecond)
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestTombstonesReachDistantShard(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const fileCount = 300
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.ShardCount = 4 }}
	runWithSlowRoundTrips(t, options, func(t *testing.T, cluster *simcluster.Cluster, roundTrip time.Duration) {
		f := newQuotaFixture(t, cluster, 0)
		f.createFiles(fileCount)
		time.Sleep(30 * time.Second) // The leaders spread over the servers.
		for index := range fileCount {
			require.NoError(t, f.Unlink(t.Context(), format.RootID, fmt.Sprint(index)))
		}
		setRoundTrip(cluster, cluster.Meta[2], roundTrip)
		time.Sleep(time.Minute)
		require.Zero(t, f.getUsedBlocks())
	})
}
