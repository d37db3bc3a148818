package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBacklogWithCacheMissesIsPrefetched(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(c.servers, 0)
		follower, gate := c.listOthers(leader)[0], make(chan struct{})
		follower.applyGate.Store(&gate)
		commands := makeCommands(100, 10)
		c.commit(commands...)
		close(gate)
		c.requireList(c.servers, commands...)
		require.Zero(t, leader.prefetchCount.Load())
		require.Positive(t, follower.prefetchCount.Load())
	})
}
