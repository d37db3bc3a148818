package consensus

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

const testNetworkDelay = 10 * time.Microsecond

func runWithFastNetwork(t *testing.T, test func(t *testing.T, c *testCluster, leader *Group)) {
	runCluster(t, clusterOptions{serverCount: 3, segmentBytes: 16 << 20}, func(t *testing.T, c *testCluster) {
		c.network.SetFaults(simnet.Faults{MinDelay: testNetworkDelay, MaxDelay: testNetworkDelay})
		c.commit("first")
		c.waitUntilCaughtUp(c.servers...)
		test(t, c, c.waitForLeader(c.servers, 0).getGroup(0))
	})
}

func (c *testCluster) setSyncDelay(delay time.Duration) {
	for _, s := range c.servers {
		s.syncDelay.Store(int64(delay))
	}
}

func measureRead(t *testing.T, g *Group) time.Duration {
	start := time.Now()
	require.NoError(t, g.Read(t.Context(), func(kv.Reader) error { return nil }))
	return time.Since(start)
}

func TestCommitsWaitForAtMostTwoSyncs(t *testing.T) {
	const syncDelay = 500 * time.Microsecond
	runWithFastNetwork(t, func(t *testing.T, c *testCluster, g *Group) {
		c.setSyncDelay(syncDelay)
		var requests sync.WaitGroup
		for range 1000 { // The load lasts for several ticks.
			requests.Add(1)
			start := time.Now()
			g.ProposeAsync(make([]byte, 1024), func(_ any, err error) {
				assert.NoError(t, err)
				assert.LessOrEqual(t, time.Since(start), 2*syncDelay+2*testNetworkDelay)
				requests.Done()
			})
			time.Sleep(syncDelay / 4)
		}
		requests.Wait()
	})
}

func TestWriteDelaysNoRead(t *testing.T) {
	runWithFastNetwork(t, func(t *testing.T, c *testCluster, g *Group) {
		c.setSyncDelay(400 * time.Millisecond)
		g.ProposeAsync(make([]byte, 4096), func(any, error) {})
		for range 100 {
			require.LessOrEqual(t, measureRead(t, g), 2*testNetworkDelay)
		}
	})
}

// The executor abandons each entry at its miss, and the group's goroutine applies it again.
func TestEntriesWithMissesApplyOnce(t *testing.T) {
	runWithFastNetwork(t, func(t *testing.T, c *testCluster, g *Group) {
		expected := append([]string{"first"}, makeCommands(20, 10)...)
		var resultSum atomic.Int64
		for index, command := range expected[1:] {
			for _, s := range c.servers {
				s.skipsReads.Store(index%2 == 0)
			}
			g.ProposeAsync([]byte(command), func(result any, _ error) { resultSum.Add(int64(result.(int))) })
			time.Sleep(3 * deferralInterval)
			synctest.Wait()
		}
		require.EqualValues(t, len(expected)*(len(expected)+1)/2-1, resultSum.Load())
		c.requireList(c.servers, expected...)
	})
}

func TestExecutorAppliesOnlyUnderLightLoad(t *testing.T) {
	runWithFastNetwork(t, func(t *testing.T, c *testCluster, g *Group) {
		leader := c.waitForLeader(c.servers, 0)
		for _, s := range c.servers {
			s.skipsReads.Store(true)
		}
		countInlineCommands := func(commandsPerTick int64) int64 {
			const batchSize = 25
			leader.inlineCount.Store(0)
			for range commandsPerTick / batchSize {
				for range batchSize {
					g.ProposeAsync([]byte("command"), func(any, error) {})
				}
				time.Sleep(tickInterval * batchSize / time.Duration(commandsPerTick))
			}
			return leader.inlineCount.Load()
		}
		for _, commandsPerTick := range []int64{2 * maxInlineCommandsPerTick, maxInlineCommandsPerTick / 2} {
			for range 2 { // The load is that of the last whole tick.
				countInlineCommands(commandsPerTick)
			}
			require.Equal(t, commandsPerTick < maxInlineCommandsPerTick, countInlineCommands(commandsPerTick) > 0, "%d commands per tick", commandsPerTick)
		}
	})
}

const lanRoundTrip = 6 * time.Millisecond

func runWithLAN(t *testing.T, options clusterOptions, test func(t *testing.T, c *testCluster)) {
	options.segmentBytes = 16 << 20
	runCluster(t, options, func(t *testing.T, c *testCluster) {
		c.network.SetFaults(simnet.Faults{MinDelay: lanRoundTrip / 2, MaxDelay: lanRoundTrip / 2})
		c.setSyncDelay(0)
		test(t, c)
	})
}

// The times are simulated.
func TestRequestsWaitForNoEarlierRound(t *testing.T) {
	runWithLAN(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		const requestInterval = tickInterval / time.Duration(2*maxPromptCommandsPerTick)
		c.commit("first")
		g := c.waitForLeader(c.servers, 0).getGroup(0)
		var requests sync.WaitGroup
		for index := range 3 * tickInterval / requestInterval {
			requests.Add(2)
			start, isLoadMeasured := time.Now(), index*requestInterval > 2*tickInterval
			checkLatency := func(err error) {
				if assert.NoError(t, err); isLoadMeasured {
					assert.LessOrEqual(t, time.Since(start), lanRoundTrip+lanRoundTrip/roundsPerRoundTrip)
				}
				requests.Done()
			}
			g.ProposeAsync([]byte("command"), func(_ any, err error) { checkLatency(err) })
			g.StartRead(checkLatency)
			time.Sleep(requestInterval)
		}
		requests.Wait()
	})
}

func TestEarlierConfirmationDoesNotReleaseLaterRead(t *testing.T) {
	runWithLAN(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		c.commit("first")
		leader := c.waitForLeader(c.servers, 0)
		earlier, later := make(chan error, 1), make(chan error, 1)
		leader.getGroup(0).StartRead(func(err error) { earlier <- err })
		time.Sleep(lanRoundTrip * 3 / 4)
		c.network.PartitionOneWay([]string{leader.name}, listServerNames(c.listOthers(leader)))
		leader.getGroup(0).StartRead(func(err error) { later <- err })
		require.NoError(t, <-earlier)
		require.Error(t, <-later)
	})
}

func TestGroupsOfOneLeaderShareTheirQuorum(t *testing.T) {
	runWithLAN(t, clusterOptions{serverCount: 5, groupCount: 6}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(c.servers, 0)
		require.Equal(t, leader, c.waitForLeader(c.servers, 5))
		followers := c.listOthers(leader)
		for _, expected := range [][]*testServer{followers[2:], followers[:2]} {
			for _, s := range followers {
				s.syncDelay.Store(int64(3 * lanRoundTrip))
			}
			for _, s := range expected {
				s.syncDelay.Store(0)
			}
			c.commit("command")
			time.Sleep(tickInterval)
			start := time.Now()
			require.NoError(t, proposeWithTimeout(leader.getGroup(5), "command"))
			require.Equal(t, lanRoundTrip, time.Since(start))
			time.Sleep(tickInterval)
		}
	})
}
