package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommandsArePrefetchedOnlyWhileTheyMissTheCache(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(c.servers, 0)
		follower, gate := c.listOthers(leader)[0], make(chan struct{})
		follower.applyGate.Store(&gate)
		commands := makeCommands(8*prefetchSampleCommands, 10)
		uncached, cached := commands[:2*prefetchSampleCommands], commands[2*prefetchSampleCommands:]
		c.commit(uncached...)
		close(gate)
		c.requireList(c.servers, uncached...)
		require.EqualValues(t, prefetchSampleCommands, leader.prefetchCount.Load())
		require.EqualValues(t, prefetchSampleCommands, follower.prefetchCount.Load(), "a backlog is prefetched once")

		leader.skipsReads.Store(true)
		c.commit(cached...)
		require.EqualValues(t, 2*prefetchSampleCommands, leader.prefetchCount.Load(), "one sample without misses ends prefetching")
	})
}
