package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestApplyDelayExcludesTheRound(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		const syncDelay, stallDuration = 20 * time.Millisecond, 200 * time.Millisecond
		leader := c.waitForLeader(c.servers, 0)
		group, commands := leader.node.Load().Group(0), makeCommands(3, 10)
		for _, server := range c.servers {
			server.syncDelay.Store(int64(syncDelay))
		}
		c.commit(commands[0])
		require.Less(t, group.GetApplyDelay(), syncDelay/2)

		gate, done := make(chan struct{}), make(chan error, 1)
		leader.applyGate.Store(&gate)
		group.ProposeAsync([]byte(commands[1]), func(_ any, err error) { done <- err })
		time.Sleep(stallDuration)
		assert.Greater(t, group.GetApplyDelay(), stallDuration/2, "during the stall")
		close(gate)
		require.NoError(t, <-done)
		require.Greater(t, group.GetApplyDelay(), stallDuration/2, "after the stall")

		c.commit(commands[2])
		require.Less(t, group.GetApplyDelay(), syncDelay/2)
	})
}
