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
