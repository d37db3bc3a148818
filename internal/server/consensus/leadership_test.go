package consensus

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestGroupsOfFailedServerAreSpread(t *testing.T) {
	const groupCount = 20
	runCluster(t, clusterOptions{serverCount: 5, groupCount: groupCount}, func(t *testing.T, c *testCluster) {
		requireEqualShares := func(servers []*testServer) {
			time.Sleep(15 * time.Second)
			groupCounts := map[string]int{}
			for group := range groupCount {
				groupCounts[findLeader(servers, group).name]++
			}
			for _, s := range servers {
				require.Equal(t, groupCount/len(servers), groupCounts[s.name], "group counts: %v", groupCounts)
			}
		}
		requireEqualShares(c.servers)
		c.crash(c.servers[0])
		requireEqualShares(c.servers[1:])
		c.start(c.servers[0])
		requireEqualShares(c.servers)
	})
}

func TestStarvedServersOverloadNoOther(t *testing.T) {
	const shardCount = 9
	runCluster(t, clusterOptions{serverCount: 5, groupCount: shardCount + 1}, func(t *testing.T, c *testCluster) {
		countShards := func(tickDelaysMs ...int64) []int {
			for range 4 * rebalanceTicks {
				for index, delay := range tickDelaysMs {
					c.servers[index].node.Load().health.tickDelay.Store(delay * int64(time.Millisecond))
				}
				time.Sleep(tickInterval / 2)
			}
			counts := make([]int, len(c.servers))
			for shard := range shardCount {
				counts[slices.Index(c.servers, c.waitForLeader(c.servers, shard+1))]++
			}
			return counts
		}
		require.Equal(t, []int{1, 2, 2, 2, 2}, countShards())
		counts := countShards(8, 20, 20, 8, 0)
		require.Equal(t, 3, counts[4], "shards per server: %v", counts)
		counts = countShards(0, 20, 20, 0, 0)
		require.Equal(t, []int{3, 0, 0, 3, 3}, counts)

		// Every leader finds the recovered server without a shard at the same time.
		for range 2 * minCooldown / tickInterval {
			c.servers[2].node.Load().health.tickDelay.Store(20 * int64(time.Millisecond))
			time.Sleep(tickInterval / 2)
			shardCount, _ := c.servers[1].node.Load().health.shardLoad.getReport(nil)
			require.LessOrEqual(t, *shardCount, uint32(2))
		}
		require.Equal(t, 2, countShards(0, 0, 20, 0, 0)[1])
	})
}

func TestFollowerHoldsRequestsDuringElection(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 5}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(c.servers, 0)
		follower := c.listOthers(leader)[0].getGroup(0)
		var redirect *errcode.Error
		start := time.Now()
		require.ErrorAs(t, follower.AwaitLeader(t.Context()), &redirect)
		require.Equal(t, leader.name+":1", redirect.Redirect)
		require.Less(t, time.Since(start), tickInterval)

		c.crash(leader)
		if err := follower.AwaitLeader(t.Context()); err != nil {
			require.ErrorAs(t, err, &redirect)
			require.NotEqual(t, leader.name+":1", redirect.Redirect)
		}
		require.NotNil(t, findLeader(c.servers, 0), "AwaitLeader returned before the election")
	})
}

func TestServerWithLaggingGroupDoesNotTakeOver(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3, groupCount: 2}, func(t *testing.T, c *testCluster) {
		preferred := c.servers[0]
		c.crash(preferred)
		c.waitForLeader(c.listOthers(preferred), 0)
		c.start(preferred)
		c.waitUntilCaughtUp(preferred)
		// A replica lags until it has applied its barrier.
		setBarrierIndex := func(index uint64) {
			g := preferred.getGroup(1)
			require.True(t, g.lock())
			defer g.unlock()
			g.rejoiner.barrierIndex = index
		}
		setBarrierIndex(math.MaxUint64)
		time.Sleep(20 * time.Second)
		require.False(t, preferred.getGroup(0).health.isLagging.Load())
		require.NotEqual(t, preferred.name, findLeader(c.servers, 0).name)

		setBarrierIndex(0)
		c.waitUntil("the preferred server leads", func() bool { return findLeader(c.servers, 0) == preferred })
	})
}

// A follower that waits for a snapshot gets only heartbeats, which do not carry the leader's commit index.
func TestServerAwaitingSnapshotDoesNotTakeOver(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runCluster(t, clusterOptions{serverCount: 3, groupCount: 2, segmentBytes: 256 << 10, retentionBytes: 16 << 10}, func(t *testing.T, c *testCluster) {
		preferred := c.servers[1]
		c.network.Isolate(preferred.name)
		c.network.ResetConnections(preferred.name)
		c.commit(makeCommands(100, 100_000)...)
		time.Sleep(3 * time.Second)
		c.network.SetHostFaults(preferred.name, simnet.Faults{BytesPerSecond: 1 << 20})
		c.network.Heal()
		c.waitUntil("the transfer has started", func() bool { return c.snapshotChunkCount.Load() > 0 })
		g := preferred.getGroup(0)
		require.True(t, g.lock())
		g.health.lagState = lagState{} // As if every append had been lost.
		g.unlock()

		time.Sleep(6 * time.Second)
		require.Less(t, g.getStatus().AppliedIndex, uint64(100))
		require.False(t, preferred.getStatus().CaughtUp)
		require.NotEqual(t, preferred.name, findLeader(c.servers, 1).name)
		c.waitUntil("the preferred server leads", func() bool { return findLeader(c.servers, 1) == preferred })
	})
}

func TestLeaderWithSlowDiskGivesWayOnlyToFasterDisk(t *testing.T) {
	for _, scenario := range []struct {
		leaderDelay, followerDelay time.Duration
		expectsHandover            bool
	}{
		{950 * time.Millisecond, 950 * time.Millisecond, false},
		{2 * time.Second, 1700 * time.Millisecond, false},
		{1500 * time.Millisecond, 100 * time.Millisecond, true},
		{20 * time.Second, 1100 * time.Millisecond, true},
	} {
		t.Run(fmt.Sprint(scenario), func(t *testing.T) {
			runCluster(t, clusterOptions{serverCount: 3, segmentBytes: 1 << 20}, func(t *testing.T, c *testCluster) {
				c.commit("first")
				leader := c.waitForLeader(c.servers, 0)
				firstTerm, _ := leader.getGroup(0).Leadership()
				for _, s := range c.servers {
					s.syncDelay.Store(int64(scenario.followerDelay))
				}
				leader.syncDelay.Store(int64(scenario.leaderDelay))
				for range 100 {
					c.waitForLeader(c.servers, 0).getGroup(0).ProposeAsync([]byte("command"), func(any, error) {})
					time.Sleep(300 * time.Millisecond)
				}
				term, isLeader := leader.getGroup(0).Leadership()
				require.Equal(t, scenario.expectsHandover, !isLeader)
				require.Equal(t, scenario.expectsHandover, term != firstTerm)
			})
		})
	}
}
