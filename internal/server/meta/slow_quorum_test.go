package meta_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func (f *linkFixture) setRoundTripTime(first, second string, roundTripTime time.Duration) {
	f.cluster.Net.SetLinkFaults(first, second, simnet.Faults{MinDelay: roundTripTime / 2, MaxDelay: roundTripTime / 2})
}

func TestServerRegainsVoteBehindBrokenLinkBesideSlowLink(t *testing.T) {
	runWithLinkFixture(t, 3, func(t *testing.T, f *linkFixture) {
		f.cluster.Meta[1].Crash()
		f.breakLinksOfMeta1("both", "meta2")
		time.Sleep(5 * time.Second)
		f.setRoundTripTime("meta1", "meta3", 800*time.Millisecond)
		time.Sleep(2 * time.Second)
		f.cluster.Meta[1].Start()
		time.Sleep(30 * time.Second)
		f.truncateFiles(t)
		require.True(t, f.getClusterGroupStatus().Voter)
	})
}

func TestQuorumWithLongRoundTripKeepsLeader(t *testing.T) {
	runWithLinkFixture(t, 3, func(t *testing.T, f *linkFixture) {
		f.setRoundTripTime("meta1", "meta3", 800*time.Millisecond)
		f.cluster.Meta[1].Crash()
		time.Sleep(20 * time.Second)
		f.truncateFiles(t)
	})
}

// slowLinksToShard2 leaves meta2 as the only voter of the cluster group that reaches a majority of shard 2 in time.
func (f *linkFixture) slowLinksToShard2() {
	f.setLinkFaults([]string{"meta1", "meta3"}, []string{"meta4", "meta5"}, simnet.Faults{MinDelay: 2 * time.Second, MaxDelay: 2 * time.Second})
}

// Each restart of meta2 ends the tunnels through it.
func TestShardWorksBehindSlowLinksAfterProxyRestarts(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithLinkFixture(t, 5, func(t *testing.T, f *linkFixture) {
		f.slowLinksToShard2()
		for range 2 {
			time.Sleep(20 * time.Second)
			f.cluster.Meta[1].Crash()
			time.Sleep(5 * time.Second)
			f.cluster.Meta[1].Start()
		}
		time.Sleep(20 * time.Second)
		f.truncateFiles(t)
	})
}

func TestShardWorksBehindSlowLinksOfBusyClusterGroup(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithLinkFixture(t, 5, func(t *testing.T, f *linkFixture) {
		operator := newOperator(t, f.cluster)
		ctx, cancel := context.WithCancel(t.Context())
		var load sync.WaitGroup
		defer load.Wait()
		defer cancel()
		load.Go(func() {
			for range periodic.Ticks(ctx, 100*time.Millisecond) {
				_, _ = metaclient.Call(ctx, operator.Meta(), format.ClusterGroup, wire.OpenSession, &wire.SessionRequest{}) // Only its log entry matters.
			}
		})
		f.setRoundTripTime("meta1", "meta2", 700*time.Millisecond)
		f.slowLinksToShard2()
		time.Sleep(20 * time.Second)
		f.truncateFiles(t)
	})
}

// truncateFiles commits in each shard. Each call has the default timeout, so slow links alone do not fail it.
func (f *linkFixture) truncateFiles(t require.TestingT) {
	for shard, file := range f.files {
		require.NoError(t, f.Truncate(f.t.Context(), file, 100), "shard %d", shard)
	}
}

// The round trip grows in steps, because its estimates rise slowly.
func TestFileIsCreatedWhileAllLinksAreSlow(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		volume := cluster.OpenVolume("client")
		for delay := 50 * time.Millisecond; delay <= time.Second; delay += 50 * time.Millisecond {
			cluster.Net.SetFaults(simnet.Faults{MinDelay: delay, MaxDelay: delay})
			time.Sleep(5 * time.Second)
		}
		time.Sleep(time.Minute)
		_, err := volume.Create(t.Context(), format.RootID, "file", namespace.NewInode{Data: []byte("contents")})
		knownbug.ExpectFailure(t, "rtt1", func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestCallsOutlastFailoverBetweenDistantServers(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const shardCount = 6
	simcluster.Run(t, simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.ShardCount = shardCount }}, func(t *testing.T, cluster *simcluster.Cluster) {
		volume := cluster.OpenVolume("client")
		files := createNumberedFiles(t, volume, 16*shardCount, shardCount)
		for _, delay := range []time.Duration{80 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond, 650 * time.Millisecond, 900 * time.Millisecond} {
			for index, first := range cluster.Meta {
				for _, second := range cluster.Meta[:index] {
					cluster.Net.SetLinkFaults(first.Name, second.Name, simnet.Faults{MinDelay: delay, MaxDelay: delay})
				}
			}
			time.Sleep(6 * time.Second)
		}
		time.Sleep(20 * time.Second)
		cluster.Meta[0].Crash()
		var calls errgroup.Group
		for _, file := range files {
			calls.Go(func() error { return volume.Truncate(t.Context(), file, 100) })
		}
		err := calls.Wait()
		knownbug.ExpectIntermittentFailure(t, "distant1", func(t require.TestingT) { require.NoError(t, err) })
	})
}
