package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The times are simulated. Under load, the followers beyond the quorum lack the last entries, and cannot win.
func TestShardsOfFailedLeaderAreSpreadPromptly(t *testing.T) {
	const shardCount = 9
	for _, scenario := range []struct {
		isHung, isLoaded bool
		maxElectionTime  time.Duration
	}{
		{false, false, 350 * time.Millisecond},
		{false, true, 550 * time.Millisecond},
		{true, false, 750 * time.Millisecond},
		{true, true, 950 * time.Millisecond},
	} {
		for failedIndex := range 5 {
			t.Run(fmt.Sprint(scenario, failedIndex), func(t *testing.T) {
				runCluster(t, clusterOptions{serverCount: 5, groupCount: shardCount + 1, segmentBytes: 1 << 20}, func(t *testing.T, c *testCluster) {
					time.Sleep(time.Second)
					failed := c.servers[failedIndex]
					survivors := c.listOthers(failed)
					measureLeaders := func() (termSum uint64, counts []int) {
						counts = make([]int, len(survivors))
						for shard := 1; shard <= shardCount; shard++ {
							leader := c.waitForLeader(survivors, shard)
							term, _ := leader.getGroup(shard).Leadership()
							termSum += term
							counts[slices.Index(survivors, leader)]++
						}
						slices.Sort(counts)
						return termSum, counts
					}
					if scenario.isLoaded {
						failed.getGroup(failedIndex).ProposeAsync([]byte("command"), func(any, error) {})
						require.NoError(t, proposeWithTimeout(failed.getGroup(failedIndex+5), "command"))
					}
					start := time.Now()
					if scenario.isHung {
						c.network.Isolate(failed.name)
					} else {
						c.crash(failed)
					}
					electedTermSum, _ := measureLeaders()
					require.LessOrEqual(t, time.Since(start), scenario.maxElectionTime)
					time.Sleep(500 * time.Millisecond)
					settledTermSum, counts := measureLeaders()
					require.Equal(t, []int{2, 2, 2, 3}, counts)
					if !scenario.isLoaded {
						require.Equal(t, electedTermSum, settledTermSum, "a handover followed the elections")
					}
					time.Sleep(10 * time.Second)
					finalTermSum, _ := measureLeaders()
					require.Equal(t, settledTermSum, finalTermSum)
				})
			})
		}
	}
}

func TestFailedConnectionAloneStartsNoElection(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(c.servers, 0)
		expectedTerm, _ := leader.getGroup(0).Leadership()
		for range 20 {
			c.network.ResetConnections(leader.name)
			time.Sleep(time.Second + tickInterval/3)
		}
		c.network.Pause(leader.name)
		time.Sleep((electionTicks - 2*heartbeatTicks) * tickInterval)
		c.network.Resume(leader.name)
		time.Sleep(2 * time.Second)
		term, isLeader := leader.getGroup(0).Leadership()
		require.True(t, isLeader)
		require.Equal(t, expectedTerm, term)
	})
}

// The first successor misses the last heartbeat, so the others ignore its first pre-vote.
func TestFirstSuccessorWinsAlthoughItLosesLeaderEarly(t *testing.T) {
	for seed := range uint64(8) {
		runCluster(t, clusterOptions{serverCount: 5, seed: seed}, func(t *testing.T, c *testCluster) {
			time.Sleep(time.Second)
			leader, successor := c.servers[0], c.servers[1]
			require.Equal(t, leader.name, c.waitForLeader(c.servers, 0).name)
			c.partition([]*testServer{leader}, []*testServer{successor})
			time.Sleep(heartbeatTicks * tickInterval)
			c.network.Isolate(leader.name)
			require.Equal(t, successor.name, c.waitForLeader(c.listOthers(leader), 0).name)
		})
	}
}
